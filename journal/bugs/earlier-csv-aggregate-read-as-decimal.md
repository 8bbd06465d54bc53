# An aggregate in an earlier version's CSV export was misread if its bytes spell a number

**Found by.** The independent test of the operator's tools. It is the remainder of the [fix for new exports](csv-export-aggregate-text.md).

**Symptom.** 6caa28a3 exports the sum 3544952156018063160 as `12345678`. Without `--aggregate-text bytes`, `import` stored 12345678 and exited with 0. Only aggregates of a magnitude over 10^17 were affected.

**Cause.** Earlier versions wrote the 8 bytes of an aggregate, and `import` [reads a printable field as decimal](aggregate-text-read-as-binary.md). A CSV export has no version.

**Fix.** Such an export equals an ordinary file with that number byte for byte, so no default reads both correctly. Under an export's header, `import` now refuses the field unless the option says what it is, by the check that JSON Lines already had. Requiring the option in every CSV file was rejected: no export has another header, unless someone has edited it. The independent check of this fix showed that `--columns` hides the header, so that option now has the same effect.

**Test.** `ExportRoundTripTest.refusesDigitsInAnAggregateOfAnEarlierCsvExportWithoutTheOption`.

**Cost.** Another program's file that starts exactly as an export does needs `--aggregate-text decimal` if an aggregate has 8 characters.
