package io.froe.client.dispatch.attempt;

import com.google.common.collect.ImmutableSet;

/**
 * The attempts of one write whose outcome is unknown.
 *
 * @param expiryNanos the monotonic time from which no owner applies any of them
 * @param schemaVersion the oldest version that the sender's routes had at one of them
 * @param owners their incarnations; empty once none of them can be applied any more
 */
record UnknownAttempts(
    long expiryNanos, long tableId, long schemaVersion, ImmutableSet<Long> owners) {
  UnknownAttempts mergeWith(UnknownAttempts later) {
    return new UnknownAttempts(
        later.expiryNanos - expiryNanos > 0 ? later.expiryNanos : expiryNanos,
        later.tableId,
        Math.min(schemaVersion, later.schemaVersion),
        ImmutableSet.<Long>builder().addAll(owners).addAll(later.owners).build());
  }

  UnknownAttempts withoutOwners() {
    return new UnknownAttempts(expiryNanos, tableId, schemaVersion, ImmutableSet.of());
  }
}
