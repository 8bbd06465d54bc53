# Splitting before the failure is certain

## Problem

A silent server is fenced only when its lock expires, after about 4 s. Survivors are idle meanwhile, and its closed log files can no longer change.

## From the first missed heartbeat (later removed in favor of [standbys](standby-replay.md))

Tasks name a file by the path that it will have after the seal, and a worker falls back to the live directory. Nothing else had to change: an output already counts only if the seal records the same path and length.

With a full backlog on an idle VM, a silent loss healed in 7.02 s. The split ended 0.02 s after the reassignment, and the heal came 1.90 s after the reassignment. After a crash on the same VM, with no early split, those were 1.34 and 2.32 s. So it gains about 0.4 s, less than I expected: fetching and sorting take longer than the split, and overlapped it anyway. These are single runs, and no silent loss ran at full size with the switch off.

It costs up to one split, 11 CPU s at a low priority, whenever a server pauses for over a second. An overloaded cluster could make many servers late at once, and their splits would add to the overload, so nothing starts while more than about a sixteenth are late.

## Ahead of any failure (removed)

`split.speculation=always` split every closed file of every server. It worked in `f94202b` and was removed in `56c5231`.

It can gain no more than the 0.4 s above, since it leaves the same work after the fault. In steady state it costs the split for every write: 260 ns of CPU, and an uncompressed second copy of every backlog (6.9 GB for each server), mostly in scratch files. It also never freed the outputs of trimmed files. One run with a fifth of the backlog on a loaded machine healed in 1.70 s, against 1.00 and 3.09 s for the default, which shows only that it worked. Its run on the idle VM was lost when that batch exceeded its timeout.
