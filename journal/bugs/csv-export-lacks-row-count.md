# A CSV export that has lost whole lines imported as complete

**Found by.** A reading of the export formats.

**Symptom.** After `head`, or a full disk that ends the output exactly at a line's end, `import` exited with 0.

**Cause.** Such a file has the bytes of a complete export of fewer rows.

**Fix.** An export to a regular file `NAME` also writes its row count to `.NAME.row-count`, and `import` refuses a file with fewer rows. The export's bytes are unchanged. The name is hidden, so that a script's `*` does not match it; copies of the directory keep it.

**Rejected.** None of these was built.

| Mark | Why not |
|---|---|
| A final count or empty line | It is a row to other programs, although `import` now skips footers |
| Another last terminator | Some parsers take the terminator from the first line |
| A quoted last row | It misleads `cut` and `awk` |
| An extended attribute | `cp` and most editors drop it |
| A count inside the file, as an option | `--format jsonl` already is that option |

A mark at the end also needs one in the header, because the unmarked exports of earlier releases must keep importing.

**Test.** `ExportRoundTripTest.refusesExportedCsvFileThatHasLostALine`.

**Cost.** One more file. An outdated count refuses a shorter file of that name until `--allow-partial`, as after a crash between the two renames.

**Limit.** Without the count, the cause remains, so the [guarantees](../../docs/guarantees.md#input-that-equals-a-correct-one) state it. `ExportRoundTripTest.refusesCsvExportWithoutItsLastLine` is expected to fail.
