# A CSV export and import changed an aggregate whose bytes spell a number

**Found by.** The independent test of the operator's tools.

**Symptom.** The sum 3544952156018063160 was exported as `12345678` and imported as 12345678. Both commands exited with 0.

**Cause.** Since the [fix for aggregate text](aggregate-text-read-as-binary.md), `import` parses a printable field as decimal, but `export` still wrote the 8 bytes.

**Fix.** A CSV `export` refuses every aggregate that `import` would take as text, by the same predicate, as it refuses bytes that are not UTF-8. Writing it in decimal was rejected: an import into a plain family would then store other bytes. `--aggregate-text bytes` now applies to CSV too, for older exports.

**Test.** `ExportRoundTripTest.importsEveryExportedAggregateUnlessTheExportRefusesIt` and `readsPrintableAggregatesOfAnEarlierCsvExportAsBytesWithTheOption`.

**Cost.** Such an aggregate, whose magnitude is over 10^17, needs JSON Lines. Older CSV exports have [their own fix](earlier-csv-aggregate-read-as-decimal.md).
