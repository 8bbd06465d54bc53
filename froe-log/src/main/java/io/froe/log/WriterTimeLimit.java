package io.froe.log;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.runtime.Settings;
import java.time.Duration;

/**
 * Bounds the time for which a writer that no DataNode has fenced acknowledges and answers after the
 * rename of its directory, or a restore of the namespace.
 *
 * <p>It is a constant of the protocol that the writer enforces, because those who wait it out can
 * have other settings, and may be unable to read the log. Raising it needs a new cluster version.
 */
public final class WriterTimeLimit {
  public static final Duration MAX = Duration.ofSeconds(30);

  private WriterTimeLimit() {}

  /** Throws if a writer with {@code settings} would exceed {@link #MAX}. */
  public static void checkSettings(Settings settings) {
    Duration sum =
        settings
            .get(LogSettings.DIRECTORY_CHECK_VALIDITY)
            .plus(settings.get(LogSettings.READ_LEASE));
    checkArgument(
        sum.compareTo(MAX) <= 0,
        "the sum of %s and %s is %sms, expected at most %ss: other nodes wait only that long for a fenced server",
        LogSettings.DIRECTORY_CHECK_VALIDITY.key(),
        LogSettings.READ_LEASE.key(),
        sum.toMillis(),
        MAX.toSeconds());
  }
}
