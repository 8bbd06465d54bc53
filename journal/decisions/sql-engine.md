# SQL on the servers

## Problem

Froe could only ship raw cells. An hourly mean for each site moved 157 MB and took 6 to 40 s, for 2,400 numbers.

## The parser

Sixteen queries in GoogleSQL for Bigtable were tried on three libraries.

| Option | Result |
|---|---|
| Calcite 1.42 | 29 MB. Parses 11 and validates 4; needs a forked grammar |
| JSqlParser 5.4 | Parses 15, reads `"text"` as a column, and has no type analysis |
| ZetaSQL 2025.09 | 95 MB of native code. Registering the table functions crashed the JVM |
| **An ANTLR grammar** | About 70 lines of rules, with bounded lookahead. No library offered usable analysis, so that had to be written in any case |

## What the owners receive

A query has one table, so its plan is a list of operators. The planner cuts it after the first aggregate, sort or limit, which runs on both sides.

The owners' part travels as a field of the existing `ScanRequest`. Routing, retries, holding during recoveries, the read lease, the fair pools and the accounting of rows therefore apply unchanged. A page is a function of its request, and carries its partial result and its resume key together. The merging server takes both or neither, which is the whole argument for "no row twice or never". It adds no step to the protocols in `model/`.

The request holds the text, the parameters, the time and the table's columns, and each owner plans again. A serialized plan would need a message for each node, and a validator, since any reader can call `ReadPage`. The cost: **a release that changes how a plan is cut, or the bytes of a partial state, must gate that change by the cluster version**, and put a plan version into `BoundQuery` and `QueryResumeToken`.

## Resume tokens

A token holds the unread key intervals and the serialized state of the merging operators, in the format of a page. One mechanism thus resumes scans, limits, sorts and aggregates on any server. The alternative, to resume a grouped result by its last output key, repeats the whole scan. Google's Python client ends each attempt after 20 s, so a longer aggregate would never finish.

## Batches

`CellHistory` holds a column as two `long` arrays. `SampleCursor` cuts a row into segments in which the same columns have cells, and `TimePartition` cuts those where a time bucket or a time condition changes. Within such a run the group is constant, so it is looked up once, and accumulators take array slices. A gap or a late sample only shortens a run. There is no second implementation of `UNPACK` to keep equal: an expression that has no array form is evaluated for each sample of the same runs.

## Evidence

- `QueryOracleTest` compares random queries with DuckDB, on a simulated cluster.
- `OptimizationTest` compares each query with one in which a `LIMIT` prevents key ranges, time bounds and batches.
- `QueryFuzzTest` mutates texts and checkpoints, and calls every function with extreme arguments.
- `QueryFaultTest` kills and pauses owners and merging servers, and splits and moves ranges. In the simulation and in chaos, one of the three direct clients scans through SQL, so the linearizability checker covers it.

## A row for each sample

The first design batched only within a row. That was a wrong guess for this schema: a profile had most of the time in decoding keys, building maps and finding groups, and not in storage.

The hourly mean of each site over 432,000 rows, in CPU ms for each query. Each pair alternated three times, on three cores of a busy host, with `bench query --servers 1 --datanodes 3 --memory 4GB --devices 300 --schema sample --query-duration 6s --queries site-hourly-mean`.

| Change | Before | After |
|---|---|---|
| Keep the instances of equal key fields, memoize functions of them, and remember the last group | 621, 717, 712 | 539, 517, 539 |
| `RowCoalescer` joins consecutive rows into one history | 537, 532, 578 | 255, 282, 246 |

That is still 0.6 µs for each value, about 18 times the cost in day rows. [The speed of queries](query-speed.md) continues from there.

## Open

- One thread merges all groups. Nothing spills to disk.
- The ordered code of integer key fields is tested for order and round trips, but not against bytes from Cloud Bigtable. No behavior was compared with that service.

## The limits of a query's size

| Limit | Value | Beyond it |
|---|---|---|
| Text; parameters | 65,536 characters; 256 KB | `INVALID_ARGUMENT` |
| Nesting of expressions and subqueries; operators | 100; 200 | The same |
| Columns of a `SELECT`; expression nodes with aliases expanded | 1,000; 50,000 | The same |
| A name; the names and types of the result's columns | 300 characters; 1 MB | The same |
| Parts of a type; its nesting | 200; 16 | The same |
