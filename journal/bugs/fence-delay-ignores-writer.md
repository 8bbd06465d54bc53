# A fenced server acknowledged writes after others had stopped waiting for it

**Found by.** Reading: nothing used the directory check validity in a log file's header.

**Symptom.** In the simulation, a server had `log.directory-check-validity=29s`, the coordinators 2 s, and no DataNode could fence its log. It acknowledged a write after `accept-loss` had fixed the log's content, and another after the deletion of its table.

**Cause.** The coordinator, and a NameNode on an old disk, waited for their own value of the server's setting.

**Fix.** A wait that safety depends on uses a constant of the protocol, which the other side enforces on itself: `WriterTimeLimit` (30 s) and `AcknowledgmentLimit` (20 s).

| Rejected | Why |
|---|---|
| Read the header when the wait starts, as the docs claimed | The wait is needed exactly when the log's DataNodes do not answer |
| Record the value in the catalog at registration | The previous release erases the field, and its servers send none |
| Record it in the namespace | A NameNode's old disk lacks it |
| Make the limit a setting | That is one more local copy |

**The other waits.**

| Wait | Result |
|---|---|
| A rejoining JournalNode, for `dfs.qjournal.write-txns.timeout.ms` | The same fault, found by reading: a NameNode with a longer timeout could commit an edit on the acknowledgment of a lost disk. The first fix applied only to such a timeout, but HDFS extends the default too, by any pause of the NameNode. Fixed, with a unit test only |
| A NameNode on an old disk | It also omitted the read lease. Fixed |
| The read lease after a seal, also the catalog's | Sound: a sealed log's header is readable, and was used |
| Attempts and caller leases | Sound: each request carries its expiry, on the owner's clock |
| `token.window` | Sound for a token with a start time: forgetting one raises a stored horizon that refuses it. Retries without one are covered for the shortest window among the range's owners |
| `lock.session-timeout`, `server.heartbeat-interval`, `split.poll-timeout`, `gc.delete-delay`, the takeover limit | A wrong value costs a recovery or a retry (I1) |

**Limit.** Processes of 6d95c1a5 have no such bound. New coordinators read the headers of all logs in advance, and wait longer where one says so. That does not help a NameNode on an old disk, or a coordinator that has never been able to read the log. So the upgrade starts by lowering settings above the limit.

**Test.** `FenceDelayTest`, `AcknowledgmentLimitTest`.

**Cost.** Behind a log that cannot be sealed, table changes and `accept-loss` wait 33 s instead of 22 s. Writes no longer outlast a NameNode outage of over 30 s with any setting. Ordinary recoveries do not wait for it.
