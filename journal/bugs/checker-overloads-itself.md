# The history checker overloaded itself, and hid violations

**Found by.** [Runs on 400 servers](../measurements/last-run-on-400-servers.md), and a run that ran out of heap after 29 minutes.

**Symptom.** `chaos --endpoints` read 18 million rows for 315,000 writes, and reported outages of healthy ranges. Of 51 violations it printed five, all outages, so the others could have been lost writes.

**Cause.**

- Each probe round of over 50 ms read its row through every server, which slowed the next rounds. That this caused the outages is likely, but not proved.
- Every operation stayed on the heap, as did ten listings of all servers a second.
- The summary printed the first five violations, and a hundred errors filled the list for all other kinds that need no search.

**Fix.**

- With up to 64 servers, the probes are unchanged. With more, a slow round reads through the row's owners of that round, where a stale read is likeliest, and through two other servers in rotation.
- A listing keeps only what `FencingChecker` reads, and equal ones share it. With `--endpoints`, operations go to a temporary file, and the check loads about a million at a time, partitioned by row. No check spans rows.
- The summary has five violations and a count for each kind. Those that need no search are counted up to a hundred of each kind.

**Test.** `AvailabilityProbeTest`, and in `CheckReportTest`: `summaryShowsEveryKindOfViolation`, `keepsOneCopyOfListingsThatDifferInUncheckedFields` and `spilledHistoryHasTheSameOperationsAndReport`. The fix has not run on hundreds of servers.

**Cost.** Reasoned: about 80 bytes of `java.io.tmpdir` for each operation, and twice that during the check. Above 64 servers, fewer reads follow a slow round.

**Limit.** `--change-stream` still loads the whole history.
