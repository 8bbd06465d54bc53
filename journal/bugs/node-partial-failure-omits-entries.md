# Node's PartialFailureError omits entries that were never written

**Found by** an independent tester of the clients.

**Symptom.** One entry of a batch failed, and the call then ended before another entry had a status. `error.errors` listed only the first. A load that repeated the listed entries took 43 unwritten ones for written in 120 s.

**Cause.** Google's library 6.5.1 builds that list from the statuses alone. Froe makes the case likely, because it answers the entries of healthy ranges while it holds the others.

**Fix.** `froe-bigtable` observes the responses, and lists each unanswered entry with the status of the last attempt. Without the package, only the words "Request failed with" in the message show that the list is incomplete; no server can change that.

**Test.** `retries.test.js`, "a partial failure lists the entries that got no status".

**Cost.** One set operation for each entry; not measured.
