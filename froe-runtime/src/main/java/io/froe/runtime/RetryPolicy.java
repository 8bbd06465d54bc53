package io.froe.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Retries a blocking operation, with a {@link Backoff} from {@code minDelay} to {@code maxDelay}.
 */
public record RetryPolicy(
    Duration minDelay, Duration maxDelay, int maxAttemptCount, Predicate<IOException> isRetryable) {
  private static final Logger logger = LoggerFactory.getLogger(RetryPolicy.class);

  /** An operation that is safe to repeat after a failure. */
  public interface Operation<T extends @Nullable Object> {
    T runAttempt() throws IOException;
  }

  /** Creates a policy that retries after every {@link IOException}. */
  public RetryPolicy(Duration minDelay, Duration maxDelay, int maxAttemptCount) {
    this(minDelay, maxDelay, maxAttemptCount, failure -> true);
  }

  /**
   * Returns the result of the first successful attempt.
   *
   * @param action follows "Cannot" in the warning, which is logged for attempts 1, 2, 4 and so on
   * @throws IOException the failure of the last attempt
   */
  public <T extends @Nullable Object> T runOperation(
      Environment environment, String action, Operation<T> operation) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return operation.runAttempt();
      } catch (IOException e) {
        if (attemptCount == maxAttemptCount || !isRetryable.test(e)) {
          throw e;
        }
        if (Integer.bitCount(attemptCount) == 1) {
          logger.warn("Cannot {} in attempt={}; retrying: {}", action, attemptCount, e.toString());
        }
        environment.sleep(Backoff.computeDelay(environment, minDelay, maxDelay, attemptCount - 1));
      }
    }
  }
}
