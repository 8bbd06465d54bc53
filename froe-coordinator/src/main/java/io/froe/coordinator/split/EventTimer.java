package io.froe.coordinator.split;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Runs delayed events on the thread to which the split queue's state is confined. */
record EventTimer(Environment environment, Executor eventThread) {
  @CanIgnoreReturnValue
  Cancellable scheduleEvent(Duration delay, Runnable event) {
    return environment.schedule(delay, () -> eventThread.execute(event));
  }
}
