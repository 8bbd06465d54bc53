# Routes in pages, and a catalog of a million ranges

## Problem

Every server and client received all routes in one message, and copied its whole array for each update. A million routes with keys of 100 bytes are 240 MB, against a default limit of 32 MB, and a cold start of 2,000 servers would have sent 480 GB. With 800,000 ranges, a takeover took 6.4 s and a cold start 101 s.

## Options

Only the chosen design was built. The verdicts on the others are reasoned.

| Option | Verdict |
|---|---|
| Everyone downloads all pages before its first request | A command that reads one row would load tens of megabytes |
| Servers too load pages only on demand | A new client could not start during a coordinator's outage |
| One relay in each rack | 100 racks would each load everything from the coordinator's event thread |
| Pages stay encoded in memory | A third of the heap, but an object for each written row. Under even traffic a cache of decoded pages grows to the same size |
| **Clients on demand, servers eagerly along a tree** | Chosen. The coordinator sends each page about twice |

**A gap is a route.** Unloaded keys have a route without an owner, so the routes always cover every key. With holes instead, `DropRowRange` would have skipped the ranges that its server had not loaded. Every caller already handled a stale route that spans several ranges, so the dispatcher needed no change.

**The tree is ordered newest first.** After a cold start the oldest incarnations are the dead ones, and would have been its roots.

**Versions.** A page may be older or newer than its receiver. An older one gets the receiver's recent updates. A newer one is used as it is, and later updates move its routes back and then forward again. Two servers can have different versions with equal routes, so each update also names the version of the last change. Without that, a newly registered server would refuse its parent's pages for ever.

## What each change gains

| Change | Gain |
|---|---|
| Owners without keys | 4.8 bytes for each changed route, whatever the key. A rack's loss at a million ranges sends each server 0.5 MB, in place of 100,000 routes with two keys each |
| A takeover sends only the epochs of known ranges | 55 KB for each server became 0.6 KB, at 200 ranges of ten files |
| Replay counts kept in the catalog | A cold start counted every pending log once for each dead server: 400 million lookups at a million ranges. Found by reading; not measured alone |
| No index of unavailable ranges at a takeover | It took half of the event thread's samples before the coordinator was active |
| Load reports in turn, 256 for each server | 400 servers with a million ranges send 54,000 reports a second instead of 500,000 |

## Takeover and cold start on 32 cores

On three cores, 400 stubs had lost their locks while they started. On 32 idle cores that happened in none of eight runs, whose processes used about nine cores on average, so the cause was a lack of CPU time.

| Alternating runs, a million ranges without files | `d48f1c69` | With `a437135f` |
|---|---|---|
| Takeover by the coordinator's own log, s | 1.26, 2.79, 1.48, 1.62 | 1.32, 1.58, 1.38, 1.24 |
| From the kill until all ranges are reported, s | 3.36, 5.01, 3.43, 3.52 | 3.01, 3.74, 2.96, 2.82 |
| Cold start: until all ranges serve; until the routes are loaded, s | 42; 90 | 36; 67 |

The fourth runs had no rack loss, and only their cold starts finished. The other six were stopped 48 to 63 s after theirs had begun, and why they took longer is unknown.

**The change** samples the length of the mirror's state, and no longer marks a range unavailable just before its first report. Each pair gained 0.35 s or more, but the ranges of the runs overlap. The two parts were not measured alone.

**What bounds the takeover.** About 0.5 s pass outside the takeover proper, and 1.3 s in it; that part was not profiled on real processes. The last 1.1 s are a million first reports. In a profile of the simulation, the event thread spends its time in two hash lookups for each range: one to confirm its epoch, and one to create its load. Reaching 2 s needs a confirmation for each server instead of each range, which changes the protocol.

**What bounds the cold start.** In the faster run, the last server was fenced after 15 s, sealed after 17 s and declared dead after 31 s, and all ranges served after 36 s. In the simulation's profile, the deaths and assignments are tree and hash updates for each range on the event thread. The two stubs then needed 31 s more for the routes, while the coordinator also took a million flush commits.

**The imbalance, and a wrong guess.** The guess was that servers which finish a replay early attract more ranges. Ordering the candidates by their range counts changed nothing: the fullest server had 15,627 ranges with either order, so that change, which the second column's runs also had, was dropped. That number is a 64th of the ranges, and the test starts 64 stubs at a time. The likely cause is thus that the next registrations waited behind the event thread's backlog for longer than `assignment.startup-wait`. Real servers that start late would meet the same, until the balancer moves ranges. It is not fixed.

**2,000 stubs** failed twice while they created their event loops, probably at the process's limit of file descriptors.

## Not done

- **Incremental snapshots.** A snapshot of a million ranges with two files each is 76 MB. The event thread only copies references, and the log grows to an eighth of the snapshot before the next. A takeover still writes one to the catalog and one to the mirror, and new assignments wait for the latter.
- **The NameNode's idle calls** are still periodic. `deploy` lengthens their intervals from 800 hosts on, which delays the detection of a stale DataNode from 2 s to at most 10 s.

## How routes travel

| What | How it travels |
|---|---|
| Tables, servers, and up to four pages of routes | In each update. A page has `catalog.route-page-size` routes, with the keys' prefixes compressed |
| The routes of larger tables | A receiver holds a *gap* for them. `froe-client` loads a page from a server when a request needs it. A server loads those first, and then all others |
| Pages for servers | Along a tree: the two newest servers ask the coordinator, and each server serves eight others. After a failure, it asks the next ancestor, the coordinator, and then any server. The coordinator answers one such request at a time |
| More than 64 changes of owners | As range id, owner and epoch, without keys |
| A page that is older than its receiver | The receiver applies its last 1 MB of updates to it, or asks again |

A client of an earlier release gets whole routes from any server that has loaded all pages. Before finalization, so does every server and client.
