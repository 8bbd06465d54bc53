package io.froe.log.format;

import io.froe.log.LogCodec;
import io.froe.log.LogSettings;
import io.froe.log.WriterTimeLimit;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.PipelinedFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.util.List;

/**
 * Appends batches to one new file, and tracks how much of it is synced.
 *
 * <p>One task uses it at a time. After a failure it must not be written again.
 */
public final class LogFile {
  private final String path;
  private final long number;
  private final WritableFile output;
  private FilePrefix written = FilePrefix.EMPTY;
  private volatile FilePrefix synced = FilePrefix.EMPTY;
  private volatile long acknowledgedLength;

  public LogFile(String path, long number, WritableFile output) {
    this.path = path;
    this.number = number;
    this.output = output;
  }

  public String getPath() {
    return path;
  }

  public long getNumber() {
    return number;
  }

  public WritableFile getOutput() {
    return output;
  }

  /**
   * Returns the length that a successor's link records. A sync that was abandoned does not count.
   */
  public long getAcknowledgedLength() {
    return acknowledgedLength;
  }

  /** Records a sync that counts. Another task may be writing meanwhile. */
  public void markAcknowledged(FilePrefix prefix) {
    synced = prefix;
    acknowledgedLength = prefix.length();
  }

  public boolean isPipelined() {
    return output instanceof PipelinedFile;
  }

  public FilePrefix getWrittenPrefix() {
    return written;
  }

  public void writeFileHeader(Settings settings) throws IOException {
    FileHeader header =
        new FileHeader(
            number,
            WriterTimeLimit.getInitialValidity(settings),
            settings.get(LogSettings.READ_LEASE));
    writeControlBatch(BatchHeader.Type.FILE_HEADER, header.encodePayload());
  }

  public void writeControlBatch(BatchHeader.Type type, byte[] payload) throws IOException {
    writeBatch(
        new BatchHeader(type, LogCodec.NONE, payload.length, payload.length, synced), payload);
  }

  /** Writes {@code batches}, or one empty batch if there is none, so that a sync does real I/O. */
  public void writeRecordBatches(List<RecordBatch> batches) throws IOException {
    if (batches.isEmpty()) {
      writeControlBatch(BatchHeader.Type.RECORDS, new byte[0]);
    }
    for (RecordBatch batch : batches) {
      RecordBatch.Payload payload = batch.getPayload();
      writeBatch(
          new BatchHeader(
              BatchHeader.Type.RECORDS,
              payload.codec(),
              payload.bytes().length,
              batch.getLength(),
              synced),
          payload.bytes());
    }
  }

  /** Writes a batch that was read from another file. */
  public void copyBatch(BatchHeader header, byte[] payload) throws IOException {
    writeBatch(header.withAcknowledged(synced), payload);
  }

  public void syncBatches() throws IOException {
    output.sync();
    synced = written;
  }

  /** Like {@link #syncBatches}, but leaves a new segment unpublished. */
  public void syncReplicas() throws IOException {
    if (output instanceof PipelinedFile segment) {
      segment.syncReplicas();
    } else {
      output.sync();
    }
    synced = written;
  }

  private void writeBatch(BatchHeader header, byte[] payload) throws IOException {
    byte[] stored = Chunks.encodeBatch(header, payload, written.length());
    output.write(stored, 0, stored.length);
    written = written.addBatch(header);
  }
}
