# After clocks that were ahead are corrected, writes with tokens are refused

**Found by.** The independent check of the late fixes, by reading.

**Symptom.** The clocks of most servers are ahead by more than `token.window`, for long enough that tokens expire. After their correction, forwarded writes and those of `froe-client` fail with `status=EXPIRED`, for up to the size of the error. No data is lost.

**Cause.** A range that forgets a token raises its stored expiry horizon past that token's creation time, which was in the future. `admin accept-time` does not lower it.

**Open.** Two fixes were rejected by reasoning. A lower horizon would let a forgotten write apply twice. Expiry by the retention time would keep tokens longer by the length of every outage, until their memory stops writes. Storing the forgotten intervals in place of one horizon should work; it needs a new token format, for which there was no time.

**Test.** `RangeTokenTest.acceptsNewTokensAfterClocksThatWereAheadAreCorrected` is expected to fail.
