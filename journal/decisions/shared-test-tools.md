# Probes, signals and retries

## Problem

Four classes measured availability, the benchmarks and the chaos tests each sent their own signals, and several retry loops computed their own delays.

## Choices

These were made by reading the code; no alternative was built.

| Part | Shared | Kept apart, and why |
|---|---|---|
| Probes | `Prober` sends requests until one succeeds, sequentially or periodically, on a real or simulated timer | The benchmarks overlap their writes, because a write that may have reached the dead server waits for the replay. The history checker keeps one in flight, because each open write widens its search. One mode for both would have changed a measured time or the check |
| Faults | `Signals` kills, pauses and resumes processes | The benchmark follows a script on process ids, which also fits HBase. Chaos draws nodes at random |
| Retries | `RetryPolicy` for blocking file operations, and `Backoff` for the other growing delays | Fixed intervals on the recovery path, such as the search for the coordinator: a grown delay would add to the heal time. A claim's timeout has no jitter, which would shorten it |

## Wrong guess

The fourth "probe", for moves and splits, has no loop of its own. It is an open-loop load whose maximum latency is the result, and is now `RangeOperationBenchmark`.
