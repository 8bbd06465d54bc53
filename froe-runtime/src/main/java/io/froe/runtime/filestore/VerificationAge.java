package io.froe.runtime.filestore;

import java.time.Duration;

/**
 * The progress of one storage node's periodic verification.
 *
 * @param maxAge the longest time since one of its closed replicas was written or found intact
 * @param period the node's limit for that time
 */
public record VerificationAge(Duration maxAge, Duration period) {
  public boolean isOverdue() {
    return maxAge.compareTo(period) > 0;
  }
}
