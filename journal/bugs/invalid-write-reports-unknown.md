# An invalid write got UNKNOWN if its owner died

**Found by.** An independent test.

**Symptom.** A write to an unknown family got `UNKNOWN` instead of `NOT_FOUND` if its owner died or paused during the call. With a token it got `DEADLINE_EXCEEDED`, which clients retry. Other invalid writes lost their `INVALID_ARGUMENT`.

**Cause.** `Operation.completeWithFailure` replaced every status that followed an unanswered attempt. Passing the successor's status on would be wrong: the first owner may have applied the write before its family was dropped, or may yet apply it after the family is created.

**Fix.** A rejection that follows from the request and the schema alone names the schema's version. So does the recorded error of a ReadModifyWriteRow. The sender passes it on if [no earlier attempt can have met another version](../../docs/internals/late-requests.md#invalid-writes).

**Test.** `InvalidWriteTest`. Its `reportsUnknownOutcomeOfAppliedWriteWhoseFamilyIsDropped` guards the opposite mistake.

**Cost.** One optional field in `Rejection`, and about 20 bytes for each pending entry. After a broken connection to a live owner, an invalid write is resent with backoff until its first attempt has expired; its status already waited that long.

**Limit.** The status stays `UNKNOWN` if the families changed during the call, or if the refusal depends on the server's memory or speed. It also does after a broken connection to a live owner, if the call has other entries for that row: a further attempt could be applied behind them.
