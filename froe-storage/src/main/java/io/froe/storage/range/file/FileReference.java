package io.froe.storage.range.file;

import io.froe.protocol.DataFile;
import io.froe.storage.cell.BoundedSource;
import io.froe.storage.cell.CellSource;
import io.froe.storage.sstable.SsTable;
import io.froe.storage.sstable.SsTable.RowSample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One range's reference to a data file. It keeps the file open while any view holds it.
 *
 * <p>A range writes its own files without key bounds, so only an inherited reference has them.
 * Thread-safe.
 */
public final class FileReference {
  /** A row key, and the file bytes between the previous sample and that row. */
  public record WeightedKey(byte[] key, long weight) {}

  private final OpenFiles openFiles;
  private final DataFile descriptor;
  private final SsTable table;
  private final KeyBounds bounds;
  private final CellSource source;
  private final AtomicInteger viewCount = new AtomicInteger();
  private volatile long estimatedBytes;

  /** Opens the file in the background. The reference must be added to a view. */
  public FileReference(OpenFiles openFiles, DataFile descriptor) {
    this.openFiles = openFiles;
    this.descriptor = descriptor;
    table = openFiles.retainFile(descriptor);
    openFiles.scheduleOpen(table);
    bounds = new KeyBounds(descriptor.getStartKey(), descriptor.getEndKey());
    source = BoundedSource.of(table, bounds.getStartKey(), bounds.getEndKey());
    estimatedBytes = hasBounds() ? descriptor.getLength() / 2 : descriptor.getLength();
  }

  public DataFile getDescriptor() {
    return descriptor;
  }

  public CellSource getSource() {
    return source;
  }

  public boolean hasBounds() {
    return !descriptor.getStartKey().isEmpty() || !descriptor.getEndKey().isEmpty();
  }

  /** Returns the size of the part within the bounds: a guess until {@link #sampleKeys} has run. */
  public long getEstimatedBytes() {
    return estimatedBytes;
  }

  public byte[] readMetadata() throws IOException {
    return table.readMetadata();
  }

  /** Reads the file's index, updates the size estimate, and returns samples within the bounds. */
  public List<WeightedKey> sampleKeys() throws IOException {
    List<WeightedKey> keys = new ArrayList<>();
    long previousOffset = 0;
    for (RowSample sample : table.sampleRowKeys()) {
      byte[] key = sample.row().toByteArray();
      if (bounds.containsKey(key, 0, key.length)) {
        keys.add(new WeightedKey(key, sample.offset() - previousOffset));
      }
      previousOffset = sample.offset();
    }
    if (hasBounds()) {
      estimatedBytes = keys.stream().mapToLong(WeightedKey::weight).sum();
    }
    return keys;
  }

  public void retain() {
    viewCount.incrementAndGet();
  }

  public void release() {
    if (viewCount.decrementAndGet() == 0) {
      openFiles.releaseFile(descriptor.getId());
    }
  }
}
