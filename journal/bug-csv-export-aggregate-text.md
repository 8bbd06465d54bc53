# A CSV export and import changed an aggregate whose bytes spell a number

**Found by.** The independent test of the operator's tools.

**Symptom.** The sum 3544952156018063160 was exported as `12345678` and imported as 12345678. Both commands exited with 0.

**Cause.** Since the [fix for aggregate text](bug-aggregate-text-read-as-binary.md), `import` parses a printable field as decimal, but `export` still wrote the 8 bytes.

**Fix.** A CSV `export` refuses every aggregate that `import` would take as text, by the same predicate, as it refuses bytes that are not UTF-8. Writing it in decimal was rejected: an import into a plain family would then store other bytes. `--aggregate-text bytes` now applies to CSV too, for older exports.

**Test.** `ExportRoundTripTest.importsEveryExportedAggregateUnlessTheExportRefusesIt` and `readsPrintableAggregatesOfAnEarlierCsvExportAsBytesWithTheOption`.

**Cost.** Such an aggregate, whose magnitude is over 10^17, needs JSON Lines. Without the option, `12345678` in an older CSV export is [still read as decimal](bug-earlier-csv-aggregate-read-as-decimal.md): that export equals an ordinary file with this number byte for byte, so a refusal would reject the ordinary file too.
