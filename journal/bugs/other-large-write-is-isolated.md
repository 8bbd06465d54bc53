# An isolated write also blocks other writes of its row and size

**State.** Open. No fix has been tried, and there is no test.

**Found by.** An independent check of [the isolation of large writes](fatal-write-reaches-every-owner.md), on real processes.

**Symptom.** After two owners were killed during a write of 1 MiB, a different write with the same row and size was refused too. `admin release` ends the isolation.

**Cause.** By reading, `RequestWork.describeEntry` hashes only the row, the kinds of the mutations and their sizes.

**Possible fix.** Also hash the families, qualifiers and values.
