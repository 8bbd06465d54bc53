# The replica fence

See [Sealing without lease recovery](sealing-without-lease-recovery.md).
