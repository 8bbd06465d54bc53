package io.froe.cli.admin;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.ReplicaDeficit;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Repeats the coordinator's count of replicas until it finds no deficit. */
public final class ReplicaWaiter {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  private ReplicaWaiter() {}

  /** Blocks, and throws after {@code timeout}. {@code onProgress} gets a line for each count. */
  public static void awaitReplicas(
      AdminClient client, Duration timeout, Consumer<String> onProgress) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (true) {
      Duration start = stopwatch.elapsed();
      DurabilityReport report =
          client.callAdmin(
              Comparators.max(timeout.minus(start), AdminClient.DEFAULT_TIMEOUT),
              stub -> stub.checkReplicas(CheckRequest.getDefaultInstance()));
      if (report.getDeficitCount() == 0) {
        return;
      }
      String summary =
          String.format(
              "fileCount=%d lack replicas; %s",
              report.getDeficitCount(), describeDeficit(report.getDeficits(0)));
      if (stopwatch.elapsed().compareTo(timeout) >= 0) {
        throw new IOException("timeout after " + timeout.toSeconds() + " s: " + summary);
      }
      onProgress.accept("Waiting: " + summary);
      Uninterruptibles.sleepUninterruptibly(
          Comparators.max(MIN_INTERVAL, stopwatch.elapsed().minus(start)));
    }
  }

  static String describeDeficit(ReplicaDeficit deficit) {
    return String.format(
        "%sfile=%s has usableReplicaCount=%d, and has lacked replicas for %d s",
        deficit.getIsOpen() ? "the open " : "",
        deficit.getPath(),
        deficit.getReplicaCount(),
        deficit.getAgeSeconds());
  }
}
