# Range hosting, filters and security

None of these choices was compared by measurement.

- **One event thread for hosting.** Assignments, flush scheduling, log trimming and heartbeats share one thread and no locks. Requests read an immutable index that the thread republishes. The alternative, a lock for each range's lifecycle, has the races of F19, F20 and F33.
- **The backlog limit counts bytes.** A switch after a slow sync leaves a short file. Counting files would then flush early, which makes a heal look fast by shrinking its backlog.
- **A table change waits for all servers.** Otherwise a lagging server could acknowledge a write into a deleted table after its name had been reused.
- **Filter pushdown is exact or absent.** Only leading members of a chain become hints, and the filter is always applied again. A seeded test checks that hints never change a result.
- **RE2/J does not bound nested repetition,** so `((a{1000}){1000}){1000}` would compile to a billion instructions. The expanded size is checked first.
- **A role is a certificate's OU, and unlisted services are internal.** A new RPC is then closed to clients until someone lists it. Tokens are stored as hashes, and cannot have the node role.
- **Wrong guess:** that the full backlog fits 30 files of 200 MB. With its token an edit has 162 bytes, so 42 million need 6.8 GB, and the benchmark sets `log.file-size=224MB`.
