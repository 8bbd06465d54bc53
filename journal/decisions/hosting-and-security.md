# Range hosting, filters and security

None of these choices was compared by measurement.

- **One event thread for hosting.** Assignments, flush scheduling, log trimming and heartbeats share one thread and no locks. Requests read an immutable index that the thread republishes. The alternative, a lock for each range's lifecycle, has the races of F19, F20 and F33.
- **The backlog limit counts bytes.** A switch after a slow sync leaves a short file. Counting files would then flush early, which makes a heal look fast by shrinking its backlog.
- **A table change waits for all servers.** Otherwise a lagging server could acknowledge a write into a deleted table after its name had been reused.
- **Filter pushdown is exact or absent.** Only leading members of a chain become hints, and the filter is always applied again. A seeded test checks that hints never change a result.
- **RE2/J does not bound nested repetition,** so `((a{1000}){1000}){1000}` would compile to a billion instructions. The expanded size is checked first.
- **A role is a certificate's OU, and unlisted services are internal.** A new RPC is then closed to clients until someone lists it. Tokens are stored as hashes, and cannot have the node role.
- **Wrong guess:** that the full backlog fits 30 files of 200 MB. With its token an edit has 162 bytes, so 42 million need 6.8 GB, and the benchmark sets `log.file-size=224MB`.

## The limits of each port

### Callers without a role

They have a small share of each port. Above it, the host that holds the most loses its oldest connection, so new callers can still show their credentials.

| Port | Share |
|---|---|
| gRPC | One connection or open call for each 512 KB of heap. A connection with over 128 open calls is closed, and a health request may have 256 bytes |
| HTTP | 512 connections. Callers with a role have one of their own for each 512 KB of heap |
| Pieces; the log service | 512 handshakes in progress |

These limits bound calls, threads and memory. They do not limit the CPU time of TLS handshakes; use a firewall for that.
