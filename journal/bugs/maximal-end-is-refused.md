# The label API refused Prometheus's maximal time

**Found by.** An independent check of the collectors.

**Symptom.** `/api/v1/labels` answered 400 for `end=292277025-08-18T07:12:54.999999999Z`.

**Cause.** Java parses a year of over four digits only with a sign.

**Fix.** The parser adds the sign.

**Test.** `LabelEndpointsTest.parsesTheExtremeTimesOfPrometheus`.

**Cost.** None.
