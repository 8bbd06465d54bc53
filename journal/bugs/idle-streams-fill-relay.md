# Idle streams fill a relay's budget

**Found by.** An independent check.

**Symptom.** Twenty instances of `froe-client` cannot reach an owner, and send three requests a second each. With `server.memory=1GB`, six to nine of them got no service. Their puts ended as `UNKNOWN`, with a message that names the owner and not the relay.

**Cause.** `RelayedCall` reserves 8 MiB for the life of each stream, and a client's shared streams do not end. `FailoverConnection` keeps a relay that refuses streams, because its unary probe succeeds. A refused stream cannot be marked as unexecuted.

**Fix.** A stream holds that window only while it has unanswered requests or unsent responses, and otherwise 64 KiB and its largest request.

**Test.** `RelayBudgetTest.servesTwelveClients`. Without the fix, the puts fail from the eighth client on.

**Cost and limit.** A request on an idle stream can be refused while about ten other streams are busy; its client repeats it. Streams that are never idle still keep others out, and a client does not choose another relay after a refusal.
