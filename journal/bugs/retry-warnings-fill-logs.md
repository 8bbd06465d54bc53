# A NameNode outage rolled the real messages out of a coordinator's log files

**Found by.** An independent check.

**Symptom.** While no NameNode was active, or it was in safe mode, a coordinator logged 200 lines a second: `A failover has occurred since the start of call`.

**Cause.** Hadoop's `RetryInvocationHandler` warns whenever a call retries after another call has changed the NameNode. Each waiting call retries four times a second.

**Fix.** That logger has the level `ERROR`. A call that finally fails is reported by its caller.

**Test.** `LoggingTest`.

**Cost.** `logging.library-level` no longer shows the retries.
