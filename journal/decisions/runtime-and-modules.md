# Injected runtime, modules and Java version

## Problem
The real coordinator, server and storage code has to run in a seeded simulation. HDFS's client blocks, and Java 17 has no virtual threads.

## Options
1. Asynchronous code everywhere, on one simulated thread. Each SSTable read, merge and sealing step becomes a callback chain. Rejected without building: scans and compactions are the largest part of the code, and gain nothing from it in production.
2. Run blocking tasks to completion in the simulation. Nothing could then interleave with a flush or a seal, which is where the failure catalog's bugs are. Rejected.
3. Blocking tasks on carrier threads, exactly one running at a time, with a switch at each file store call, `await` and `sleep`. Chosen. Its price is a rule: no lock is held across a blocking call.

The transport interface is gRPC's own `Channel` and `ServerServiceDefinition`, so the simulation runs the real services and stubs.

## Modules
The starting design had eight modules. Three were added:
- `froe-runtime`: the client needs time and settings but must not see Hadoop, and storage needs them without gRPC.
- `froe-simulation`: storage's own tests need the simulated file store, which would be a cycle if it lived in `froe-testing`. For the same reason the `FileStore` interface is in `froe-runtime`, and only its HDFS implementation is in `froe-storage`.
- `froe-distribution`: `bin/froe` offers `bench` and `chaos`, whose modules depend on `froe-cli`.

One unshaded Hadoop class path serves the client and the daemons. The shaded client jars define the same class names as the daemons' jars, and would need two class paths.

## Java 17
It is Hadoop 3.5's baseline and the default JDK of Debian 12. Java 21 would give virtual threads, but would exclude those installations. No speed comparison was made.

## An epoch identifies an assignment
Epochs come from one counter, one for each assignment. A log record therefore needs no range id, and a split worker can partition a log without the catalog.
