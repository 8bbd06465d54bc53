# Tokens for Google's Python and Node clients

## Problem

No server can tell [a Python retry](../bugs/python-retry-applies-twice.md), or [some](../bugs/node-shared-options-restore-deleted.md) [Node retries](../bugs/node-retry-adds-version.md), from a new call. The API has an `idempotency` field, but no library fills it in, and the messages of Python's 2.26.0 lack it.

## Options

Only the last was built; the others were rejected by reading the libraries.

| Option | Verdict |
|---|---|
| A gRPC interceptor, as for Java | Java's attempts share a tracer object. These share nothing, so equal content would have to identify a retry, and a repeated call would be lost |
| The server treats each Python write as a numbered retry | It would refuse every aggregate input and server timestamp, and a second import after a delete |
| The server refuses these clients without a token | It breaks every released program, although most write only new samples |
| Subclasses of the clients and tables | A table from `list_tables` or a constructor would silently have no tokens. Node's `Row.save` bypasses its table's `mutate` |
| Our own retry loops | They would duplicate each library's timeouts, backoff and errors |
| **Wrap each retry loop once for the process** | One call covers every object. It depends on private names, so the packages bound the libraries' releases |

## Decisions

- **A token belongs to an entry's index in its call.** The same entry object can occur twice in a batch, or in the next call. No token is stored in the program's objects.
- **Tokens are random.** A prefix with a counter would repeat after Python's `fork`, and the server would drop one of the writes.
- **The timestamp -1 stays.** The classic Python client sends it by default. A write with a token is applied once, so it gets one server timestamp.
- **Python writes the field's bytes itself.** Protobuf keeps them as an unknown field, so one path serves all releases.
- **Node's function takes the `Bigtable` class.** With a linked or nested installation, the package could wrap another copy of the library than the program uses. That is now an error.
- **A failed attempt is reported 1 s late,** as in Java, so that it [cannot follow a later read](../bugs/delayed-write-follows-read.md). Python cannot tell a server's `UNAVAILABLE` from gRPC's own, so both packages go by the code alone. Delaying every failed call would stall each batch with one invalid entry.

## Found on the way

- Python's data client retries entries in the order of their failures, which can reverse two entries of one row. The package sorts them.
- Node's library finds an entry's index by the object's identity, so of a repeated object only the last is ever acknowledged. The package's copies are distinct.
- The first Node version passed the type check and failed on every write: the library's main module declares `Mutation` and does not export it.
- The first Python version passed on 2.26 and failed on 2.28, which imports its batch class elsewhere.

## Tests

The packages' tests run each write method against a server that fails one whole attempt and a part of the next. CI uses Python's 2.26.0, which has no synchronous data client, and skips that client's tests. All tests passed once on each later release up to 2.35.0.
