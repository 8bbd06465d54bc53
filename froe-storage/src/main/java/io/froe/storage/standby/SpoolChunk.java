package io.froe.storage.standby;

import io.froe.log.RecordConsumer;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Adjacent bundles in a spool file, which one thread reads at once. Immutable. */
public final class SpoolChunk {
  private static final int MAX_MERGED_CONTENT_LENGTH = 1 << 20;

  final SharedFile file;
  private final long offset;
  private final int length;
  private final int contentLength;

  /** The memory that one thread reuses for its reads. */
  public static final class Buffers {
    private byte[] bundles = {};
    private byte[] blocks = {};
  }

  SpoolChunk(SharedFile file, long offset, int length, int contentLength) {
    this.file = file;
    this.offset = offset;
    this.length = length;
    this.contentLength = contentLength;
  }

  /** Returns this chunk extended by the adjacent {@code next}, or null if that is too large. */
  @Nullable SpoolChunk tryMerge(SpoolChunk next) {
    return contentLength + next.contentLength > MAX_MERGED_CONTENT_LENGTH
        ? null
        : new SpoolChunk(file, offset, length + next.length, contentLength + next.contentLength);
  }

  /** Blocks. The consumer must check each piece block. */
  public void readBlocks(Buffers buffers, RecordConsumer consumer) throws IOException {
    if (buffers.bundles.length < length || buffers.blocks.length < contentLength) {
      buffers.bundles = new byte[Math.max(buffers.bundles.length, length + length / 8)];
      buffers.blocks = new byte[Math.max(buffers.blocks.length, contentLength + contentLength / 8)];
    }
    file.file.readFully(offset, buffers.bundles, 0, length);
    BlockBundle.readBlocks(buffers.bundles, length, buffers.blocks, consumer);
  }
}
