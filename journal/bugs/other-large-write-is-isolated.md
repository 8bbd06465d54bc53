# An isolated write also blocked other writes of its row and size

**State.** Fixed for writes. A query still shares its name with every other execution of its text.

**Found by.** An independent check of [the isolation of large writes](fatal-write-reaches-every-owner.md), on real processes.

**Symptom.** After two owners were killed during a write of 1 MiB, a different write with the same row and size was refused too.

**Cause.** `RequestWork.describeEntry` hashed only the row, the kinds of the mutations and their sizes.

**Fix.** The name also has a CRC-32C of the families, qualifiers and values. It still omits tokens and timestamps, which can differ between attempts.

**Test.** `RequestWorkTest.writesDifferByTheirColumnsAndValuesButNotByTheirTimestamps`.

**Cost.** Reasoned: one more pass over each entry from 1 MiB. A program that changes a value in each of its own retries gets a new name each time.

## Open: the parameters of a query

No name satisfies both rules. After two executions with different parameters have ended their servers, a third with new ones may be fatal or harmless, and only running it tells which. A dashboard passes a new time in each refresh, so a name with the parameters would let its query end every server. The text alone refuses the harmless executions too, until the isolation ends or `admin release`.

`RequestWorkTest.queriesDifferByTheirParameters` is expected to fail.
