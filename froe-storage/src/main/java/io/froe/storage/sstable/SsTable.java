package io.froe.storage.sstable;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.RangeEdit;
import io.froe.storage.cell.RangeEdits;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.cell.Sequence;
import io.froe.storage.cell.WouldBlockException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reader of one SSTable. Thread-safe.
 *
 * <p>Creating it does no I/O. The first read loads the footer, the summary and the root index;
 * index partitions, filters and data go through the block cache.
 */
public final class SsTable implements CellSource, AutoCloseable {
  /** A larger root index, which very long keys can cause, is left to the block cache. */
  private static final int MAX_RETAINED_ROOT_BYTES = 256 << 10;

  /** About the memory of any open file. */
  private static final int MAX_UNCOUNTED_ROOT_BYTES = 2 << 10;

  private static final int MIN_SAMPLE_COUNT = 32;

  /** Longer row keys are not sampled from every block, which would copy a quarter of the file. */
  private static final int MAX_DENSE_SAMPLE_BYTES = 128;

  private final BlockReader reader;
  private final String path;

  /** Counts the retained root index. Null if the caller of {@link #loadIndexes} does. */
  private final @Nullable BlockCache rootCounter;

  // Guarded by this.
  private int countedRootBytes;
  private boolean isClosed;

  private volatile @Nullable Overview overview;
  private volatile List<BloomFilter> retainedFilters = List.of();

  /** Opens the table's file at the first read. May block. */
  @FunctionalInterface
  public interface FileOpener {
    ReadableFile openFile() throws IOException;
  }

  /** A row key, and about how many bytes of the file precede it. */
  public record RowSample(ByteString row, long offset) {}

  /** What stays in memory after the first read. */
  private static final class Overview {
    final Footer footer;
    final RangeEdits rangeEdits;
    final @Nullable EntryBlock rootIndex;
    final int rootBytes;

    /** The lowest and highest row keys; both empty if the file has only range edits, or nothing. */
    final byte[] firstRow;

    final byte[] lastRow;

    /** No entry is after this. Null before version 3, and in a file without rows. */
    final @Nullable Sequence lastEdit;

    Overview(Footer footer, EntryBlock summary, EntryBlock root, boolean retainsRoot) {
      ImmutableList.Builder<RangeEdit> edits = ImmutableList.builder();
      byte[] lowestRow = {};
      Sequence foundEdit = null;
      Entry entry = new Entry();
      for (int i = 0; i < summary.getEntryCount(); i++) {
        if (summary.wrapEntry(i, entry).isRangeEdit()) {
          edits.add(new RangeEdit(entry));
        } else {
          lowestRow = entry.copyRow();
          int valueOffset = entry.getValueOffset();
          if (entry.getOffset() + entry.getLength() - valueOffset == 2 * Long.BYTES) {
            foundEdit =
                Sequence.afterEdit(
                    Bytes.getLong(entry.getBuffer(), valueOffset),
                    Bytes.getLong(entry.getBuffer(), valueOffset + Long.BYTES));
          }
        }
      }
      this.footer = footer;
      lastEdit = foundEdit;
      rangeEdits = RangeEdits.copyOf(edits.build());
      rootBytes = root.getMemoryBytes();
      rootIndex = retainsRoot ? root : null;
      firstRow = lowestRow;
      int partitionCount = root.getEntryCount();
      lastRow =
          partitionCount == 0 ? lowestRow : root.wrapEntry(partitionCount - 1, entry).copyRow();
    }
  }

  /** Creates a reader of the file at {@code path}, which the catalog says has {@code length}. */
  public SsTable(BlockCache blockCache, DataFileStore fileStore, String path, long length) {
    reader = new BlockReader(blockCache, () -> fileStore.openSelfCheckedFile(path), path, length);
    this.path = path;
    rootCounter = blockCache;
  }

  /** Creates a reader of any file. No other file may ever have the same {@code path}. */
  public SsTable(BlockCache blockCache, FileOpener opener, String path, long length) {
    reader = new BlockReader(blockCache, opener, path, length);
    this.path = path;
    rootCounter = null;
  }

  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return new SsTableCursor(this, reader, readMode);
  }

  @Override
  public @Nullable RunCursor openRunCursor(RunRequest request) throws IOException {
    Sequence lastEdit = getOverview(request.readMode()).lastEdit;
    return lastEdit == null || lastEdit.compareTo(request.readPoint()) > 0
        ? null
        : new SsTableRunCursor(this, reader, request);
  }

  @Override
  public boolean mayContainRow(byte[] row, ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    if (Arrays.compareUnsigned(row, loaded.firstRow) < 0
        || Arrays.compareUnsigned(row, loaded.lastRow) > 0) {
      return false;
    }
    EntryBlock root =
        loaded.rootIndex != null
            ? loaded.rootIndex
            : reader.findCachedEntries(loaded.footer.rootIndex());
    if (root == null) {
      return true; // Only a cursor loads a large root index, because it counts that memory.
    }
    // A row is in the filter of the partition where it starts.
    int index = root.findRowLowerBound(row);
    return index < root.getEntryCount()
        && getFilter(root, index, readMode).mayContain(Entries.hashRow(row, 0, row.length));
  }

  @Override
  public boolean mayContainRows(byte[] startKey, byte[] endKey, ReadMode readMode)
      throws IOException {
    Overview loaded = getOverview(readMode);
    return Arrays.compareUnsigned(startKey, loaded.lastRow) <= 0
        && (endKey.length == 0 || Arrays.compareUnsigned(loaded.firstRow, endKey) < 0);
  }

  @Override
  public RangeEdits getRangeEdits(ReadMode readMode) throws IOException {
    return getOverview(readMode).rangeEdits;
  }

  /** Opens the file, so that its reads need no NameNode. Blocks. */
  public void openFile() throws IOException {
    reader.getFile();
  }

  /** Opens the file, and reads what stays in memory. Blocks. */
  public void loadOverview() throws IOException {
    getOverview(ReadMode.BLOCKING);
  }

  /**
   * Reads all index partitions into the block cache, and keeps the filters outside it: a read of
   * dozens of small tables would spend most of its time on cache lookups. Blocks.
   *
   * @return the size of the filters and of a large root index
   */
  public long loadIndexes() throws IOException {
    EntryBlock root = getRootIndex(ReadMode.BLOCKING);
    List<BloomFilter> filters = new ArrayList<>();
    long filterBytes = 0;
    for (int i = 0; i < root.getEntryCount(); i++) {
      filters.add(reader.readBlock(root.getFilterHandle(i), BloomFilter::new));
      filterBytes += filters.get(i).getMemoryBytes();
      reader.getEntries(root.getChildHandle(i), ReadMode.BLOCKING);
    }
    retainedFilters = filters;
    return filterBytes + Math.max(0, root.getMemoryBytes() - MAX_UNCOUNTED_ROOT_BYTES);
  }

  /** Reads the bytes that were given to {@link SsTableWriter#finish}. Blocks. */
  public byte[] readMetadata() throws IOException {
    return reader.readBlock(getOverview(ReadMode.BLOCKING).footer.metadata(), content -> content);
  }

  /** Returns row keys at about even distances, in order; a large row repeats. Blocks. */
  public List<RowSample> sampleRowKeys() throws IOException {
    EntryBlock root = getRootIndex(ReadMode.BLOCKING);
    List<RowSample> samples = new ArrayList<>();
    if (root.getEntryCount() >= MIN_SAMPLE_COUNT) {
      addSamples(root, /* longKeyStride= */ 1, samples);
    } else {
      int longKeyStride = 1;
      for (int i = 0; i < root.getEntryCount(); i++) {
        EntryBlock partition = reader.getEntries(root.getChildHandle(i), ReadMode.BLOCKING);
        int minBlockCount = (root.getEntryCount() - 1) * partition.getEntryCount();
        longKeyStride = Math.max(longKeyStride, minBlockCount / MIN_SAMPLE_COUNT);
        addSamples(partition, longKeyStride, samples);
      }
    }
    return samples;
  }

  private static void addSamples(EntryBlock index, int longKeyStride, List<RowSample> samples) {
    Entry entry = new Entry();
    for (int i = 0; i < index.getEntryCount(); i++) {
      byte[] row = index.wrapEntry(i, entry).copyRow();
      if (!entry.isRangeEdit()
          && (row.length <= MAX_DENSE_SAMPLE_BYTES
              || (index.getEntryCount() - 1 - i) % longKeyStride == 0)) {
        samples.add(new RowSample(ByteString.copyFrom(row), index.getChildHandle(i).getEnd()));
      }
    }
  }

  /**
   * Removes this file's blocks from the cache, as far as the cached index finds them. The cache
   * admits by frequency, so the once busy blocks of a replaced file would keep out its successor's.
   */
  public void evictCachedBlocks() {
    Overview loaded = overview;
    if (loaded != null && loaded.rootIndex != null) {
      reader.evictPartitions(loaded.rootIndex);
    }
  }

  /** Releases the file. Later reads that miss the cache fail. */
  @Override
  public void close() {
    reader.close();
    synchronized (this) {
      isClosed = true;
      if (countedRootBytes > 0) {
        Objects.requireNonNull(rootCounter).releaseRetainedBytes(countedRootBytes);
        countedRootBytes = 0;
      }
    }
  }

  EntryBlock getRootIndex(ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    return loaded.rootIndex != null
        ? loaded.rootIndex
        : reader.getEntries(loaded.footer.rootIndex(), readMode);
  }

  /** Returns the size of the root index, or 0 if all cursors share it. */
  int getUnretainedRootBytes(ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    return loaded.rootIndex == null ? loaded.rootBytes : 0;
  }

  IOException createIndexException(Entry target) {
    return new IOException(
        "corrupt sstable=" + path + ": its index and its blocks disagree at key=" + target);
  }

  private BloomFilter getFilter(EntryBlock root, int index, ReadMode readMode) throws IOException {
    List<BloomFilter> filters = retainedFilters;
    return filters.isEmpty()
        ? reader.getFilter(root.getFilterHandle(index), readMode)
        : filters.get(index);
  }

  private Overview getOverview(ReadMode readMode) throws IOException {
    Overview loaded = overview;
    if (loaded == null) {
      if (readMode == ReadMode.CACHED_ONLY) {
        throw new WouldBlockException();
      }
      long footerOffset = reader.getFileLength() - Footer.STORED_LENGTH;
      Footer footer =
          reader.readBlock(new BlockHandle(footerOffset, Footer.STORED_LENGTH), Footer::decode);
      loaded =
          publishOverview(
              footer,
              reader.readBlock(footer.summary(), EntryBlock::new),
              reader.readBlock(footer.rootIndex(), EntryBlock::new));
    }
    return loaded;
  }

  /** Returns the overview of the first among concurrent reads. */
  private synchronized Overview publishOverview(
      Footer footer, EntryBlock summary, EntryBlock root) {
    Overview loaded = overview;
    if (loaded == null) {
      loaded = new Overview(footer, summary, root, tryRetainRoot(root.getMemoryBytes()));
      overview = loaded;
    }
    return loaded;
  }

  private boolean tryRetainRoot(int rootBytes) {
    if (rootCounter == null || rootBytes <= MAX_UNCOUNTED_ROOT_BYTES) {
      return rootBytes <= MAX_RETAINED_ROOT_BYTES;
    }
    if (rootBytes <= MAX_RETAINED_ROOT_BYTES
        && !isClosed
        && rootCounter.tryRetainBytes(rootBytes)) {
      countedRootBytes = rootBytes;
    }
    return countedRootBytes > 0;
  }
}
