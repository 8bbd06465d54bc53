package io.froe.storage.sstable;

import com.google.common.primitives.ImmutableIntArray;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.ReadMode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The index of a file's partitions, in segments. A large one stays in memory compressed, in under a
 * third of its size, and the block cache holds the segments that are in use. If the root lists
 * index nodes, the segments are the lowest of those, and are read from the file. Immutable.
 */
final class RootIndex {
  private static final int SEGMENT_BYTES = 4 << 10;

  /** Keeps the uncompressed last keys of the segments a small part of the index. */
  private static final int MIN_SEGMENT_ENTRY_COUNT = 8;

  /** The entries of the partitions from {@code firstIndex} on. */
  record Segment(EntryBlock entries, int firstIndex) {
    boolean containsPartition(int partitionIndex) {
      return partitionIndex >= firstIndex && partitionIndex < firstIndex + entries.getEntryCount();
    }
  }

  private final BlockReader reader;
  private final int partitionCount;

  /** All entries, or with {@link #storedSegments} the last entry of each segment. */
  private final EntryBlock topLevel;

  private final List<byte[]> storedSegments;
  private final int[] firstIndexes;

  private RootIndex(
      BlockReader reader,
      int partitionCount,
      EntryBlock topLevel,
      List<byte[]> storedSegments,
      int[] firstIndexes) {
    this.reader = reader;
    this.partitionCount = partitionCount;
    this.topLevel = topLevel;
    this.storedSegments = storedSegments;
    this.firstIndexes = firstIndexes;
  }

  static RootIndex wrapEntries(BlockReader reader, EntryBlock entries) {
    int partitionCount =
        entries.hasChildNodes()
            ? entries.getPartitionEndIndex(entries.getEntryCount() - 1)
            : entries.getEntryCount();
    return new RootIndex(reader, partitionCount, entries, List.of(), new int[0]);
  }

  static RootIndex compressEntries(BlockReader reader, EntryBlock entries) {
    if (entries.hasChildNodes()) {
      return wrapEntries(reader, entries);
    }
    BlockBuilder topLevel = new BlockBuilder();
    BlockBuilder segment = new BlockBuilder();
    List<byte[]> storedSegments = new ArrayList<>();
    ImmutableIntArray.Builder firstIndexes = ImmutableIntArray.builder();
    ImmutableIntArray.Builder topLevelOffsets = ImmutableIntArray.builder();
    Entry entry = new Entry();
    for (int index = 0; index < entries.getEntryCount(); index++) {
      segment.addEntry(entries.wrapEntry(index, entry));
      if ((segment.getLength() >= SEGMENT_BYTES
              && segment.getEntryCount() >= MIN_SEGMENT_ENTRY_COUNT)
          || index + 1 == entries.getEntryCount()) {
        byte[] stored = new byte[BlockFormat.getMaxStoredLength(segment.getLength())];
        int storedLength =
            BlockFormat.encode(Codec.ZSTD, segment.getContent(), 0, segment.getLength(), 0, stored);
        storedSegments.add(Arrays.copyOf(stored, storedLength));
        firstIndexes.add(index + 1 - segment.getEntryCount());
        topLevelOffsets.add(topLevel.getLength());
        topLevel.addKey(entry, new byte[0]);
        segment.clear();
      }
    }
    return new RootIndex(
        reader,
        entries.getEntryCount(),
        new EntryBlock(
            Arrays.copyOf(topLevel.getContent(), topLevel.getLength()),
            topLevelOffsets.build().toArray()),
        List.copyOf(storedSegments),
        firstIndexes.build().toArray());
  }

  int getPartitionCount() {
    return partitionCount;
  }

  int getMemoryBytes() {
    // An array's header, its reference and its first index.
    int segmentOverheadBytes = 28;
    return topLevel.getMemoryBytes()
        + storedSegments.stream().mapToInt(stored -> stored.length + segmentOverheadBytes).sum();
  }

  /** Returns the segment with the first partition that ends at or above {@code target}, if any. */
  Segment findSegment(Entry target, ReadMode readMode) throws IOException {
    return findSegment(entries -> entries.findLowerBound(0, target), readMode);
  }

  /** Like {@link #findSegment(Entry, ReadMode)}, for the start of {@code row}. */
  Segment findSegment(byte[] row, ReadMode readMode) throws IOException {
    return findSegment(entries -> entries.findRowLowerBound(row), readMode);
  }

  /** An index past the end of a block, from {@code childSelector}, selects its last entry. */
  private Segment findSegment(ToIntFunction<EntryBlock> childSelector, ReadMode readMode)
      throws IOException {
    if (!storedSegments.isEmpty()) {
      return loadSegment(childSelector.applyAsInt(topLevel));
    }
    EntryBlock node = topLevel;
    int firstIndex = 0;
    while (node.hasChildNodes()) {
      int index = Math.min(childSelector.applyAsInt(node), node.getEntryCount() - 1);
      firstIndex = index == 0 ? firstIndex : node.getPartitionEndIndex(index - 1);
      node = reader.getEntries(node.getChildHandle(index), readMode);
    }
    return new Segment(node, firstIndex);
  }

  Segment getSegment(int partitionIndex, ReadMode readMode) throws IOException {
    if (storedSegments.isEmpty()) {
      return findSegment(node -> findNode(node, partitionIndex), readMode);
    }
    int position = Arrays.binarySearch(firstIndexes, partitionIndex);
    return loadSegment(position >= 0 ? position : -position - 2);
  }

  private static int findNode(EntryBlock parent, int partitionIndex) {
    int low = 0;
    int high = parent.getEntryCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (parent.getPartitionEndIndex(middle) <= partitionIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the blocks of the highest level that has {@code minEntryCount}, or the segments. */
  Stream<EntryBlock> streamLevel(int minEntryCount) throws IOException {
    if (!topLevel.hasChildNodes()) {
      return streamSegments();
    }
    List<EntryBlock> level = List.of(topLevel);
    while (level.get(0).hasChildNodes()
        && level.stream().mapToInt(EntryBlock::getEntryCount).sum() < minEntryCount) {
      List<EntryBlock> children = new ArrayList<>();
      for (EntryBlock node : level) {
        for (int i = 0; i < node.getEntryCount(); i++) {
          children.add(reader.getEntries(node.getChildHandle(i), ReadMode.BLOCKING));
        }
      }
      level = children;
    }
    return level.stream();
  }

  /** Decodes each block that is in memory in turn, and adds none to the cache. */
  private Stream<EntryBlock> streamSegments() {
    return storedSegments.isEmpty()
        ? Stream.of(topLevel)
        : IntStream.range(0, storedSegments.size()).mapToObj(this::decodeSegment);
  }

  /** Removes the segments from the cache, with the partitions and the blocks that those list. */
  void evictCachedBlocks() {
    streamSegments().forEach(reader::evictPartitions);
    IntStream.range(0, storedSegments.size()).forEach(reader::evictRootSegment);
  }

  /** An index past the end selects the last segment. */
  private Segment loadSegment(int requestedIndex) {
    int index = Math.min(requestedIndex, storedSegments.size() - 1);
    EntryBlock entries = reader.findRootSegment(index);
    if (entries == null) {
      entries = decodeSegment(index);
      reader.cacheRootSegment(index, entries);
    }
    return new Segment(entries, firstIndexes[index]);
  }

  private EntryBlock decodeSegment(int index) {
    byte[] stored = storedSegments.get(index);
    try {
      return BlockFormat.decode(stored, 0, new BlockHandle(0, stored.length), EntryBlock::new);
    } catch (CorruptBlockException | OversizedBlockException e) {
      throw new IllegalStateException(
          "segment=" + index + " of a root index is damaged in memory", e);
    }
  }
}
