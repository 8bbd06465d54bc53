# With tiny pages, a change reader did not catch up within a minute

**Found by** seed 420000187 on 8620dd50, which fails on b9cb9ce3 too.

**Symptom.** `WRONG_CHANGE_STREAM`: after a restart of all nodes, the reader that starts last still lacked changes after 60 s, and its calls ended with `UNAVAILABLE`. The five printed violations of 20 are such incomplete rows.

**Cause,** from the trace and not confirmed. The seed draws `api.page-size=100B`. The owner keeps no state for a reader, so it opens six files for each page, and returns about 26 pages a second. The run has 3,683 acknowledged writes.

**Open.** No fix was tried, and there is no test besides that seed.
