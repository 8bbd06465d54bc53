# Data sets of released versions

A copy of the files below `store.root` would be smaller, but would close every log. The archive instead
has the NameNode's and the DataNodes' directories, so the open replicas and their leases are those that
0.1.0 left. It omits ZooKeeper and the synced lengths, as after a reboot. Tokens are kept for 54 years,
and max-age cells are dated 1970 or 2223, so the result does not depend on the date of the test.

The first data set ended with changes of GC rules, and had 17 SSTables for each server: such changes may
flush, which would leave the logs nothing to recover. The generator now writes last, and checks that both
servers have unflushed edits.

One upgrade also ran under load, with 3 servers, 4 DataNodes and 2 coordinators. All processes of 0.1.0
were killed after 946,240 acknowledged rows, each with a value and an input to a sum. The new code started
on the same directory and returned all of them, with no wrong value or sum, also to the client of 0.1.0.
