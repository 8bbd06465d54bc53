# A GC rule with nested unknown fields kept every server from joining

**Found by.** The independent test of extreme requests.

**Symptom.** ModifyColumnFamilies with 97 nested groups in a rule returned OK. No server could connect to a coordinator again, also after a restart.

**Cause.** The rule was recorded with its unknown fields. The request had protobuf's maximum depth, and the routing update has one level more.

**Fix.** `CatalogLog.appendRecord` parses every record before it applies it, with a depth of 90 and without unknown fields, and records the parsed form. That also covers value types and imported manifests. Readers of logs, snapshots and the mirror allow 120 levels and discard unknown fields, so a catalog that already has such a rule opens.

**Test.** `CatalogLimitsTest.refusesOrDiscardsTheNestedUnknownFieldsOfAGcRule` and `readsTheNestedUnknownFieldsThatAnEarlierReleaseStored`.

**Cost.** One more serialization and parse of each catalog record; not measured.
