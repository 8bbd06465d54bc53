package io.froe.coordinator.health;

import java.util.Optional;
import java.util.Set;

/**
 * What a coordinator process last learned from the lock service. A standby keeps it current, so
 * that it can act at once after a takeover.
 *
 * @param holders the incarnations that hold their locks; empty while the service is unreachable
 * @param reachableSinceNanos the end of the last outage, or the time of the first answer
 * @param lastLossNanos when a lock last disappeared; at least {@code reachableSinceNanos}
 */
public record LockView(Optional<Set<Long>> holders, long reachableSinceNanos, long lastLossNanos) {
  public static final LockView UNREACHABLE = new LockView(Optional.empty(), 0, 0);

  public LockView withHolders(Optional<Set<Long>> newHolders, long nowNanos) {
    boolean keepsAllLocks =
        holders.isPresent()
            && newHolders.isPresent()
            && newHolders.get().containsAll(holders.get());
    return new LockView(
        newHolders.map(Set::copyOf),
        holders.isPresent() ? reachableSinceNanos : nowNanos,
        keepsAllLocks ? lastLossNanos : nowNanos);
  }

  boolean holdsLock(long incarnation) {
    return holders.isPresent() && holders.get().contains(incarnation);
  }
}
