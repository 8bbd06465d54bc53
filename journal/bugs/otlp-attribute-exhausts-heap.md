# One OTLP request of 61 KB ended a server

**Found by.** An independent check of the collectors.

**Symptom.** A compressed request had an array attribute with 60 MiB of control characters. A server of 1 GB exited with `OutOfMemoryError`. A `service.name` of 30 MiB kept a core busy, since each data point repeated it.

**Cause.** `OtlpTranslator` formatted attributes as JSON, in over 12 times their size, before anything checked the limit of 4,000 bytes for a series.

**Fix.** Attributes of over 64 KB are not formatted. They, and labels that exceed the limit, are replaced by one value of 4 KB, for which the sink rejects the samples as before.

**Test.** `OtlpTranslatorTest.doesNotFormatAttributesThatExceedTheLimitOfLabels`.

**Cost.** Reasoned: two more passes over the attributes of each point. A point with over 64 KB of empty attributes is now rejected.
