package io.froe.hdfs.client;

import static io.froe.runtime.Failures.joinFuture;

import com.google.common.primitives.Longs;
import io.froe.runtime.filestore.ReadableFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.hdfs.protocol.datatransfer.InvalidEncryptionKeyException;
import org.apache.hadoop.hdfs.security.token.block.BlockTokenIdentifier;
import org.apache.hadoop.hdfs.security.token.block.InvalidBlockTokenException;
import org.apache.hadoop.security.token.Token;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Positional reads that choose their own replicas.
 *
 * <p>A read is hedged over the replicas, with the suspected ones last. If all fail, it asks the
 * NameNode for current locations and tries once more. Thread-safe, and holds no connection between
 * reads.
 */
final class HdfsReadableFile implements ReadableFile {
  private static final Logger logger = LoggerFactory.getLogger(HdfsReadableFile.class);

  /** What all files of one store share. */
  record Context(
      DFSClient client,
      String dataPathPrefix,
      DataFileLocator locator,
      DataNodeProber prober,
      BlockFetcher fetcher,
      HedgedReader<DatanodeInfo> hedgedReader) {
    LocatedBlocks locateBlocks(String path) throws IOException {
      if (!path.startsWith(dataPathPrefix)) {
        return client.getLocatedBlocks(path, 0, Long.MAX_VALUE);
      }
      Optional<LocatedBlocks> blocks = joinFuture(locator.locateFiles(List.of(path)).get(0));
      return blocks.isPresent() ? blocks.get() : DataFileOpens.locateBlocks(client, path);
    }
  }

  private interface BlockRead {
    void readBlock(long position, ByteBuffer output) throws IOException;
  }

  private final Context context;
  private final String path;
  private final long length;
  private final @Nullable DatanodeInfo onlyNode;
  private volatile LocatedBlocks locations;

  private HdfsReadableFile(
      Context context,
      String path,
      LocatedBlocks locations,
      long length,
      @Nullable DatanodeInfo onlyNode) {
    this.context = context;
    this.path = path;
    this.locations = locations;
    this.length = length;
    this.onlyNode = onlyNode;
  }

  /** Opens all bytes of a closed file, or the visible bytes of an open one. */
  static HdfsReadableFile openFile(Context context, String path) throws IOException {
    LocatedBlocks locations = context.locateBlocks(path);
    LocatedBlock last = locations.getLastLocatedBlock();
    long length =
        last == null || locations.isLastBlockComplete()
            ? locations.getFileLength()
            : last.getStartOffset() + findVisibleLength(context, path, last);
    return new HdfsReadableFile(context, path, locations, length, /* onlyNode= */ null);
  }

  /** Opens the first {@code length} bytes, on {@code onlyNode} or, if that is null, on any node. */
  static HdfsReadableFile openPrefix(
      Context context,
      String path,
      LocatedBlocks locations,
      long length,
      @Nullable DatanodeInfo onlyNode)
      throws IOException {
    if (!locations.isUnderConstruction() && length > locations.getFileLength()) {
      throw new EOFException(
          String.format(
              "file=%s has length=%d, less than prefixLength=%d",
              path, locations.getFileLength(), length));
    }
    return new HdfsReadableFile(context, path, locations, length, onlyNode);
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int count) throws IOException {
    readBlocks(position, buffer, offset, count, this::readFromAnyReplica);
  }

  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int count) throws IOException {
    readBlocks(
        position,
        buffer,
        offset,
        count,
        (start, output) -> {
          LocatedBlock block = findBlock(start);
          DatanodeInfo[] nodes = block.getLocations().clone();
          if (replicaIndex >= nodes.length) {
            throw new IOException("file=" + path + " has only replicaCount=" + nodes.length);
          }
          Arrays.sort(nodes, Comparator.comparing(DatanodeInfo::getDatanodeUuid));
          try {
            fetchBytes(block, nodes[replicaIndex], start, output);
          } catch (IOException e) {
            if (!isCredentialFailure(block, e)) {
              throw e;
            }
            locations = context.locateBlocks(path);
            fetchBytes(findBlock(start), nodes[replicaIndex], start, output.clear());
          }
        });
  }

  @Override
  public long findLongestReplicaLength() throws IOException {
    LocatedBlock last = locations.getLastLocatedBlock();
    return last == null ? 0 : last.getStartOffset() + context.prober().findLongestLength(last);
  }

  @Override
  public void close() {}

  /** Each running replica shows at least the bytes of every sync that has returned. */
  private static long findVisibleLength(Context context, String path, LocatedBlock block)
      throws IOException {
    // The first sync in a block gives the NameNode a length, and returns only after that.
    if (block.getBlockSize() == 0) {
      return 0;
    }
    return context
        .prober()
        .findVisibleLength(block)
        .orElseThrow(
            () -> new IOException("file=" + path + " is open, and no replica reports a length"));
  }

  private void readBlocks(long position, byte[] buffer, int offset, int count, BlockRead read)
      throws IOException {
    Objects.checkFromIndexSize(offset, count, buffer.length);
    if (position < 0 || count > length - position) {
      throw new EOFException(
          String.format(
              "file=%s has length=%d, so count=%d bytes at position=%d cannot be read",
              path, length, count, position));
    }
    for (int doneCount = 0; doneCount < count; ) {
      long start = position + doneCount;
      int partLength =
          (int)
              Longs.min(
                  count - doneCount,
                  getBlockEnd(findBlock(start)) - start,
                  HedgedReader.MAX_READ_LENGTH);
      read.readBlock(start, ByteBuffer.wrap(buffer, offset + doneCount, partLength).slice());
      doneCount += partLength;
    }
  }

  private void readFromAnyReplica(long position, ByteBuffer output) throws IOException {
    List<IOException> failures = new CopyOnWriteArrayList<>();
    List<DatanodeInfo> corruptNodes = new CopyOnWriteArrayList<>();
    for (boolean isLastRound : new boolean[] {false, true}) {
      if (isLastRound) {
        locations = context.locateBlocks(path);
      }
      LocatedBlock block = findBlock(position);
      BiConsumer<DatanodeInfo, IOException> onFailure =
          (node, failure) -> {
            failures.add(failure);
            if (locations.isUnderConstruction()) {
              // Healthy replicas of an open file differ in length, and HDFS replaces none.
              return;
            }
            if (failure instanceof ChecksumException) {
              corruptNodes.add(node);
            } else if (isLastRound || !isCredentialFailure(block, failure)) {
              suspectNode(node, failure);
            }
          };
      if (context
          .hedgedReader()
          .readAnyReplica(
              orderReplicas(block, /* includesSuspects= */ isLastRound),
              output,
              (node, buffer) -> fetchBytes(block, node, position, buffer),
              onFailure)) {
        reportCorruptReplicas(block, List.copyOf(corruptNodes));
        return;
      }
    }
    IOException failure =
        new IOException(
            "no replica of file="
                + path
                + " is readable at position="
                + position
                + ": "
                + failures);
    failures.forEach(failure::addSuppressed);
    throw failure;
  }

  private void suspectNode(DatanodeInfo node, IOException failure) {
    if (!context.prober().isSuspect(node)) {
      logger.warn("Cannot read file={} from node={}: {}", path, node, failure.toString());
    }
    context.prober().suspectNode(node);
  }

  /** A file stays open for longer than its block tokens and the encryption key are valid. */
  private static boolean isCredentialFailure(LocatedBlock block, IOException failure) {
    if (failure instanceof InvalidBlockTokenException
        || failure instanceof InvalidEncryptionKeyException) {
      return true;
    }
    // A SASL handshake reports an expired token as a plain IOException.
    try {
      Token<BlockTokenIdentifier> token = block.getBlockToken();
      BlockTokenIdentifier identifier =
          token.getIdentifier().length == 0 ? null : token.decodeIdentifier();
      return identifier != null && identifier.getExpiryDate() < System.currentTimeMillis();
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns none if all are suspects and not included: the locations are then likely outdated. */
  private List<DatanodeInfo> orderReplicas(LocatedBlock block, boolean includesSuspects) {
    if (onlyNode != null) {
      return List.of(onlyNode);
    }
    List<DatanodeInfo> nodes = new ArrayList<>();
    List<DatanodeInfo> suspects = new ArrayList<>();
    for (DatanodeInfo node : block.getLocations()) {
      (context.prober().isSuspect(node) ? suspects : nodes).add(node);
    }
    context.prober().getAvoidedRacks().sortNodes(nodes, System.nanoTime());
    nodes.sort(Comparator.comparingInt(context.prober()::getDegradationLevel));
    if (includesSuspects || !nodes.isEmpty()) {
      nodes.addAll(suspects);
    }
    return nodes;
  }

  private void fetchBytes(LocatedBlock block, DatanodeInfo node, long position, ByteBuffer output)
      throws IOException {
    context
        .fetcher()
        .fetchBytes(
            path,
            block,
            !locations.isUnderConstruction(),
            /* verifiesChecksums= */ onlyNode == null,
            node,
            position,
            output);
  }

  /** Has HDFS replace replicas that failed a checksum where another replica passed it. */
  private void reportCorruptReplicas(LocatedBlock block, List<DatanodeInfo> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    logger.warn("file={} has corrupt replicas on nodes={}", path, nodes);
    try {
      LocatedBlock report = new LocatedBlock(block.getBlock(), nodes.toArray(DatanodeInfo[]::new));
      context.client().reportBadBlocks(new LocatedBlock[] {report});
    } catch (IOException e) {
      logger.warn("Cannot report the corrupt replicas of file={}", path, e);
    }
  }

  LocatedBlock findBlock(long position) throws IOException {
    LocatedBlocks blocks = locations;
    LocatedBlock last = blocks.getLastLocatedBlock();
    if (last != null && position >= last.getStartOffset()) {
      return last;
    }
    int index = blocks.findBlock(position);
    if (index < 0) {
      throw new IOException("file=" + path + " no longer has a block at position=" + position);
    }
    return blocks.get(index);
  }

  /** The NameNode's size of the last block is out of date while the file is open. */
  private long getBlockEnd(LocatedBlock block) {
    LocatedBlock last = locations.getLastLocatedBlock();
    return last == null || block.getStartOffset() >= last.getStartOffset()
        ? length
        : block.getStartOffset() + block.getBlockSize();
  }
}
