# Exact read semantics

## Problem

A read must not depend on when flushes and compactions ran (I7), and an overwritten value must never return. Google's emulator fails the second: with one allowed version, deleting the newest cell exposes the one before. Applying the GC rule at read time has the same defect.

## Options

| option | why not |
|---|---|
| Remove surplus versions when a write is applied | A write would have to read, and a recovering range could accept none |
| Apply the rule at read time only | Versions return after a delete, or after the rule is relaxed, unless a compaction happened to run |
| Give each cell the highest rank that it ever had | Needs no clock, but under "older than a day *and* not the newest" it removes a column's only version a day after a newer one was deleted |
| **Replay the events that can lower a rank** | chosen |

## Choice

Garbage collection is defined as immediate. A cell's rank and age only grow, except at a time range delete or a rule change. So the resolver evaluates the rule just before each such event and at the read, and gets the same result. A column without such events costs nothing extra. Without a version limit the events are swept with a heap, since a column used as a queue would otherwise cost cells times deletes.

This needs two stored facts: the server's time in each time range delete, and the history of each family's rules in the catalog.

## Wrong guesses

- *An entry that names the old rule is enough.* If the owner dies between the catalog's change and its own entry, the next owner applies the relaxed rule to old edits. The catalog therefore records the first epoch that certainly has the new rule.
- *A full compaction may use the current time.* It would remove a cell that an unflushed delete or rule change had saved a moment before it expired. It uses a time no later than any edit outside its inputs.
- *Only a full compaction may drop anything.* A flush can drop what a retained row, family or column tombstone masks, whatever other files hold. It cannot drop overwritten versions: spilled replays are arbitrary subsets of the edits, and a delete between two writes may lie in another file.

## Evidence

`RowResolverPropertyTest` compares the resolver with nested maps under random edits, rule changes, owner deaths, flushes and compactions; 4,000 seeds passed once, and 200 run by default. Of seven faults planted in the resolver, it found six. The seventh, a compaction's time not limited by a later rule change, now has a test of its own.
