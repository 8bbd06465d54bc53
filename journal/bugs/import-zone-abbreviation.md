# `import` stored timestamps with a zone name 1 to 10 hours wrong

**Found by.** The independent test of the command line.

**Symptom.** `12:00 BST` was stored as 01:00 UTC.

**Cause.** Java resolves a name to one region, and drops whether it meant daylight time.

**Fix.** A name other than UTC or GMT is resolved in `--time-zone`, and must be that region's name at that time. That also decides repeated local times.

**Test.** `SampleImportTest.resolvesAZoneNameInTheGivenRegion` and `refusesAnUncertainZone`.

**Cost.** Such files need `--time-zone`.
