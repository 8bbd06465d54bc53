package io.froe.storage.logsplit;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.Entries;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.token.TokenTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decodes the blocks of one attempt on the worker, and emits one sorted block for each epoch.
 *
 * <pre>
 * header with version 2, varint epoch, varint highest server timestamp
 * varint interval count, and for each the first and the end counter
 * varint length, tokens
 * sorted entries
 * </pre>
 *
 * <p>The buffers are reused by later attempts. Not thread-safe.
 */
public final class PieceSorter implements LogPartitioner.BlockSink {
  private static final int MAX_VARINT_LENGTH = 10;

  private final BlockDecoder decoder = new BlockDecoder();
  private final Map<Long, Piece> piecesByEpoch = new TreeMap<>();
  private byte[] output = {};

  private static final class Piece {
    final RangeSet<Long> counters = TreeRangeSet.create();
    TokenTable tokens = new TokenTable();
    byte[] entries = {};
    int length;
    int entryCount;
    long maxServerTimestamp;
  }

  /** Forgets the blocks of the previous attempt. */
  public void startAttempt() {
    for (Piece piece : piecesByEpoch.values()) {
      piece.counters.clear();
      piece.tokens = new TokenTable();
      piece.length = 0;
      piece.entryCount = 0;
      piece.maxServerTimestamp = 0;
    }
  }

  @Override
  public void addBlock(long epoch, byte[] block, int length) throws IOException {
    Piece piece = piecesByEpoch.computeIfAbsent(epoch, unused -> new Piece());
    decoder.decodeBlock(block, 0, length);
    decoder.addNewCounters(piece.counters);
    EntryEncoder entries = decoder.getEntries();
    if (piece.entries.length < piece.length + entries.getLength()) {
      piece.entries = Arrays.copyOf(piece.entries, 2 * piece.length + entries.getLength());
    }
    System.arraycopy(entries.getBuffer(), 0, piece.entries, piece.length, entries.getLength());
    piece.length += entries.getLength();
    piece.entryCount += decoder.getEntryCount();
    piece.tokens.mergeFrom(decoder.getTokens());
    piece.maxServerTimestamp = Math.max(piece.maxServerTimestamp, decoder.getMaxServerTimestamp());
  }

  public void emitPieces(LogPartitioner.BlockSink sink) throws IOException {
    for (Map.Entry<Long, Piece> entry : piecesByEpoch.entrySet()) {
      if (!entry.getValue().counters.isEmpty()) {
        int length = encodePiece(entry.getKey(), entry.getValue());
        sink.addBlock(entry.getKey(), output, length);
      }
    }
  }

  private int encodePiece(long epoch, Piece piece) {
    ByteString tokens = piece.tokens.toByteString();
    int intervalCount = piece.counters.asRanges().size();
    int maxLength = MAX_VARINT_LENGTH * (5 + 2 * intervalCount) + tokens.size() + piece.length;
    output = output.length < maxLength ? new byte[maxLength + maxLength / 4] : output;
    int position = Bytes.putVarint(output, PieceBlock.HEADER_LENGTH, epoch);
    position = Bytes.putVarint(output, position, piece.maxServerTimestamp);
    position = Bytes.putVarint(output, position, intervalCount);
    for (Range<Long> interval : piece.counters.asRanges()) {
      position = Bytes.putVarint(output, position, interval.lowerEndpoint());
      position = Bytes.putVarint(output, position, interval.upperEndpoint());
    }
    position = Bytes.putVarint(output, position, tokens.size());
    tokens.copyTo(output, position);
    position += tokens.size();
    EntrySorter sorter = new EntrySorter(new byte[][] {piece.entries}, piece.entryCount);
    sorter.addEntries(0, 0, piece.length);
    for (long pointer : sorter.sortPointers()) {
      int length = Entries.getLength(piece.entries, EntrySorter.getOffset(pointer));
      System.arraycopy(piece.entries, EntrySorter.getOffset(pointer), output, position, length);
      position += length;
    }
    PieceBlock.writeHeader(output, position, PieceBlock.SORTED_VERSION);
    return position;
  }
}
