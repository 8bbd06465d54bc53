package io.froe.coordinator.recovery;

import java.util.Optional;
import java.util.Set;

/**
 * What a coordinator process last learned from the lock service. A standby keeps it current, so
 * that it can act at once after a takeover.
 *
 * @param holders the incarnations that hold their locks; empty while the service is unreachable
 * @param reachableSinceNanos the end of the last outage, or the time of the first answer
 */
public record LockView(Optional<Set<Long>> holders, long reachableSinceNanos) {
  public static final LockView UNREACHABLE = new LockView(Optional.empty(), 0);

  public LockView withHolders(Optional<Set<Long>> newHolders, long nowNanos) {
    return new LockView(
        newHolders.map(Set::copyOf), holders.isPresent() ? reachableSinceNanos : nowNanos);
  }

  boolean holdsLock(long incarnation) {
    return holders.isPresent() && holders.get().contains(incarnation);
  }
}
