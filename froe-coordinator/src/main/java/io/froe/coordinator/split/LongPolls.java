package io.froe.coordinator.split;

import io.froe.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Calls that wait for a response, oldest first. A call leaves when its future completes or is
 * cancelled, and at the latest after the timeout. Confined to the thread of {@link TaskScheduler}.
 */
final class LongPolls<Q, R> {
  private final EventTimer timer;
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

  LongPolls(EventTimer timer, Duration timeout) {
    this.timer = timer;
    this.timeout = timeout;
  }

  Poll<Q, R> addPoll(Q request, R timeoutResponse) {
    Poll<Q, R> poll = new Poll<>(request);
    polls.add(poll);
    Cancellable expiry =
        timer.scheduleEvent(timeout, () -> poll.response.complete(timeoutResponse));
    poll.response.whenComplete(
        (response, failure) -> {
          expiry.cancel();
          polls.remove(poll);
        });
    return poll;
  }

  List<Poll<Q, R>> getPolls() {
    return new ArrayList<>(polls);
  }
}
