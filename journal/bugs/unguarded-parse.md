# One compressed status query ended a server or a coordinator

**Found by.** The independent stress test.

**Symptom.** A caller with the `read` role sent 45 MB of unknown fields, compressed, to GetVerdict or to a coordinator's ListTables. Each call ended its process with `OutOfMemoryError`.

**Cause.** Each service had to be wrapped in `RequestAdmission` where it was added. The verdict service and all services of a coordinator were not.

**Fix.** `GuardedTransports` installs an admission in the transport itself, for every method that has none yet. Only methods of the `node` role pass without one, so that clients cannot starve heartbeats and commits.

**Test.** `GuardedTransportsTest`.

**Cost.** A coordinator's port has the limits of a server's: 16 MiB for an admin request, and less below a heap of about 500 MB.
