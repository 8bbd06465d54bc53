package io.froe.logservice.replica;

import io.froe.runtime.Environment;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a blocking step for the life of the process, and logs the first of successive failures.
 */
final class PeriodicTask {
  private static final Logger logger = LoggerFactory.getLogger(PeriodicTask.class);

  interface Step {
    void runStep() throws IOException;
  }

  private PeriodicTask() {}

  static void startTask(
      Environment environment,
      Executor executor,
      Duration interval,
      String description,
      Step step) {
    executor.execute(
        new Runnable() {
          private boolean isFailing;

          @Override
          public void run() {
            try {
              step.runStep();
              isFailing = false;
            } catch (IOException e) {
              if (!isFailing) {
                logger.warn("Cannot {}; retrying: {}", description, e.toString());
              }
              isFailing = true;
            }
            environment.schedule(interval, () -> executor.execute(this));
          }
        });
  }
}
