# `import` read the time in `2025-03-01-0930` as an offset

**Found by.** The independent follow-up test.

**Symptom.** The sample was stored 9 hours late.

**Cause.** The default formats accept an offset without a time.

**Fix.** A date that is followed only by a hyphen and digits is refused.

**Test.** `SampleImportTest.refusesAnUncertainZone`.

**Cost.** None.
