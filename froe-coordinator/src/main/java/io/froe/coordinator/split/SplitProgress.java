package io.froe.coordinator.split;

/**
 * The state of the split of one log, as far as this coordinator knows it.
 *
 * @param attemptCount the claims in this term
 * @param workerCount the workers that hold outputs
 * @param error the failure of an unfinished task; empty if there is none
 */
public record SplitProgress(
    int taskCount,
    int finishedTaskCount,
    long totalBytes,
    long finishedBytes,
    int attemptCount,
    int workerCount,
    String error) {
  public static final SplitProgress NONE = new SplitProgress(0, 0, 0, 0, 0, 0, "");
}
