# A paused server held threads of the piece port without limit

**Found by.** The independent review of the kinds of defects, by reading. A unit test confirmed it.

**Symptom.** A response to a caller that had stopped reading never ended. It kept one of 512 threads, and its output's memory after the budget had released it.

**Cause.** Java's sockets have no write timeout, and a paused process's kernel answers TCP's probes.

**Fix.** A write that blocks for a minute closes the connection. The write of a request has the timeout of its fetch.

**Test.** `BulkStreamsTest.endsTheResponseToACallerThatDoesNotRead`.

**Cost.** Reasoned: one timer for each write of about 128 KiB. A replay that reads nothing for a minute repeats its fetch.
