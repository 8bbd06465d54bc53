# A signal handler's ordinary exception skipped the Python package's delay

**Found by.** An independent check of [the fix for `KeyboardInterrupt`](interrupt-skips-python-delay.md).

**Symptom.** A `SIGALRM` handler raised `TimeoutError` during a delayed write. The program's next read missed the write, and a later read returned it, 8 times of 8.

**Cause.** `delay_unanswered_failure` took only types outside `Exception` for interrupts, but a handler can raise any type.

**Fix.** Every exception of a synchronous write cancels the call and is delayed, except an error of Google's library that is not a timeout, a cancellation or a broken connection.

**Test.** `test_delays_the_exception_of_a_signal_handler`.

**Cost.** Reasoned: a `ValueError` or `TypeError` for an invalid argument can also arrive 1 s late, and a debugger sees no local variables in the library's frames of any delayed error.
