package io.froe.runtime.lock;

import io.froe.runtime.Cancellable;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Failure detection, election and discovery. It decides only when to act: any notification may be
 * late or wrong without affecting safety, and the service keeps no durable state.
 *
 * <p>No method blocks. Listeners must not block, and are called one at a time.
 */
public interface LockService {
  /** Holds the lock of {@code incarnation}, and takes it again whenever it is lost. */
  void holdServerLock(long incarnation);

  /**
   * Reports the incarnations that hold their locks: at once and after each change. An empty value
   * means that the lock service is unreachable.
   */
  Cancellable watchServerLocks(Consumer<Optional<Set<Long>>> listener);

  /**
   * Stays a candidate for coordinator. Reports true when elected, and false when the election
   * session has expired or another candidate was elected.
   */
  void joinElection(String endpoint, Consumer<Boolean> leadershipListener);

  /**
   * Completes once the lock service has answered a check of the election that began after this
   * call, and the leadership listener has the result. Follows {@link #joinElection}.
   */
  CompletableFuture<Void> refreshElection();

  /** If elected, lets another candidate be elected instead, and stays a candidate. */
  void yieldLeadership();

  /** Reports the endpoint of the elected coordinator: once it is known, and after each change. */
  Cancellable watchCoordinator(Consumer<String> endpointListener);
}
