# A quoted 8-digit number in `cells` was stored in an aggregate as its bytes

**Found by.** The independent test of the [fix for aggregate text](aggregate-text-read-as-binary.md).

**Symptom.** `"value":"12345678"` set the sum to 3544952156018063160.

**Cause.** An export wrote that integer in the same way.

**Fix.** `export` writes such a value in base64. `import` refuses printable text of 8 bytes until `--aggregate-text` decides, and reads other lengths as decimal. Trusting the marks of an export was rejected: an export of a plain family has them too.

**Test.** `SampleImportTest.refusesAQuotedNumberForAnAggregateFamilyInCells` and `ExportRoundTripTest.importsAnExportedAggregateWhoseBytesAreDigits`.

**Cost.** An older export with such an aggregate, whose magnitude is then over 10^17, needs the option.
