# `KeyboardInterrupt` skipped the Python package's delay

**Found by.** An independent check, by reading.

**Symptom.** A program that caught the interrupt of a synchronous write went on at once, while Froe could still apply that write.

**Cause.** `delay_unanswered_failure` caught only `Exception`. The traceback also retained the iterator of an interrupted MutateRows call, so gRPC did not cancel it.

**Fix.** Any other `BaseException` clears the traceback's frames and is delayed too. An interrupt during the delay is raised after it.

**Test.** `test_delays_the_exception_of_a_signal_handler`.

**Cost.** Ctrl-C during a write takes 1 s, and a debugger sees no local variables in the library's frames.
