# After clocks that were ahead are corrected, writes with tokens are refused

**Found by.** The independent check of the late fixes, by reading.

**Symptom.** The clocks of most servers are ahead by more than `token.window`, for long enough that tokens expire. After their correction, forwarded writes and those of `froe-client` fail with `status=EXPIRED`, for up to the size of the error. No data is lost.

**Cause.** A range that forgets a token raises its stored expiry horizon past that token's creation time, which was in the future. `admin accept-time` does not lower it.

**Fix.** The first attempt with one of Froe's tokens says so. If it was sent after the range last forgot any token, by the owner's monotonic clock, it cannot have been forgotten, and the horizon does not apply. For API tokens, a horizon in the future is lowered to the start of the window, once the cluster confirms the owner's clock.

Three fixes were rejected by reasoning. Lowering the horizon of Froe's tokens would let a write apply twice, because idle clients are forgotten within seconds. Expiry by the retention time would keep tokens longer by the length of every outage. Storing the forgotten intervals only postpones the outage until the clocks reach them.

**Test.** `TokenHorizonTest.acceptsWritesAfterClocksThatWereAheadAreCorrected`; `RangeTokenTest`: `acceptsNewTokensAfterClocksThatWereAheadAreCorrected` and `refusesAFirstAttemptThatArrivesAfterItsResendWasForgotten`.

**Cost.** One field in the protocol. Until the clocks reach the horizon, the range still refuses a resend whose first attempt was lost, which ends with `UNKNOWN`, and the writes of a `froe-client` of an earlier release. An API token from before the correction can apply again if it is repeated after its window, and the corrected clock has reached its start time.
