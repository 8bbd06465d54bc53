# Valid tables together exceeded the size of the routes message

**Found by.** A reading of the RPC limits; shown by the independent test of extreme requests.

**Symptom.** After ten tables with 4,000 split keys of 4 KiB, no new client got routes, and a restarted coordinator ran out of memory.

**Cause.** Splits were limited for each table, and not in sum.

**Fix.** `RoutingLimit` refuses a creation, restore, undelete, family change or split that takes the schemas and routes over `catalog.max-routing-size`. Automatic splits stop there, with a warning. A catalog that is already too large is not repaired: delete its tables before the restart.

**Test.** `CatalogLimitsTest.refusesTablesAndSplitsWhoseRoutesTogetherExceedTheLimit`.

**Cost.** A new limit of 32 MB, where one table could have 64 MB of split keys.
