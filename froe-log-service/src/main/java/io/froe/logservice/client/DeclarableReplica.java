package io.froe.logservice.client;

import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.RetryPolicy;
import io.froe.runtime.filestore.LogReplica;
import io.froe.runtime.filestore.NodeIdentity;
import io.froe.runtime.filestore.Quorum;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.ReplicaLostException;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Substitutes the operator's declaration for the response of an absent node: it counts like that of
 * an empty disk. It fences nothing, so a seal still needs the replicas that fence the writer.
 */
record DeclarableReplica(LogReplica replica, SegmentMetadata metadata) implements LogReplica {
  static List<LogReplica> wrapReplicas(
      List<? extends LogReplica> replicas, SegmentMetadata metadata) {
    return replicas.stream()
        .<LogReplica>map(replica -> new DeclarableReplica(replica, metadata))
        .toList();
  }

  @Override
  public NodeIdentity getIdentity() {
    return replica.getIdentity();
  }

  @Override
  public boolean hasWriterAddress() {
    return replica.hasWriterAddress();
  }

  @Override
  public Quorum getQuorum() {
    return replica.getQuorum();
  }

  @Override
  public ReplicaReport fenceReplica() throws IOException {
    return applyDeclaration(replica::fenceReplica);
  }

  @Override
  public CompletableFuture<ReplicaReport> startFence(Executor executor) {
    CompletableFuture<ReplicaReport> report = replica.startFence(executor);
    return report.exceptionallyCompose(
        failure ->
            Environment.submitTask(
                executor, () -> applyDeclaration(() -> Failures.joinFuture(report))));
  }

  private ReplicaReport applyDeclaration(RetryPolicy.Operation<ReplicaReport> fence)
      throws IOException {
    try {
      return fence.runAttempt();
    } catch (ReplicaLostException e) {
      throw e;
    } catch (IOException e) {
      throw isDeclaredLost(e) ? new ReplicaLostException(getNodeName()) : e;
    }
  }

  @Override
  public ReadableFile openReplica(long length) throws IOException {
    return replica.openReplica(length);
  }

  @Override
  public String toString() {
    return replica.toString();
  }

  private boolean isDeclaredLost(IOException fenceFailure) {
    try {
      return metadata.isDeclaredLost(getIdentity().id());
    } catch (IOException e) {
      fenceFailure.addSuppressed(e);
      return false;
    }
  }
}
