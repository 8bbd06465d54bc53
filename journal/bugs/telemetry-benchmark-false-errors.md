# `bench telemetry` reported correct answers as wrong

**Found by.** A benchmark run with `--concurrency 128`.

**Symptom.** 596 wrong answers, and none with a larger client buffer.

**Cause.** A failed batch counted as a wrong answer, and the final scan expected none of its rows, although some had been written.

**Fix.** The checksums leave out the rows of failed batches, whose cells are still checked. The result counts them as failed writes.

**Test.** `AnswerCheckTest.reportsAPartlyRefusedBatchAsFailedAndNotAsWrong`.

**Cost.** Reasoned: the benchmark keeps a hash for each unexpired sample of a failed batch.
