package io.froe.storage.sstable;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.storage.cell.CellCursor;
import io.froe.storage.cell.CellSource;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.RangeEdits;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.RunCursor;
import io.froe.storage.cell.RunRequest;
import io.froe.storage.cell.Sequence;
import io.froe.storage.cell.WouldBlockException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reader of one SSTable. Thread-safe.
 *
 * <p>Creating it does no I/O. The first read loads the footer, the summary and the root index;
 * index partitions, filters and data go through the block cache.
 */
public final class SsTable implements CellSource, AutoCloseable {
  /** A root index above both limits, which very long keys can cause, is left to the block cache. */
  private static final int MAX_RETAINED_ROOT_BYTES = 256 << 10;

  private static final int FILE_BYTES_PER_RETAINED_BYTE = 32;

  /** About the memory of any open file. */
  private static final int MAX_UNCOUNTED_ROOT_BYTES = 2 << 10;

  private static final int MIN_SAMPLE_COUNT = 32;

  /** Longer row keys are not sampled from every block, which would copy a quarter of the file. */
  private static final int MAX_DENSE_SAMPLE_BYTES = 128;

  private final BlockReader reader;
  private final String path;

  /** Counts the retained root index and gaps. Null if the caller of {@link #loadIndexes} does. */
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

  /**
   * What stays in memory after the first read.
   *
   * @param lastRow the highest row key; empty if the file has only range edits, or nothing
   * @param rootIndex null if it is not retained; the summary then has no gaps either
   * @param rootBytes the size of the uncompressed root index
   * @param retentionBytes the memory that the root index and the gaps take, or would take
   */
  private record Overview(
      Footer footer,
      Summary summary,
      byte[] lastRow,
      @Nullable RootIndex rootIndex,
      int rootBytes,
      int retentionBytes) {}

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

  /** Opens those files of {@code tables} that the store can open together. Blocks. */
  public static void openFiles(DataFileStore fileStore, List<SsTable> tables) throws IOException {
    Map<String, BlockReader> readersByPath = new LinkedHashMap<>();
    tables.stream()
        .filter(table -> !table.reader.hasOpenFile())
        .forEach(table -> readersByPath.put(table.path, table.reader));
    for (Map.Entry<String, ReadableFile> opened :
        fileStore.openDataFiles(List.copyOf(readersByPath.keySet())).entrySet()) {
      requireNonNull(readersByPath.get(opened.getKey())).offerFile(opened.getValue());
    }
  }

  @Override
  public CellCursor openCursor(ReadMode readMode) {
    return new SsTableCursor(this, reader, readMode);
  }

  @Override
  public @Nullable RunCursor openRunCursor(RunRequest request) throws IOException {
    Sequence lastEdit = getOverview(request.readMode()).summary.lastEdit();
    return lastEdit == null || lastEdit.compareTo(request.readPoint()) > 0
        ? null
        : new SsTableRunCursor(this, reader, request);
  }

  @Override
  public boolean mayContainRow(byte[] row, ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    if (Arrays.compareUnsigned(row, loaded.summary.firstRow()) < 0
        || Arrays.compareUnsigned(row, loaded.lastRow) > 0
        || loaded.summary.gaps().findGap(row) != null) {
      return false;
    }
    RootIndex root = loaded.rootIndex;
    if (root == null) {
      EntryBlock cached = reader.findCachedEntries(loaded.footer.rootIndex());
      if (cached == null) {
        return true; // Only a cursor loads a large root index, because it counts that memory.
      }
      root = RootIndex.wrapEntries(reader, cached);
    }
    // A row is in the filter of the partition where it starts.
    RootIndex.Segment segment = root.findSegment(row, readMode);
    int index = segment.entries().findRowLowerBound(row);
    if (index == segment.entries().getEntryCount()) {
      return false;
    }
    long hash = Entries.hashRow(row, 0, row.length);
    List<BloomFilter> filters = retainedFilters;
    return filters.isEmpty()
        ? reader.mayPartitionContain(segment.entries(), index, hash, readMode)
        : filters.get(segment.firstIndex() + index).mayContain(hash);
  }

  @Override
  public boolean mayContainRows(byte[] startKey, byte[] endKey, ReadMode readMode)
      throws IOException {
    if (Arrays.compareUnsigned(startKey, getOverview(readMode).lastRow) > 0) {
      return false;
    }
    byte[] nextRow = endKey.length == 0 ? null : findNextRow(startKey, readMode);
    return nextRow == null || Arrays.compareUnsigned(nextRow, endKey) < 0;
  }

  @Override
  public RangeEdits getRangeEdits(ReadMode readMode) throws IOException {
    return getOverview(readMode).summary.rangeEdits();
  }

  public long getFileLength() {
    return reader.getFileLength();
  }

  /** Opens the file, so that its reads need no NameNode. Blocks. */
  public void openFile() throws IOException {
    reader.getFile();
  }

  /** Opens the file, and reads what stays in memory. Blocks. */
  public void loadOverview() throws IOException {
    getOverview(ReadMode.BLOCKING);
  }

  /** Like {@link #loadOverview}, but leaves memory for the files that are being read. */
  public void loadStandbyOverview() throws IOException {
    if (overview == null) {
      readOverview(/* isStandby= */ true);
    }
  }

  /**
   * Reads all index partitions into the block cache, and keeps the filters outside it: a read of
   * dozens of small tables would spend most of its time on cache lookups. Blocks.
   *
   * @return the size of the filters and of a large root index with its gaps
   */
  public long loadIndexes() throws IOException {
    RootIndex root = getRootIndex(ReadMode.BLOCKING);
    List<BloomFilter> filters = new ArrayList<>();
    while (filters.size() < root.getPartitionCount()) {
      EntryBlock entries = root.getSegment(filters.size(), ReadMode.BLOCKING).entries();
      for (int i = 0; i < entries.getEntryCount(); i++) {
        filters.add(reader.readBlock(entries.getFilterHandle(i), BloomFilter::new));
        reader.getEntries(entries.getChildHandle(i), ReadMode.BLOCKING);
      }
    }
    retainedFilters = filters;
    return filters.stream().mapToLong(BloomFilter::getMemoryBytes).sum()
        + Math.max(0, getOverview(ReadMode.BLOCKING).retentionBytes - MAX_UNCOUNTED_ROOT_BYTES);
  }

  /** Reads the bytes that were given to {@link SsTableWriter#finish}. Blocks. */
  public byte[] readMetadata() throws IOException {
    return reader.readBlock(getOverview(ReadMode.BLOCKING).footer.metadata(), content -> content);
  }

  /** Returns row keys at about even distances, in order; a large row repeats. Blocks. */
  public List<RowSample> sampleRowKeys() throws IOException {
    RootIndex root = getRootIndex(ReadMode.BLOCKING);
    List<RowSample> samples = new ArrayList<>();
    if (root.getPartitionCount() >= MIN_SAMPLE_COUNT) {
      root.streamLevel(MIN_SAMPLE_COUNT)
          .forEach(entries -> addSamples(entries, /* longKeyStride= */ 1, samples));
      return samples;
    }
    int longKeyStride = 1;
    for (int i = 0; i < root.getPartitionCount(); i++) {
      RootIndex.Segment segment = root.getSegment(i, ReadMode.BLOCKING);
      EntryBlock partition =
          reader.getEntries(
              segment.entries().getChildHandle(i - segment.firstIndex()), ReadMode.BLOCKING);
      int minBlockCount = (root.getPartitionCount() - 1) * partition.getEntryCount();
      longKeyStride = Math.max(longKeyStride, minBlockCount / MIN_SAMPLE_COUNT);
      addSamples(partition, longKeyStride, samples);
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
        samples.add(new RowSample(ByteString.copyFrom(row), index.getChildEndOffset(i)));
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
      loaded.rootIndex.evictCachedBlocks();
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

  RootIndex getRootIndex(ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    return loaded.rootIndex != null
        ? loaded.rootIndex
        : RootIndex.wrapEntries(reader, reader.getEntries(loaded.footer.rootIndex(), readMode));
  }

  /** Returns the first row above {@code row}, if that is known not to be in the file. */
  byte @Nullable [] findNextRow(byte[] row, ReadMode readMode) throws IOException {
    Summary summary = getOverview(readMode).summary;
    if (Arrays.compareUnsigned(row, summary.firstRow()) < 0) {
      return summary.firstRow();
    }
    RowGaps.Gap gap = summary.gaps().findGap(row);
    return gap == null ? null : gap.nextRow();
  }

  /** Like {@link #findNextRow}, for the last row below {@code row}; null is above all rows. */
  byte @Nullable [] findPreviousRow(byte @Nullable [] row, ReadMode readMode) throws IOException {
    Overview loaded = getOverview(readMode);
    if (row == null || Arrays.compareUnsigned(row, loaded.lastRow) > 0) {
      return loaded.lastRow;
    }
    RowGaps.Gap gap = loaded.summary.gaps().findGap(row);
    return gap == null ? null : gap.previousRow();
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

  private Overview getOverview(ReadMode readMode) throws IOException {
    Overview loaded = overview;
    if (readMode == ReadMode.CACHED_ONLY) {
      if (loaded == null) {
        throw new WouldBlockException();
      }
      return loaded;
    }
    return loaded == null || (loaded.rootIndex == null && canRetainNow(loaded.retentionBytes))
        ? readOverview(/* isStandby= */ false)
        : loaded;
  }

  @CanIgnoreReturnValue
  private Overview readOverview(boolean isStandby) throws IOException {
    long footerOffset = reader.getFileLength() - Footer.STORED_LENGTH;
    Footer footer =
        reader.readBlock(new BlockHandle(footerOffset, Footer.STORED_LENGTH), Footer::decode);
    Summary summary = reader.readBlock(footer.summary(), Summary::parseSummary);
    EntryBlock entries = reader.readBlock(footer.rootIndex(), EntryBlock::new);
    int count = entries.getEntryCount();
    byte[] lastRow =
        count == 0 ? summary.firstRow() : entries.wrapEntry(count - 1, new Entry()).copyRow();
    RootIndex root =
        rootCounter == null || entries.getMemoryBytes() <= MAX_UNCOUNTED_ROOT_BYTES
            ? RootIndex.wrapEntries(reader, entries)
            : RootIndex.compressEntries(reader, entries);
    int retentionBytes = root.getMemoryBytes() + summary.gaps().getMemoryBytes();
    synchronized (this) {
      Overview loaded = overview;
      if (loaded == null || loaded.rootIndex == null) {
        boolean isRetained = tryRetainBytes(retentionBytes, isStandby);
        loaded =
            new Overview(
                footer,
                isRetained ? summary : summary.withoutGaps(),
                lastRow,
                isRetained ? root : null,
                entries.getMemoryBytes(),
                retentionBytes);
        overview = loaded;
      }
      return loaded;
    }
  }

  private boolean tryRetainBytes(int byteCount, boolean isStandby) {
    if (rootCounter == null || byteCount <= MAX_UNCOUNTED_ROOT_BYTES) {
      return isWithinLimit(byteCount);
    }
    if (isWithinLimit(byteCount) && !isClosed && rootCounter.tryRetainBytes(byteCount, isStandby)) {
      countedRootBytes = byteCount;
    }
    return countedRootBytes > 0;
  }

  private synchronized boolean canRetainNow(int byteCount) {
    return rootCounter != null
        && !isClosed
        && isWithinLimit(byteCount)
        && rootCounter.canRetainBytes(byteCount);
  }

  private boolean isWithinLimit(int byteCount) {
    return byteCount
        <= Math.max(MAX_RETAINED_ROOT_BYTES, reader.getFileLength() / FILE_BYTES_PER_RETAINED_BYTE);
  }
}
