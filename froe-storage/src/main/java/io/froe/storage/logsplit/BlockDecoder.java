package io.froe.storage.logsplit;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.edit.EditPacker;
import io.froe.storage.edit.EditReader;
import io.froe.storage.edit.UnpackingSource;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Checks one piece block at a time and turns its records into entries, in buffers that stay in the
 * processor's cache. Not thread-safe.
 */
public final class BlockDecoder {

  private final EditReader reader = new EditReader();
  private final EntryEncoder entries;
  private final RangeSet<Long> counters = TreeRangeSet.create();
  private @Nullable EditPacker packer;
  private byte[] block = {};
  private int recordsStart;
  private int blockEnd;
  private long epoch;
  private int entryCount;
  private int maxEntryBytes;
  private long maxServerTimestamp;
  private TokenTable tokens = new TokenTable();

  public BlockDecoder() {
    this(0);
  }

  BlockDecoder(int entryCapacity) {
    entries = new EntryEncoder(entryCapacity);
  }

  /** Returns a decoder that packs at most one edit of each row, for an {@link UnpackingSource}. */
  public static BlockDecoder createPackingDecoder() {
    BlockDecoder decoder = new BlockDecoder();
    decoder.packer = new EditPacker();
    return decoder;
  }

  /** Returns an upper bound on the entries of a block. */
  public static long estimateEntryBytes(byte[] buffer, int offset, int length) throws IOException {
    BlockDecoder decoder = new BlockDecoder();
    decoder.openBlock(buffer, offset, length);
    long byteCount = 0;
    try {
      decoder.epoch = EditReader.getEpoch(buffer, Bytes.skipVarint(buffer, decoder.recordsStart));
      for (int position = decoder.recordsStart; position < decoder.blockEnd; ) {
        position = decoder.openRecord(position);
        for (EditReader edit = decoder.reader; edit.hasNextEntry(); edit.skipNextEntry()) {
          byteCount += edit.getMaxNextEntryLength();
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw decoder.createMalformedException(e);
    }
    return byteCount;
  }

  /**
   * Decodes all records of a block; a counter that occurs twice is decoded once. The bytes must not
   * change until the block has been added to its run.
   */
  public void decodeBlock(byte[] buffer, int offset, int length) throws IOException {
    tryDecodeBlock(buffer, offset, length, Integer.MAX_VALUE);
  }

  /** Returns false, with an incomplete result, once the entries exceed {@code limitBytes}. */
  @CanIgnoreReturnValue
  public boolean tryDecodeBlock(byte[] buffer, int offset, int length, int limitBytes)
      throws IOException {
    openBlock(buffer, offset, length);
    maxEntryBytes = limitBytes;
    decodeExcept(ImmutableRangeSet.of());
    return entries.getLength() <= limitBytes;
  }

  private IOException createMalformedException(RuntimeException cause) {
    return new IOException(
        "piece block of epoch=" + epoch + " has a malformed edit: " + cause, cause);
  }

  private void openBlock(byte[] buffer, int offset, int length) throws IOException {
    PieceBlock.verifyBlock(buffer, offset, length);
    block = buffer;
    recordsStart = offset + PieceBlock.HEADER_LENGTH;
    blockEnd = offset + length;
  }

  /** Drops the records in {@code known}, and adds the others to it. Returns whether any is new. */
  boolean retainNewRecords(RangeSet<Long> known) throws IOException {
    if (counters.asRanges().stream().anyMatch(known::intersects)) {
      decodeExcept(known);
    }
    known.addAll(counters);
    return !counters.isEmpty();
  }

  /** Decodes the current block again, without the records whose counters are in {@code skipped}. */
  void decodeExcept(RangeSet<Long> skipped) throws IOException {
    entries.clear();
    counters.clear();
    entryCount = 0;
    maxServerTimestamp = 0;
    tokens = new TokenTable();
    try {
      epoch = EditReader.getEpoch(block, Bytes.skipVarint(block, recordsStart));
      for (int position = recordsStart; position < blockEnd; ) {
        position = decodeInterval(position, skipped);
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw createMalformedException(e);
    }
  }

  /**
   * Decodes new records with consecutive counters, or skips one record. Returns the next offset.
   */
  private int decodeInterval(int start, RangeSet<Long> skipped) {
    int position = openRecord(start);
    long first = reader.getCounter();
    if (skipped.contains(first) || counters.contains(first)) {
      return position;
    }
    long limit = Math.min(findNextMember(skipped, first), findNextMember(counters, first));
    long next = first + 1;
    decodeRecord();
    while (position < blockEnd && next < limit) {
      int end = openRecord(position);
      if (reader.getCounter() != next) {
        break;
      }
      decodeRecord();
      position = end;
      next++;
    }
    counters.add(Range.closedOpen(first, next));
    return position;
  }

  private static long findNextMember(RangeSet<Long> set, long counter) {
    if (set.isEmpty()) {
      return Long.MAX_VALUE;
    }
    RangeSet<Long> later = set.subRangeSet(Range.atLeast(counter));
    return later.isEmpty() ? Long.MAX_VALUE : later.span().lowerEndpoint();
  }

  /** Points the reader at the record at {@code position}, and returns the record's end. */
  private int openRecord(int position) {
    long length = Bytes.getVarint(block, position);
    int start = Bytes.skipVarint(block, position);
    if (length < 0 || length > blockEnd - start) {
      throw new IllegalArgumentException("record of length=" + length + " ends after the block");
    }
    reader.reset(block, start, (int) length);
    if (reader.getEpoch() != epoch) {
      throw new IllegalArgumentException("record has epoch=" + reader.getEpoch());
    }
    return start + (int) length;
  }

  private void decodeRecord() {
    maxServerTimestamp = Math.max(maxServerTimestamp, reader.getServerTimestamp());
    reader.addTokenTo(tokens);
    if (packer != null && packer.tryPackEdit(reader, entries)) {
      entryCount++;
    }
    while (reader.hasNextEntry() && entries.getLength() <= maxEntryBytes) {
      reader.addNextEntry(entries);
      entryCount++;
    }
  }

  public long getEpoch() {
    return epoch;
  }

  RangeSet<Long> getCounters() {
    return counters;
  }

  EntryEncoder getEntries() {
    return entries;
  }

  int getEntryCount() {
    return entryCount;
  }

  long getMaxServerTimestamp() {
    return maxServerTimestamp;
  }

  TokenTable getTokens() {
    return tokens;
  }
}
