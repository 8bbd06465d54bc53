package io.froe.coordinator.store;

import io.froe.coordinator.catalog.Catalog;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What the files outside the catalog prove about its records. Each was created after its record was
 * durable, so the listings may precede the end of the log's seal. The methods wait for them.
 */
final class DurabilityEvidence {
  private final Environment environment;
  private final CompletableFuture<Long> provenIndex;
  private final CompletableFuture<Long> mirroredIndex;
  private final CompletableFuture<Long> provenIncarnation;

  /** Starts the listings on {@code executor}. */
  DurabilityEvidence(Environment environment, FileStore fileStore, Executor executor) {
    this.environment = environment;
    MirrorDirectory mirror = new MirrorDirectory(fileStore);
    provenIndex = Environment.submitTask(executor, mirror::findLastIndex);
    mirroredIndex = Environment.submitTask(executor, mirror::findLastCompleteIndex);
    provenIncarnation = Environment.submitTask(executor, mirror::findLastIncarnation);
  }

  /** Returns whether a finished file of the mirror had the record {@code index}. */
  boolean isMirrored(long index) throws IOException {
    return environment.await(mirroredIndex) >= index;
  }

  /**
   * Throws if the mirror or a server's directory proves records that {@code catalog} lacks. The end
   * of a log cannot show that, as in a copy of a running cluster's files.
   */
  void checkComplete(Catalog catalog) throws IOException {
    long lastIndex = environment.await(provenIndex);
    long lastIncarnation = environment.await(provenIncarnation);
    if (lastIndex > catalog.getIndex() || lastIncarnation >= catalog.getNextIncarnation()) {
      environment.reachProbe("catalog.truncation-found");
      throw new IOException(
          String.format(
              "the catalog in directory=%s is truncated, or an old copy: it ends at index=%d and incarnation=%d, but other files prove index=%d and incarnation=%d",
              CatalogDirectory.ROOT,
              catalog.getIndex(),
              catalog.getNextIncarnation() - 1,
              lastIndex,
              lastIncarnation));
    }
  }
}
