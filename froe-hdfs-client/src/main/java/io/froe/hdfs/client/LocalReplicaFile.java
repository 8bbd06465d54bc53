package io.froe.hdfs.client;

import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a closed file straight from the block files of a DataNode on this machine, and through the
 * DataNodes wherever that is not possible. A local read skips HDFS's checksums.
 *
 * <p>A read never waits for a block file to be found. The first sign of damage or failure ends
 * local reads of this file, so that later reads verify, avoid and report the bad replica.
 * Thread-safe.
 */
final class LocalReplicaFile implements ReadableFile {
  private static final Logger logger = LoggerFactory.getLogger(LocalReplicaFile.class);

  private final HdfsReadableFile file;
  private final LocalReplicas replicas;
  private final Map<Long, CompletableFuture<@Nullable FileChannel>> channelsByBlockId =
      new ConcurrentHashMap<>();
  private volatile boolean isLocalReadingEnded;

  LocalReplicaFile(HdfsReadableFile file, LocalReplicas replicas) {
    this.file = file;
    this.replicas = replicas;
  }

  @Override
  public long getLength() {
    return file.getLength();
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    if (!tryLocalRead(position, ByteBuffer.wrap(buffer, offset, length).slice())) {
      file.readFully(position, buffer, offset, length);
    }
  }

  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    endLocalReading();
    file.readFullyFromReplica(replicaIndex, position, buffer, offset, length);
  }

  @Override
  public long findLongestReplicaLength() throws IOException {
    return file.findLongestReplicaLength();
  }

  @Override
  public void close() {
    endLocalReading();
    file.close();
  }

  private boolean tryLocalRead(long position, ByteBuffer output) throws IOException {
    if (isLocalReadingEnded || position < 0 || position >= getLength()) {
      return false;
    }
    LocatedBlock block = file.findBlock(position);
    long blockPosition = position - block.getStartOffset();
    int length = output.remaining();
    FileChannel channel =
        blockPosition + length <= block.getBlockSize() ? findChannel(block) : null;
    try {
      return channel != null && replicas.tryRead(channel::read, blockPosition, output);
    } catch (IOException e) {
      if (!isLocalReadingEnded) {
        logger.warn(
            "Cannot read the local replica of block={}; using DataNodes", block.getBlock(), e);
      }
      endLocalReading();
      return false;
    }
  }

  private @Nullable FileChannel findChannel(LocatedBlock block) {
    long blockId = block.getBlock().getBlockId();
    CompletableFuture<@Nullable FileChannel> channel = channelsByBlockId.get(blockId);
    if (channel == null) {
      channel = channelsByBlockId.computeIfAbsent(blockId, unused -> replicas.openBlockFile(block));
      if (isLocalReadingEnded) {
        // The channel may have been added after the others were closed.
        endLocalReading();
      }
    }
    return channel.getNow(null);
  }

  private void endLocalReading() {
    isLocalReadingEnded = true;
    channelsByBlockId.values().forEach(channel -> channel.thenAccept(replicas::closeBlockFile));
  }
}
