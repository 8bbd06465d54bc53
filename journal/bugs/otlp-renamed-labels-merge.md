# Two OTLP points became one series

**Found by.** A reading of the collectors, confirmed by a test.

**Symptom.** Of two points with the attributes `job=x` and `exported_job=x`, one replaced the other.

**Cause.** `job` was renamed to `exported_job`, and an attribute with that name was renamed only if the same point had both.

**Fix.** When Froe adds a label, each attribute with that name, after any number of prefixes `exported_`, gets one more prefix. No two sets of attributes then have the same result.

**Test.** `OtlpTranslatorTest.renamesAnAttributeThatAnAddedLabelWouldReplace`.

**Cost.** A service's attribute `exported_job` is now always stored as `exported_exported_job`.
