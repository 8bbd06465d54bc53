# After drains, one server's wrong clock became the cluster's time

**Found by.** A reading of the [fix for retired servers](retired-servers-block-cluster-time.md); the simulation shows it.

**Symptom.** Two of three servers were drained and stopped. When the third one's clock jumped, or it booted with a wrong one, reads missed unexpired cells.

**Cause.** Each drained server lowers the quorum, down to a majority of one.

**Fix.** The coordinator's clock must confirm such a majority. Until then the previous time continues, or there is none. If there is none, the server decides after `clock.absence-timeout`, as it does without its missing peers, so that a wrong clock on the coordinator does not stop a cluster of one server indefinitely.

**Test.** `UnconfirmedTimeTest.ignoresAWrongClockOnTheLastUndrainedServer`.

**Cost.** Reasoned: a cluster of one server that starts with a wrong clock on its coordinator has no time for 10 minutes.
