# Thousands of small waiting requests could exceed the heap

**Found by.** A review of the code.

**Symptom.** While the DataNodes were paused, a client sent 8,000 reads of 2,000 keys and a `rows_limit` to a server with 256 MB. With empty memtables, 208 MB were live after a collection, and no budget showed them. The server did not exit.

**Cause.** A request of up to 16 KiB reserved nothing, although its objects can take a hundred times that, and a server allows one call for each 32 KB. The dispatcher counted only the keys of the first page. The queues of the read pools had only a count, and keep a request after a cancellation has freed its reservation.

**Fix.** A small request with over 2 KiB of objects counts in the budget `small-requests` until its call ends. Sharing `requests` was rejected: a few large writes, or full memtables, would then refuse ordinary reads. Batches are exempt, because each queue in which they wait has a budget, and gRPC delivers a request only with its end. The read queues have a limit in bytes, which tables share like the count.

**Test.** `OpenRequestMemoryTest`.

**Cost.** Reasoned: one more pass over each small read or conditional write. At 1 GB, a server refuses reads of 1,000 keys beyond about 900 open ones, and beyond about 60 while its memtables are full.
