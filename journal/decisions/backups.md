# Backups and undeletion

## Problem

A deleted table's files were gone in 7 s, and the only backup was a JSON export of 12 times the size.

## One mechanism

A backup and a deleted table are the same thing in the catalog: ranges without owners, whose file references count like any others. So I9 needed no new rule, and there is one restore path. Both are recorded as *pending* first, and completed after a flush. That survives takeovers, and gives the API's long-running operation its state for free.

| option for a deleted table's unflushed edits | verdict |
|---|---|
| Flush while the table is suspended, then delete | DeleteTable would take as long as the flush, and fail while one range cannot recover |
| Only hide the table for a day | Its ranges would be balanced, compacted and recovered like live ones |
| Close each range | Conflicts with running moves, splits and merges |
| **Hide it, flush in the background, then drop the ranges** | Chosen |

Hiding the table from lookups was not enough: a write that had found its range before the deletion could be applied after the last flush, and be acknowledged. Writes now check the table under the range lock. This was found by reading; the simulation does not switch tasks there.

## Restores

Removing the GC rules from the descriptor would bring back cells that had expired *before* the backup and were not yet compacted, against I7. The restore instead records an ordinary rule change, dated at the backup's start.

Edits are ordered by epoch, and an empty cluster starts at epoch 1. An import therefore advances the epoch counter past the backup's. Otherwise a new delete would precede the imported cell, and not remove it.

## Exports

File ids repeat across clusters, so an id alone would let one cluster's export skip a file because another's is there. A cluster id fails for clones of one root. The name of a copy therefore has a digest of the file's catalog entry, which now includes a random id. Files of 0.1.0 have none, and differ by their creation time in microseconds.

An import uploads outside `/data`, and the coordinator renames the directory in. Uploading under an allocated incarnation would have lost the files of any import that took over an hour.

## Bugs found

Only Google's Java client had been tried. The Python client adds `source_table:NAME` to every ListBackups, so the unimplemented filter made `Table.list_backups` fail. A relative directory with a colon, such as `export-10:00`, was parsed as a URI.

`admin flush` waited for a silent owner until its 24 h timeout, even after that server was fenced. Such calls now fail at the fence, and go to the new owner.
