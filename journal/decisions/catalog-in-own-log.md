# The catalog lives in the coordinator's own log

## Problem

Range ownership, file lists and pending logs need the same durability as the data, and must be
available before any range can recover.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| ZooKeeper | Not three fsynced file-store replicas; a wipe would lose every file list; 800,000 references would load the lock service | No |
| A metadata table, as in HBase | It must recover before anything else. The design study measured 20-81 s in HBase with that server paused | No |
| A log and snapshots on HDFS, on the servers' own `LogWriter` and `LogSealer` | One implementation of group commit and fencing; the takeover is model-checked (`model/catalog_takeover.pml`) | Chosen |

The design's wrong first guess was that resending desired state needs no fence. The model showed a
superseded coordinator reopening a closed epoch, so every message carries `(term, index)`.

## Decisions while building it

- **Apply before the sync, reveal after it.** Waiting for each record's sync before the next decision
  would cap the catalog at one record for each 2 ms. `CatalogLog.runWhenDurable` is the only way out
  of the process. A term that ends throws its catalog away, so nothing is ever reverted.
- **A rejection needs a sync too.** A superseded coordinator has a durable but stale catalog, and could
  answer "rejected" or NOT_FOUND without writing. Such answers append a `Barrier` record first.
- **A term's log directory is staged and renamed in.** The obvious `createDirectories` is recursive:
  after a successor's rename it would recreate the old name, and leave two directories under
  `/catalog`. The model has one flat directory, and could not show this.
- **Snapshots need no record.** One that holds only synced records is a prefix of the one history, so
  its rename is its commit.
- **Repeats are recognized by file number.** Comparing a commit with the range's files fails once a
  compaction has replaced them. The catalog keeps each server's committed numbers at or above its
  watermark, which is exactly as long as the server may ask again.
- **Losing the election does not end a term.** Halting on an expired session would turn each ZooKeeper
  outage into a coordinator outage. Only the fence in the file store ends a term.
- **A merge requires that the ranges share no file.** Otherwise one range would refer to a file twice,
  and a compaction, which names inputs by id, would be ambiguous.

## Bug: serial waits in a takeover

Simulation seed 1052 had no coordinator for 66 s. Three interrupted takeovers had each left a log that
HDFS could not close, and the next one waited 22 s for each in turn. Seed 1069 waited 22 s for the
catalog and then 22 s for a server log whose directory was renamed long before. The wait only has to
follow the rename, so `LogSealer` now counts it from when the process first saw the renamed directory,
and a takeover notes all of them at its start. Sealing the terms in parallel would have fixed only the
first seed.

## The standby follows the log

The first standby only loaded snapshots. With 400 stub servers on a heavily loaded machine, its takeover
took 4.8 s, of which 2.9 s was the replay of about 11,000 records with a cold JIT; at 800,000 ranges the
replay of 50,000 records took 4.2 s. More frequent snapshots would write and parse 21 MB (219 MB at the
larger size) each time. Instead each record carries the writer's durable index, and the standby applies
what that proves durable. It needs no rollback, and normally never loads another snapshot.

## Work that did not belong on the event thread

In a rack loss on 400 real servers, seals finished after 5 s, but their phase was logged up to 6 s later.
The stub tests had no status polling, and did not show it. Reading the code gave three causes: `ListRanges`
built and serialized 80,000 entries on the event thread; each of 600 extents was dispatched there over
380 waiting workers; and progress polls waited there for the split queue's lock. All three now run on
other threads. Their separate shares of the delay were not measured.
