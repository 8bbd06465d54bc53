package io.froe.storage.range.maintenance;

import io.froe.protocol.DataFile;
import io.froe.protocol.SequenceNumber;
import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.PutBatch;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.file.FileAttempt;
import io.froe.storage.range.file.PacedFile;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.row.TableSchema;
import io.froe.storage.sstable.SsTableWriter;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** Writes the output of one flush or compaction attempt. Not thread-safe. */
final class DataFileWriter {
  private final RangeCore core;
  private final RangeContext context;
  private final FileStatisticsCollector statistics;
  private final String purpose;
  private final LongSupplier bytesPerSecond;
  private long chargedIndexBytes;

  /**
   * Creates a writer for entries that were resolved with {@code schema}.
   *
   * @param purpose the tag of the written bytes in the metrics
   * @param bytesPerSecond the current limit, or 0 for none
   */
  DataFileWriter(
      RangeCore core,
      TableSchema schema,
      boolean isFullCompaction,
      String purpose,
      LongSupplier bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.core = core;
    this.purpose = purpose;
    context = core.getContext();
    statistics =
        new FileStatisticsCollector(schema, isFullCompaction, context.getClock().getPassedMicros());
  }

  private void checkNotReleased() throws IOException {
    if (core.isReleased()) {
      throw new IOException(core + " was closed, so its " + purpose + " is abandoned");
    }
  }

  /** Never waits, because other budgets wait for flushes. */
  private void chargeIndex(long byteCount) {
    if (byteCount != chargedIndexBytes) {
      context
          .getMemoryPool()
          .getBudget(MemoryUse.FILE_INDEXES)
          .addUsedBytes(byteCount - chargedIndexBytes);
      chargedIndexBytes = byteCount;
    }
  }

  /** Blocks until the file is synced, and returns it; returns none if there is nothing to write. */
  List<DataFile> writeFile(
      FileAttempt attempt, EntryStream entries, TokenTable tokens, SequenceNumber lastSequence)
      throws IOException {
    Entry entry = entries.next();
    byte[] metadata = tokens.toByteString().toByteArray();
    if (entry == null && metadata.length == 0) {
      return List.of();
    }
    WritableFile file =
        new PacedFile(
            context.getEnvironment(),
            context.getFileStore().createDataFile(attempt.getPath()),
            bytesPerSecond);
    long length = -1;
    int formatVersion =
        SsTableWriter.getFormatVersion(context.getEnvironment().getClusterVersion());
    try {
      SsTableWriter writer = new SsTableWriter(context.getSettings(), file, formatVersion);
      for (; entry != null; entry = entries.next()) {
        checkNotReleased();
        chargeIndex(writer.getIndexMemoryBytes());
        writer.add(entry);
        statistics.addEntry(entry);
        for (PutBatch batch = entries.nextPuts(); batch != null; batch = entries.nextPuts()) {
          checkNotReleased();
          chargeIndex(writer.getIndexMemoryBytes());
          writer.addPuts(batch);
          statistics.addPuts(batch);
        }
      }
      length = writer.finish(metadata);
    } finally {
      chargeIndex(0);
      if (length < 0) {
        file.abort();
      }
    }
    context
        .getEnvironment()
        .getMeterRegistry()
        .counter("froe.range.written.bytes", "purpose", purpose)
        .increment((double) length);
    long nowMicros = context.getClock().getMicros();
    return List.of(
        DataFile.newBuilder()
            .setId(attempt.getFileId())
            .setLength(length)
            .setLastSequence(lastSequence)
            .setStatistics(
                statistics
                    .createStatistics(lastSequence)
                    .setFormatVersion(formatVersion)
                    .setFirstFlushMicros(nowMicros)
                    .setLastFlushMicros(nowMicros)
                    .setRandomId(context.getEnvironment().nextRandomLong())
                    .setLastTokenSeconds(tokens.getLastCreatedSeconds()))
            .build());
  }
}
