package io.froe.coordinator.split;

import io.froe.runtime.Cancellable;
import io.froe.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Calls that wait for a response, oldest first. A call leaves when its future completes or is
 * cancelled, and at the latest after the timeout. Thread-safe.
 */
final class LongPolls<Q, R> {
  private final Environment environment;
  private final Duration timeout;
  private final Set<Poll<Q, R>> polls = new LinkedHashSet<>();

  /** Compares by identity, so that removal does not hash the request. */
  static final class Poll<Q, R> {
    final Q request;
    final CompletableFuture<R> response = new CompletableFuture<>();

    private Poll(Q request) {
      this.request = request;
    }
  }

  LongPolls(Environment environment, Duration timeout) {
    this.environment = environment;
    this.timeout = timeout;
  }

  Poll<Q, R> addPoll(Q request, R timeoutResponse) {
    Poll<Q, R> poll = new Poll<>(request);
    synchronized (this) {
      polls.add(poll);
    }
    Cancellable timer =
        environment.schedule(timeout, () -> poll.response.complete(timeoutResponse));
    poll.response.whenComplete(
        (response, failure) -> {
          timer.cancel();
          synchronized (this) {
            polls.remove(poll);
          }
        });
    return poll;
  }

  synchronized List<Poll<Q, R>> getPolls() {
    return new ArrayList<>(polls);
  }
}
