package io.froe.runtime.filestore;

import java.util.List;

/** A log file has {@code replicaCount} replicas, of which {@code acknowledgmentCount} sync it. */
public record Quorum(int acknowledgmentCount, int replicaCount) {
  /** That of every HDFS file. */
  public static final Quorum THREE_OF_THREE = new Quorum(3, 3);

  /** Returns the quorum of the file whose known replicas are {@code replicas}. */
  public static Quorum getQuorumOf(List<LogReplica> replicas) {
    return replicas.isEmpty() ? THREE_OF_THREE : replicas.get(0).getQuorum();
  }

  /** Returns the number of replicas that share at least one with every acknowledging set. */
  public int getFenceCount() {
    return replicaCount - acknowledgmentCount + 1;
  }
}
