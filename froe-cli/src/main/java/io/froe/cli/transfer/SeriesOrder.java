package io.froe.cli.transfer;

import java.util.Optional;

/**
 * Finds the line at which the clock was set back, from the local times of one series in file order.
 * The series must be chronological, or the reverse, under exactly one such line. Not thread-safe.
 */
final class SeriesOrder {
  /** The steps of one sign between the local times of successive lines. */
  private static final class Steps {
    long count;
    // These describe the last step within the repeated interval; 0 if there is none.
    long lineNumber;
    long lengthMicros;

    /** Returns whether the transition can account for all of these steps. */
    boolean fitsTransition() {
      return count == 0 || (count == 1 && lineNumber != 0);
    }
  }

  private final RepeatedInterval interval;
  private final Steps increases = new Steps();
  private final Steps decreases = new Steps();
  private final Steps repeats = new Steps();
  private long sampleCount;
  private long ambiguousSampleCount;
  private long firstLocalMicros;
  private long lastLocalMicros;
  private long totalStepMicros;

  SeriesOrder(RepeatedInterval interval) {
    this.interval = interval;
  }

  void addSample(long micros, long lineNumber) {
    long localMicros = interval.convertToLocalMicros(micros);
    boolean isAmbiguous = interval.containsLocalMicros(localMicros);
    if (sampleCount++ == 0) {
      firstLocalMicros = localMicros;
    } else {
      long stepMicros = localMicros - lastLocalMicros;
      Steps steps = stepMicros == 0 ? repeats : stepMicros > 0 ? increases : decreases;
      steps.count++;
      // The limit keeps one outage of the device from dominating the mean.
      totalStepMicros += Math.min(Math.abs(stepMicros), interval.lengthMicros());
      if (isAmbiguous && interval.containsLocalMicros(lastLocalMicros)) {
        steps.lineNumber = lineNumber;
        steps.lengthMicros = Math.abs(stepMicros);
      }
    }
    ambiguousSampleCount += isAmbiguous ? 1 : 0;
    lastLocalMicros = localMicros;
  }

  /**
   * Returns whether the ambiguous time at {@code lineNumber} follows the transition, or empty if
   * the order does not determine that.
   *
   * @param hasOneSource whether all samples are from one device. Otherwise a repeated or earlier
   *     time may be the start of the next device's samples
   */
  Optional<Boolean> followsTransition(long lineNumber, boolean hasOneSource) {
    boolean isAscending = decreases.fitsTransition();
    if (isAscending == increases.fitsTransition()) {
      return Optional.empty();
    }
    Steps transition = isAscending ? decreases : increases;
    if (transition.count == 0 && hasOneSource && ambiguousSampleCount == 2) {
      transition = repeats;
    }
    boolean spansInterval =
        !interval.containsLocalMicros(firstLocalMicros)
            && !interval.containsLocalMicros(lastLocalMicros);
    return transition.count == 1
            && transition.fitsTransition()
            && (spansInterval || hasOneSource)
            && fitsSamplingRate(transition)
        ? Optional.of((lineNumber >= transition.lineNumber) == isAscending)
        : Optional.empty();
  }

  /** A short step that implies an unusually long gap may be a late or duplicated sample instead. */
  private boolean fitsSamplingRate(Steps transition) {
    long gapMicros = interval.lengthMicros() - transition.lengthMicros;
    long otherStepCount = increases.count + decreases.count - Long.signum(transition.lengthMicros);
    long meanStepMicros = (totalStepMicros - transition.lengthMicros) / otherStepCount;
    return gapMicros <= transition.lengthMicros || gapMicros < 2 * meanStepMicros;
  }
}
