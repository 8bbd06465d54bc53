package io.froe.simulation;

import java.time.Duration;

/**
 * The degradation of one host's link. Delay and loss apply to the packets that the host sends, and
 * the bandwidth to each direction.
 */
public record LinkQuality(Duration delay, double lossProbability, long bytesPerSecond) {
  public static final LinkQuality HEALTHY = new LinkQuality(Duration.ZERO, 0, Long.MAX_VALUE);

  public static LinkQuality createDelayed(Duration delay) {
    return new LinkQuality(delay, 0, Long.MAX_VALUE);
  }

  public static LinkQuality createLossy(double lossProbability) {
    return new LinkQuality(Duration.ZERO, lossProbability, Long.MAX_VALUE);
  }

  public static LinkQuality createCapped(long bytesPerSecond) {
    return new LinkQuality(Duration.ZERO, 0, bytesPerSecond);
  }
}
