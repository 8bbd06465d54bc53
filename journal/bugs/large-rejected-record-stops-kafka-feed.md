# A large rejected record stops the Kafka feed

**Found by** an independent tester of the connectors.

**Symptom.** After one invalid record of 1.2 MB, the feed repeated its batch 46 times in 35 s, and committed no offset.

**Cause.** The copy for `TOPIC.rejected` exceeded Kafka's size limit, and the feed took every failure of its producer for transient. With default brokers, the header alone can push a record over the limit.

**Fix.** A rejection names its source's partition and offset in a header. If Kafka refuses it as too large, the feed sends it without key and value. A higher limit of the producer would only move the failure to the broker.

**Test.** `CollectorsIT.kafkaFeedLosesNothingThroughRestartsOfBothSides` has such a record.

**Cost.** Such a record lasts only for the retention of its source topic.
