# A relay counted 64 KiB for a response of any size

**Found by.** An independent check, by reading.

**Symptom.** None was observed. Slow callers of a relay could hold many large responses of conditional writes in its memory.

**Cause.** `RelayedCall` reserved only a fixed buffer or window, and released it when the owner's call ended.

**Fix.** A larger response is counted until the caller's stream has ended. If it does not fit, the call gets `UNAVAILABLE` without the mark of a refusal, because the owner has executed it.

**Test.** `RelayedCallTest`.

**Cost.** Reasoned: under that overload, an applied write can end with an unknown outcome. One response counts as at most half of the budget, so that any size can pass.
