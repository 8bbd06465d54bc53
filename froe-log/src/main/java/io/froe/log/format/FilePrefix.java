package io.froe.log.format;

/**
 * The size of a sequence of whole batches at the start of a log file.
 *
 * @param length stored bytes
 * @param recordBytes uncompressed bytes of the records in those batches
 */
public record FilePrefix(long length, long recordBytes) {
  public static final FilePrefix EMPTY = new FilePrefix(0, 0);

  public FilePrefix addBatch(BatchHeader batch) {
    return new FilePrefix(length + batch.getStoredLength(), recordBytes + batch.getRecordBytes());
  }
}
