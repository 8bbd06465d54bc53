# The text `12345678` added 3544952156018063160 to a sum

**Found by.** The independent follow-up test.

**Symptom.** `set` and `import` exited with 0.

**Cause.** Any value of 8 bytes was taken as a big-endian integer.

**Fix.** Text is parsed as a decimal integer, or refused. Escaped bytes, the `cells` of JSON Lines, and CSV fields that start with a control character stay binary.

**Test.** `SampleImportTest.readsTextForAnAggregateFamilyAsADecimalNumber`.

The original case cannot print the resulting binary value, so an adapted copy was run.

**Cost.** A CSV export of an aggregate above 2^61 no longer imports as it was; JSON Lines does.
