# A quoted 8-digit number in `cells` is stored in an aggregate as its bytes

**Found by.** The independent test of the [fix for aggregate text](bug-aggregate-text-read-as-binary.md).

**Symptom.** `"value":"12345678"` sets the sum to 3544952156018063160.

**Cause.** An export writes that integer in the same way.

**Open.** Untried: exporting aggregates only as `value_base64`, and refusing this form. Earlier exports of such integers would then need a conversion.

**Test.** `SampleImportTest.refusesAQuotedNumberForAnAggregateFamilyInCells`, expected to fail.
