# One control host that accepted no new connection stopped every range

**Found by.** The third independent test of the core.

**Symptom.** With inbound connection requests to the active NameNode's host dropped, no range served until the fault ended.

**Cause.** From the logs: in the failover, a healthy JournalNode tried for 60 s to download a segment from that host, and answered nothing meanwhile. The restarted NameNode on the faulty host then became active, and nobody could connect to it.

**Fix.** That download times out after 6 s, and a NameNode's connection for a segment after 2 s. A standby that cannot connect to its peer takes over if [clearly more DataNodes reach it](rack-link-keeps-unusable-namenode.md). Its own timeouts are [no such evidence](namenodes-replace-each-other.md).

**Test.** `JournalServerTest` and `HdfsMetadataFaultsIT.replacesAnUnreachableNameNodeThatServesNoDataNode`.

**Cost.** A JournalNode that sends nothing for 6 s fails the download, which can end the NameNode that is becoming active.
