package io.froe.storage.sstable;

import com.google.common.primitives.Longs;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the index of one file's partitions. A root that outgrows its limit is written out in
 * nodes, and a new root lists those, so neither this writer nor a reader holds the whole index. Not
 * thread-safe.
 */
final class RootIndexWriter {
  /** The limit of the root is this part of the file, within the two bounds below. */
  private static final int FILE_BYTES_PER_ROOT_BYTE = 256;

  private static final int MIN_ROOT_LIMIT_BYTES = 64 << 10;
  private static final int MAX_ROOT_LIMIT_BYTES = 4 << 20;

  // A node ends once it has both.
  private static final int NODE_BYTES = 16 << 10;
  private static final int NODE_ENTRY_COUNT = 8;

  private final BlockWriter output;
  private final Codec codec;
  private final boolean allowsNodes;

  /** The unwritten entries of each level. The first lists partitions, and the last is the root. */
  private final List<BlockBuilder> levels = new ArrayList<>(List.of(new BlockBuilder()));

  private long partitionsInNodesCount;

  RootIndexWriter(BlockWriter output, Codec codec, boolean allowsNodes) {
    this.output = output;
    this.codec = codec;
    this.allowsNodes = allowsNodes;
  }

  long getMemoryBytes() {
    return levels.stream().mapToLong(level -> level.getContent().length).sum();
  }

  void addPartition(Entry lastKey, byte[] indexValue) throws IOException {
    levels.get(0).addKey(lastKey, indexValue);
    writeLevels(/* isLast= */ false);
  }

  /** Writes the entries that remain below the root. */
  void finishNodes() throws IOException {
    writeLevels(/* isLast= */ true);
  }

  BlockHandle writeRoot() throws IOException {
    BlockBuilder root = levels.get(levels.size() - 1);
    return output.writeBlock(codec, root.getContent(), root.getLength());
  }

  private void writeLevels(boolean isLast) throws IOException {
    long rootLimitBytes =
        Longs.constrainToRange(
            output.getFileLength() / FILE_BYTES_PER_ROOT_BYTE,
            MIN_ROOT_LIMIT_BYTES,
            MAX_ROOT_LIMIT_BYTES);
    for (int height = 0; allowsNodes && height < levels.size(); height++) {
      BlockBuilder level = levels.get(height);
      boolean isRoot = height == levels.size() - 1;
      if (isRoot
          ? level.getLength() > rootLimitBytes && isFullNode(level)
          : isFullNode(level) || (isLast && level.getLength() > 0)) {
        if (isRoot) {
          levels.add(new BlockBuilder());
        }
        writeNodes(height);
      }
    }
  }

  /** Writes all entries of the level at {@code height}, and lists their nodes in the next. */
  private void writeNodes(int height) throws IOException {
    BlockBuilder level = levels.set(height, new BlockBuilder());
    BlockBuilder node = new BlockBuilder();
    Entry entry = new Entry();
    for (int offset = 0; offset < level.getLength(); ) {
      node.addEntry(entry.wrap(level.getContent(), offset));
      offset += entry.getLength();
      if (isFullNode(node) || offset == level.getLength()) {
        byte[] value = new byte[EntryBlock.NODE_VALUE_LENGTH];
        int handleOffset = value.length - BlockHandle.ENCODED_LENGTH;
        if (height == 0) {
          partitionsInNodesCount += node.getEntryCount();
          Bytes.putLong(value, 0, partitionsInNodesCount);
          Bytes.putLong(
              value,
              Long.BYTES,
              BlockHandle.decode(level.getContent(), offset - BlockHandle.ENCODED_LENGTH).getEnd());
        } else {
          System.arraycopy(level.getContent(), entry.getValueOffset(), value, 0, handleOffset);
        }
        output.writeBlock(codec, node.getContent(), node.getLength()).encode(value, handleOffset);
        levels.get(height + 1).addKey(entry, value);
        node.clear();
      }
    }
  }

  private static boolean isFullNode(BlockBuilder node) {
    return node.getLength() >= NODE_BYTES && node.getEntryCount() >= NODE_ENTRY_COUNT;
  }
}
