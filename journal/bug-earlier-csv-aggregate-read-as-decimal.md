# An aggregate in an earlier version's CSV export is misread if its bytes spell a number

**Found by.** The independent test of the operator's tools. It is the remainder of the [fix for new exports](bug-csv-export-aggregate-text.md).

**Symptom.** 6caa28a3 exports the sum 3544952156018063160 as `12345678`. Without `--aggregate-text bytes`, `import` stores 12345678 and exits with 0. Only aggregates of a magnitude over 10^17 are affected.

**Cause.** Earlier versions wrote the 8 bytes of an aggregate, and `import` [reads a printable field as decimal](bug-aggregate-text-read-as-binary.md). A CSV export has no version.

**Open.** Such an export equals an ordinary file with the number 12345678 byte for byte, so no default reads both correctly. Reading bytes would misread the ordinary file again. Requiring the option for every 8-character number would end the wrong result, but refuse ordinary files. That was considered and not built.

**Workaround.** Import a CSV export of 6caa28a3 or earlier with `--aggregate-text bytes`.

**Test.** `ExportRoundTripTest.readsDigitsInAnAggregateOfAnEarlierCsvExportAsBytesWithoutTheOption`, expected to fail. `readsPrintableAggregatesOfAnEarlierCsvExportAsBytesWithTheOption` is its control.
