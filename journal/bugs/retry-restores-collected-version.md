# A numbered retry restored a collected version after its GC rule was relaxed

**Found by.** The independent check of the fixes of retries.

**Symptom.** Under max-versions 1, a put lost its response, and another client wrote a newer version. After the rule became max-versions 5, the retry stored the collected version again.

**Cause.** A retry whose cell is missing was refused only after a delete or a drop.

**Fix.** The update of a family is recorded like the drop of one. The time in `GcRuleChange` was tried first, but it is set only for max-age rules.

**Test.** `NumberedRetryTest.restoresNoCollectedVersionAfterItsRuleWasRelaxed`.

**Cost.** Reasoned. For `token.window` after an update, a range that has forgotten its digests answers `UNKNOWN` to a retried put whose first attempt was lost.
