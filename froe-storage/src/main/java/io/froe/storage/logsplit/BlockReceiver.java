package io.froe.storage.logsplit;

import com.google.common.collect.ImmutableRangeSet;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryReservation;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Joins the fragments of piece blocks and decodes them. It reserves memory for a block that is
 * large, or whose entries are, and frees it after that block. Blocks; not thread-safe.
 */
public final class BlockReceiver implements AutoCloseable {
  /** The entries of an ordinary block stay below this, although each repeats its row key. */
  private static final int MAX_UNRESERVED_BYTES = 1 << 20;

  /** May block. */
  public interface BlockConsumer {
    void acceptBlock(BlockDecoder block) throws IOException;

    /**
     * Replaces {@link #acceptBlock} for a block with a malformed edit. If it returns, later blocks
     * follow.
     */
    default void rejectBlock(MalformedEditException failure) throws IOException {
      throw failure;
    }
  }

  private final MemoryReservation reservation;
  private final BlockDecoder reusedDecoder;
  private final BlockConsumer consumer;
  private @Nullable ByteBuffer partialBlock;

  public BlockReceiver(MemoryBudget budget, BlockDecoder reusedDecoder, BlockConsumer consumer) {
    this(new MemoryReservation(budget), reusedDecoder, consumer);
  }

  /** What {@code reservation} holds before {@link #addBlock} stays reserved, beside the block. */
  public BlockReceiver(
      MemoryReservation reservation, BlockDecoder reusedDecoder, BlockConsumer consumer) {
    this.reservation = reservation;
    this.reusedDecoder = reusedDecoder;
    this.consumer = consumer;
  }

  /** Takes a whole block, or the next fragment of one. */
  public void addFragment(byte[] buffer, int offset, int length) throws IOException {
    ByteBuffer block = partialBlock;
    if (block == null) {
      int blockLength = PieceBlock.getBlockLength(buffer, offset, length);
      if (blockLength == length) {
        addBlock(buffer, offset, length);
        return;
      }
      if (blockLength > MAX_UNRESERVED_BYTES / 2) {
        reservation.growTo(3L * blockLength);
      }
      block = ByteBuffer.allocate(blockLength);
    }
    if (length > block.remaining()) {
      throw new IOException("a fragment exceeds its piece block of length=" + block.capacity());
    }
    partialBlock = block.put(buffer, offset, length).hasRemaining() ? block : null;
    if (partialBlock == null) {
      deliverBlock(block.array(), 0, block.capacity(), /* otherBytes= */ 0);
    }
  }

  /** Throws if the fragments have ended within a block. */
  public void checkComplete() throws IOException {
    if (partialBlock != null) {
      throw new IOException("a piece block lacks its last byteCount=" + partialBlock.remaining());
    }
  }

  @Override
  public void close() {
    partialBlock = null;
    reservation.close();
  }

  public void addBlock(byte[] buffer, int offset, int length) throws IOException {
    deliverBlock(buffer, offset, length, reservation.getReservedBytes());
  }

  private void deliverBlock(byte[] buffer, int offset, int length, long otherBytes)
      throws IOException {
    try {
      consumer.acceptBlock(decodeBlock(buffer, offset, length, otherBytes));
    } catch (MalformedEditException e) {
      consumer.rejectBlock(e);
    }
    reservation.shrinkTo(otherBytes);
  }

  private BlockDecoder decodeBlock(byte[] buffer, int offset, int length, long otherBytes)
      throws IOException {
    boolean isLarge = length > MAX_UNRESERVED_BYTES / 2;
    // The reused decoder would retain a large block.
    BlockDecoder decoder = isLarge ? new BlockDecoder() : reusedDecoder;
    decoder.openBlock(buffer, offset, length);
    if (isLarge || !decoder.tryDecodeExcept(ImmutableRangeSet.of(), MAX_UNRESERVED_BYTES)) {
      long entryBytes = decoder.estimateEntryBytes();
      // The consumer copies the entries.
      reservation.growTo(Math.max(otherBytes, length) + 2 * entryBytes);
      decoder = new BlockDecoder(Math.toIntExact(entryBytes));
      decoder.decodeBlock(buffer, offset, length);
    }
    return decoder;
  }
}
