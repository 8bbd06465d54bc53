package io.froe.coordinator.store;

import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.coordinator.store.MirrorLogs.LogId;
import io.froe.log.LogSettings;
import io.froe.log.write.LogWriter;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.SnapshotChunk;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.FileStore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** One open log of the {@link MirrorLogs}. Only one thread at a time may append. */
final class MirrorLog {
  /** A log is trimmed by whole files, and a restore reads all the rest. */
  private static final long MAX_FILE_BYTES = 16 << 20;

  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final Environment environment;
  private final LogId id;
  private final LogWriter writer;
  private long nextOrdinal;

  /** Blocks. {@code onFenced} runs if the log's directory disappears. */
  MirrorLog(
      Environment environment, Settings settings, FileStore fileStore, LogId id, Runnable onFenced)
      throws IOException {
    this.environment = environment;
    this.id = id;
    long fileBytes = Math.min(MAX_FILE_BYTES, settings.get(LogSettings.FILE_SIZE));
    fileStore.createDirectories(id.getPath());
    writer =
        LogWriter.create(
            environment,
            fileStore,
            settings.withValue(LogSettings.FILE_SIZE, Long.toString(fileBytes)),
            id.getPath(),
            cause -> onFenced.run());
  }

  LogId getId() {
    return id;
  }

  /** Returns the lowest file that can hold a later append. */
  long getCurrentFileNumber() {
    return writer.getCurrentFileNumber();
  }

  /** Never blocks. The result completes when the records are durable. */
  CompletableFuture<Void> appendRecords(List<CatalogRecord> records) {
    SnapshotFile.createChunks(records).forEach(this::appendChunk);
    return writer.awaitDurable(writer.getAppendPosition());
  }

  /** Blocks until {@code snapshot} is durable. */
  void writeState(CatalogSnapshot snapshot) throws IOException {
    for (SnapshotChunk.Builder chunk : SnapshotFile.createChunks(snapshot)) {
      long position = appendChunk(chunk);
      if (writer.getBufferedBytes() > MAX_BUFFERED_BYTES) {
        environment.await(writer.awaitDurable(position));
      }
    }
    environment.await(writer.awaitDurable(appendChunk(SnapshotChunk.newBuilder().setIsLast(true))));
  }

  void setUnhealthyNodes(Set<String> nodes) {
    writer.setUnhealthyNodes(nodes);
  }

  void startEmptySync() {
    writer.awaitReadLease();
  }

  void close() {
    writer.close();
  }

  private long appendChunk(SnapshotChunk.Builder chunk) {
    byte[] bytes = chunk.setOrdinal(nextOrdinal++).build().toByteArray();
    return writer.append(bytes, 0, bytes.length);
  }
}
