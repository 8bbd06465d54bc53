# Wrong clocks on most servers deleted cells early

**Found by.** A reading of the design.

**Symptom.** In the simulation, clocks that stayed ahead halved the lifetime of cells, and a time-range delete removed cells outside its range. Clocks that were behind stamped cells that had already expired.

**Cause.** The retention time followed any jump at twice the real rate, each time-range delete made up to an hour more final, and servers accepted any time of a majority.

**Fix.** The retention time closes only a lag of up to a minute, which covers a takeover. With a larger one it advances at the monotonic rate, until `admin accept-time --confirm`. A time-range delete records the retention time [where it can](expired-version-returns.md). Clocks over a minute behind the recorded retention time count as unconfirmed. A cluster without data accepts them, because its first server set the time alone. Keeping the previous time instead was rejected: that may have been the wrong one.

A change of a max-age rule, and a time-range delete under an intersection of age and versions, must use the clocks' time. They were at first refused only from a lag of an hour, so smaller errors still lost cells. They are now refused from the lag that the retention time does not close. Hiding the cells until the retention time has reached the recorded time would only postpone their loss.

**Test.** `UnconfirmedTimeTest`: `discardsNoCellEarlyWhileAllClocksStayAhead`, `keepsCellsOutsideADeletedTimeRangeWhileAllClocksAreAhead`, `assignsNoTimestampWhileAllClocksAreBehind`, `keepsCellsThroughARuleChangeWhileAllClocksAreLessThanAnHourAhead` and `keepsAVersionThroughATimeRangeDeleteWhileAllClocksAreMinutesAhead`.

**Cost.** Reasoned: outages of the coordinators of over a minute add up, and expired data stays on disk that much longer. After each such outage, those rule changes and deletes need `admin accept-time`. One new field in the coordinator's message.

**Second fix.** Reads still missed the cells that had expired by the wrong clocks. That was thought to be undetectable, but the proof covers only a jump during an outage, and the test that was expected to fail jumped 5 s before one. A running coordinator sees a jump against its monotonic clock. It now records one of over a minute in the catalog, from cluster version 5, and reads subtract it. The record never exceeds the retention lag, so a correction or `accept-time` ends it. `RetentionTimeTest.hidesNoCellAfterAJumpOfRunningClocksUntilItIsAccepted` tests it.

The jump may be right, as after a suspension of all machines. Cells then stay readable that much longer, and the verdict says so. Ignoring it for timestamps too was rejected: after such a suspension, new cells would sort below older ones with the client's time. Refusing reads was rejected, because a few cells at their max-age would stop whole tables.

**Third fix.** A review found two gaps in that. A jump during a takeover still hid cells. A correction without an active coordinator left the record in place if an earlier outage had caused a retention lag, so expired cells returned. Heartbeats now carry each server's expiry time, from which a new term computes the jump. After a restart of all servers, a lag below the one that was recorded with the jump shows a correction. The first test of the takeover passed without the fix, because a running server keeps its old time until its next message.

**Limit.** A restart with all clocks ahead by D gives every process the same inputs as a restart after an outage that was longer by D, where hiding those cells is right. Only an operator's confirmation after every outage could separate the two. The [guarantees](../../docs/guarantees.md#input-that-equals-a-correct-one) state this, and `returnsUnexpiredCellsAfterAllClocksJumpDuringAnOutage` is expected to fail.
