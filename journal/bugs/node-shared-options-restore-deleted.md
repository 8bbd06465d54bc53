# Retries of the Node client restore deleted rows if its calls share one options object

**Found by.** The independent test of the clients.

**Symptom.** A program passed one constant as the options of each `insert`. Twenty inserts lost their responses, and another client deleted their rows. All retries returned OK, and all rows were back.

**Cause.** The library (6.5.1) writes `bigtable-attempt` into the caller's object, and reads it later. A concurrent call overwrites the number, so a retry is sent as attempt 0.

**Fix.** [The package `froe-bigtable`](../decisions/client-token-packages.md) gives all attempts one token, and each call a copy of its options.

**Limit.** Without the package, no server can fix it: such a retry equals a new call, as [those of Python](python-retry-applies-twice.md) do. Treating every Node write as a retry would forbid a program to write a value again after its delete. The reverse error loses nothing: a first attempt with a retry's number succeeds only if the row then has its effect.

**Test.** `clients/node/test` and `GoogleClientsIT.packageMakesRetriedWritesApplyOnce` cover the package. Without it, `NumberedRetryTest.restoresNoDeletedValueForANodeRetryThatIsNumberedZero` is expected to fail.
