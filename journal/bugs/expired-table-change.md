# A family drop was committed after its deadline, and removed the re-created family

**Found by.** The independent check of recorded histories.

**Symptom.** A drop timed out in an outage between the client and one server. The caller repeated it elsewhere, created the family again and wrote a row. When the outage ended, the family was gone.

**Cause.** The relative timeout started again at the arrival, and the proxy did not pass on the cancellation that arrived behind the request.

**Fix.** A change starts only after its client has acknowledged a ping, and is cancelled with its call. That alone leaves a change that is delayed between the server and the coordinator. So the server completes its request only after the coordinator has numbered the call and the client has answered again, and `ChangeOrder` refuses a change that a later one of the same name has overtaken. Every operation checks its deadline when it starts on the event loop; a move or split does so while it waits.

**Test.** `LateRequestTest.ignoresFamilyDrop*` and `repeatsOvertakenChangeWhoseClientStillWaits`; `CallerConfirmerTest` on real connections.

**Cost.** Reasoned: two more round trips to the client, and two to the coordinator, for each change.
