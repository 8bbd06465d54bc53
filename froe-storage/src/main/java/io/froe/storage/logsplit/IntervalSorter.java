package io.froe.storage.logsplit;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.storage.cell.CellSource;
import io.froe.storage.token.TokenTable;
import java.io.IOException;

/** Sorts one interval of an epoch's edits in memory. It removes no entry. Not thread-safe. */
public final class IntervalSorter {
  private final Segment segment;
  private final RangeSet<Long> counters = TreeRangeSet.create();
  private final TokenTable tokens = new TokenTable();
  private final long lastCounter;
  private long maxServerTimestamp;

  public IntervalSorter(SlabAllocator allocator, long firstCounter, long lastCounter) {
    segment = new Segment(allocator);
    this.lastCounter = lastCounter;
    counters.add(Range.closedOpen(0L, firstCounter));
  }

  /**
   * Adds the edits of the decoder's current block, except for repeated ones and those before the
   * interval. Returns false, and adds nothing, if their entries exceed {@code limitBytes}.
   */
  public boolean tryAddBlock(BlockDecoder decoder, int limitBytes) throws IOException {
    if (!decoder.tryDecodeExcept(counters, limitBytes)) {
      return false;
    }
    if (!decoder.getCounters().isEmpty()) {
      counters.addAll(decoder.getCounters());
      tokens.mergeFrom(decoder.getTokens());
      maxServerTimestamp = Math.max(maxServerTimestamp, decoder.getMaxServerTimestamp());
      segment.addEntries(decoder.getBatch());
    }
    return true;
  }

  /** Returns the entries in the storage order, or throws unless they are exactly the interval. */
  public CellSource sortEntries() throws IOException {
    if (!counters.equals(ImmutableRangeSet.of(Range.closedOpen(0L, lastCounter + 1)))) {
      throw new IOException(
          "the blocks have counters=" + counters + ", expected all through " + lastCounter);
    }
    return segment.sortEntries();
  }

  public int getEntryCount() {
    return segment.getEntryCount();
  }

  public TokenTable getTokens() {
    return tokens;
  }

  public long getMaxServerTimestamp() {
    return maxServerTimestamp;
  }
}
