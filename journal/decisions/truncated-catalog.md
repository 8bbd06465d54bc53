# A truncated catalog

## Problem

A copy of a running cluster's root had the catalog's open log at the length that the NameNode knew: its header. It started as an empty, healthy cluster beside 108 data files. New servers would have reused the incarnations, and the file collector would have deleted their files. A log cannot show that its end is missing.

## Options

| evidence | verdict |
|---|---|
| A directory of an incarnation that was never allocated | Kept: two listings, and it also covers roots of 0.1.0. It misses a catalog that knows every server |
| A referenced file is missing | One lost data file would stop the whole cluster, and each takeover would list every file |
| A sealed log of a live server | Would forbid ever overlapping the rename with the catalog's sync |
| Running servers have seen a later index | Already refused, but a copy has no running servers |
| **The durable index as the name of a directory** | Chosen. Names are exact in a snapshot, unlike the lengths of open files |

The mark is written in the background, so that no commit waits for the NameNode. A truncation within its lag of 0.25 s goes unnoticed. That is far below `gc.delete-delay`, so such a catalog still has all its data files.

The [mirror](catalog-mirror.md) has since replaced the mark: its file names are the same evidence, and deletions wait for it, so a truncation that goes unnoticed has all its logs too.
