# The retry of a write with many cells blocked its row, or failed with `FAILED_PRECONDITION`

**Found by.** The independent check of the fixes of retries. [That fix](retry-restores-overwritten-cell.md) had caused it.

**Symptom.** The retry of a write that replaced 40,000 columns blocked its row until the deadline of 30 s. The retry of 3,000 versions under max-versions 100 exceeded the memory of a read.

**Cause.** In the comparison with the row, each delete searched all earlier cells of the write. Each collected cell read all retained versions, whose memory stayed counted.

**Fix.** The comparison indexes the write by column, and reads each column once, as a stream that retains no cell. It is still not abandoned when its attempt expires, because its duration tells the sender how much time the next attempt needs.

**Test.** `RetryCostTest`.

**Cost.** Measured once, on an overloaded machine: the retry of 40,000 columns takes 7 s, against 0.9 s for its first attempt, and another writer of the row waits up to 2.5 s. Reasoned: a write of several versions of a column also reads the stored versions between them.
