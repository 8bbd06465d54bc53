package io.froe.storage.sstable;

import com.google.common.primitives.Ints;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.series.MalformedSeriesException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the verified blocks of one file, which it opens at the first read. A damaged block is read
 * again from each replica. Thread-safe; the lock guards only the file reference.
 */
final class BlockReader {
  static final int ANY_REPLICA = -1;

  private static final Logger logger = LoggerFactory.getLogger(BlockReader.class);
  private static final int MAX_STORED_LENGTH =
      BlockFormat.getMaxStoredLength(BlockFormat.MAX_CONTENT_LENGTH);

  private static final int MAX_COMBINED_PARTITION_LENGTH = 64 << 10;

  private static final int MAX_MATCH_SCORE = 16;
  private static final int MISMATCH_WEIGHT = 3;
  private static final int FILTER_SAMPLE_INTERVAL = 32;

  private final BlockCache cache;
  private final SsTable.FileOpener opener;
  private final String path;
  private final long fileLength;
  private volatile @Nullable ReadableFile file;
  private boolean isClosed;

  // A race on these only changes which filters are loaded.
  private int matchScore;
  private int skipCount;

  /** Turns a block's content into an object. */
  interface Parser<T> {
    T parse(byte[] content) throws CorruptBlockException;

    default T parseStreams(DataBlock block) throws CorruptBlockException, MalformedSeriesException {
      throw new CorruptBlockException("only a data block can be a series block");
    }

    /** A longer block is not decoded, and causes an {@link OversizedBlockException}. */
    default int getMaxContentLength() {
      return BlockFormat.MAX_CONTENT_LENGTH;
    }
  }

  BlockReader(BlockCache cache, SsTable.FileOpener opener, String path, long fileLength) {
    this.cache = cache;
    this.opener = opener;
    this.path = path;
    this.fileLength = fileLength;
  }

  long getFileLength() {
    return fileLength;
  }

  int getReadAheadBytes() {
    return cache.getReadAheadBytes();
  }

  @Nullable CachedBlock findCachedBlock(BlockHandle handle) {
    return cache.findBlock(path, handle.offset());
  }

  @Nullable EntryBlock findCachedEntries(BlockHandle handle) {
    return findCachedBlock(handle) instanceof EntryBlock block ? block : null;
  }

  boolean hasCachedEntries(BlockHandle handle) {
    return cache.containsBlock(path, handle.offset());
  }

  /** An undecoded block is cached at the complement of its offset. */
  @Nullable SeriesBlock findCachedSeries(BlockHandle handle) {
    return cache.findBlock(path, ~handle.offset()) instanceof SeriesBlock block ? block : null;
  }

  void cacheBlock(BlockHandle handle, CachedBlock block) {
    cache.putBlock(path, block instanceof SeriesBlock ? ~handle.offset() : handle.offset(), block);
  }

  /** Removes the partitions of {@code root} from the cache, with the blocks that they list. */
  void evictPartitions(EntryBlock root) {
    for (int i = 0; i < root.getEntryCount(); i++) {
      if (root.hasChildNodes()) {
        if (cache.removeBlock(path, root.getChildHandle(i).offset()) instanceof EntryBlock node) {
          evictPartitions(node);
        }
        continue;
      }
      cache.removeBlock(path, root.getFilterHandle(i).offset());
      if (cache.removeBlock(path, root.getChildHandle(i).offset())
          instanceof EntryBlock partition) {
        for (int j = 0; j < partition.getEntryCount(); j++) {
          cache.removeBlock(path, partition.getChildHandle(j).offset());
          cache.removeBlock(path, ~partition.getChildHandle(j).offset());
        }
      }
    }
  }

  /** Returns an index block, through the cache unless the mode is sequential. */
  EntryBlock getEntries(BlockHandle handle, ReadMode readMode) throws IOException {

    EntryBlock block = readMode == ReadMode.SEQUENTIAL ? null : findCachedEntries(handle);
    return block != null ? block : loadBlock(handle, readMode, BlockReader::parseNonEmptyEntries);
  }

  /**
   * Consults the filter of entry {@code index} of {@code root}. While most lookups that load one
   * find their row, as when row gaps have excluded the others, it loads only a sample of filters.
   */
  boolean mayPartitionContain(EntryBlock root, int index, long rowHash, ReadMode readMode)
      throws IOException {
    BlockHandle filterHandle = root.getFilterHandle(index);
    if (findCachedBlock(filterHandle) instanceof BloomFilter filter) {
      return filter.mayContain(rowHash);
    }
    if (matchScore > MAX_MATCH_SCORE / 2 && ++skipCount % FILTER_SAMPLE_INTERVAL != 0) {
      return true;
    }
    boolean isMatch =
        loadFilterAndMatch(filterHandle, root.getChildHandle(index), rowHash, readMode);
    matchScore =
        Ints.constrainToRange(matchScore + (isMatch ? 1 : -MISMATCH_WEIGHT), 0, MAX_MATCH_SCORE);
    return isMatch;
  }

  /**
   * The partition follows its filter in the file, so one read fetches both, and a match leaves the
   * partition in the cache.
   */
  private boolean loadFilterAndMatch(
      BlockHandle filterHandle, BlockHandle partitionHandle, long rowHash, ReadMode readMode)
      throws IOException {
    if (readMode == ReadMode.CACHED_ONLY
        || readMode == ReadMode.SEQUENTIAL
        || partitionHandle.offset() != filterHandle.getEnd()
        || partitionHandle.length() > MAX_COMBINED_PARTITION_LENGTH
        || hasCachedEntries(partitionHandle)) {
      return loadBlock(filterHandle, readMode, BloomFilter::new).mayContain(rowHash);
    }
    checkHandle(filterHandle);
    checkHandle(partitionHandle);
    byte[] stored = new byte[filterHandle.length() + partitionHandle.length()];
    readBytes(filterHandle.offset(), stored, stored.length);
    BloomFilter filter = decodeBlock(stored, 0, filterHandle, BloomFilter::new);
    cacheBlock(filterHandle, filter);
    boolean isMatch = filter.mayContain(rowHash);
    if (isMatch) {
      cache.offerBlock(
          path,
          partitionHandle.offset(),
          decodeBlock(
              stored, filterHandle.length(), partitionHandle, BlockReader::parseNonEmptyEntries));
    }
    return isMatch;
  }

  /** The segments of a compressed root index are cached at offsets past the end of the file. */
  @Nullable EntryBlock findRootSegment(int index) {
    return cache.findBlock(path, fileLength + index) instanceof EntryBlock block ? block : null;
  }

  void cacheRootSegment(int index, EntryBlock segment) {
    cache.offerBlock(path, fileLength + index, segment);
  }

  void evictRootSegment(int index) {
    cache.removeBlock(path, fileLength + index);
  }

  static EntryBlock parseNonEmptyEntries(byte[] content) throws CorruptBlockException {
    if (content.length == 0) {
      throw new CorruptBlockException("a data or index block has no entry");
    }
    return new EntryBlock(content);
  }

  /** Reads a block from the file, and caches it unless the mode is sequential. */
  <T extends CachedBlock> T loadBlock(BlockHandle handle, ReadMode readMode, Parser<T> parser)
      throws IOException {
    if (readMode == ReadMode.CACHED_ONLY) {
      throw new WouldBlockException();
    }
    T block = readBlock(handle, parser);
    if (readMode != ReadMode.SEQUENTIAL) {
      cacheBlock(handle, block);
    }
    return block;
  }

  /** Reads a block from the file. */
  <T> T readBlock(BlockHandle handle, Parser<T> parser) throws IOException {
    checkHandle(handle);
    if (handle.length() > BlockFormat.getMaxStoredLength(parser.getMaxContentLength())) {
      throw new OversizedBlockException(parser.getMaxContentLength());
    }
    byte[] stored = new byte[handle.length()];
    readBytes(handle.offset(), stored, stored.length);
    return decodeBlock(stored, 0, handle, parser);
  }

  void checkHandle(BlockHandle handle) throws IOException {
    if (handle.length() < BlockFormat.TRAILER_LENGTH
        || handle.length() > MAX_STORED_LENGTH
        || handle.offset() < 0
        || handle.offset() > fileLength - handle.length()) {
      throw new IOException(
          String.format(
              "corrupt sstable=%s: %s is not a valid extent of fileLength=%d; the read fails",
              path, handle, fileLength));
    }
  }

  void readBytes(long position, byte[] buffer, int length) throws IOException {
    getFile().readFully(position, buffer, 0, length);
  }

  /** Reads from one replica, or from {@link #ANY_REPLICA}. */
  void readBytes(int replicaIndex, long position, byte[] buffer, int length) throws IOException {
    if (replicaIndex == ANY_REPLICA) {
      readBytes(position, buffer, length);
    } else {
      getFile().readFullyFromReplica(replicaIndex, position, buffer, 0, length);
    }
  }

  String describeBlock(BlockHandle handle) {
    return String.format(
        "block in sstable=%s at offset=%d, length=%d", path, handle.offset(), handle.length());
  }

  /** Decodes the block at {@code stored[offset]}, and turns to the replicas if it is damaged. */
  <T> T decodeBlock(byte[] stored, int offset, BlockHandle handle, Parser<T> parser)
      throws IOException {
    try {
      return BlockFormat.decode(stored, offset, handle, parser);
    } catch (CorruptBlockException e) {
      return readFromReplicas(handle, parser, e);
    }
  }

  private <T> T readFromReplicas(BlockHandle handle, Parser<T> parser, CorruptBlockException damage)
      throws IOException {
    cache.getEnvironment().reachProbe("sstable.retry-damaged-block");
    String description = "corrupt " + describeBlock(handle) + ": " + damage.getMessage();
    IOException failure =
        new IOException(description + "; no reachable replica is intact, so the read fails");
    byte[] stored = new byte[handle.length()];
    for (int replicaIndex = 0; replicaIndex < FileStore.REPLICA_COUNT; replicaIndex++) {
      try {
        getFile().readFullyFromReplica(replicaIndex, handle.offset(), stored, 0, stored.length);
        T block = BlockFormat.decode(stored, 0, handle, parser);
        logger.warn("Found a {}; replicaIndex={} is intact", description, replicaIndex);
        return block;
      } catch (OversizedBlockException e) {
        throw e;
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  ReadableFile getFile() throws IOException {
    ReadableFile current = file;
    if (current != null) {
      return current;
    }
    ReadableFile opened = opener.openFile();
    long actualLength = opened.getLength();
    offerFile(opened);
    current = file;
    if (current != null) {
      return current;
    }
    throw new IOException(
        actualLength == fileLength
            ? "sstable=" + path + " is closed; the read fails"
            : String.format(
                "sstable=%s has actualLength=%d, but expectedLength=%d; the read fails",
                path, actualLength, fileLength));
  }

  boolean hasOpenFile() {
    return file != null;
  }

  /** Makes reads use {@code opened} if they need a file and its length is right, or closes it. */
  void offerFile(ReadableFile opened) throws IOException {
    synchronized (this) {
      if (file == null && !isClosed && opened.getLength() == fileLength) {
        file = opened;
        return;
      }
    }
    opened.close();
  }

  void close() {
    ReadableFile opened;
    synchronized (this) {
      isClosed = true;
      opened = file;
      file = null;
    }
    if (opened != null) {
      opened.close();
    }
  }
}
