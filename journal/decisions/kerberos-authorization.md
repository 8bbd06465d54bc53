# Authorization under Kerberos

## Problem

The Kerberos settings had been checked only against callers without a ticket. A second principal of the
realm could read every file (mode 644), call `InterDatanodeProtocol`, read the HTTP ports and change
any znode. The start-up check looked at one setting for each role, and so accepted open HTTP and quorum
ports, and `enforce.auth.schemes=digest`, which anyone can satisfy.

## Choices

| Part | Chosen | Rejected |
|---|---|---|
| Old files | One `setPermission` on the root, since HDFS checks every ancestor | A recursive change: one synced NameNode edit for each of some 100,000s of files, for no more protection |
| HTTP | A subclass of Hadoop's SPNEGO handler that applies the RPC ACL | A second filter: `DFSUtil` moves the authentication filter to the end of the chain, so it would see no user |
| ZooKeeper | A SASL provider that wraps the JDK's GSSAPI server and checks the principal | Znode ACLs: they need changes to two clients and to existing znodes, and do not cover the quorum, which checks only a principal's host. `auth_to_local` rules: the server logs a missing rule and authorizes the client anyway |

## Also found

`cluster up` could not start a cluster with the documented settings, because its readiness probe read
`/jmx` without a ticket. It now answers the challenge, which also made a permanent test possible.
