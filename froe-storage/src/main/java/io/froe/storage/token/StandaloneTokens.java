package io.froe.storage.token;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * A set of tokens that no watermark will settle, each with its creation time.
 *
 * <p>The set holds every such write of the window, so it is a hash table of primitives with linear
 * probing: 27 to 54 bytes per token, against about 200 as objects. Not thread-safe.
 */
final class StandaloneTokens {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int SLOT_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int MIN_CAPACITY = 4;
  private static final int MEDIAN_SAMPLE_SIZE = 1024;

  /** The client id and the request number of each slot. */
  private long[] keys = {};

  /** The unsigned creation time of each slot plus 1; 0 marks an empty slot. */
  private int[] times = {};

  private BitSet dirtySlots = new BitSet(0);
  private int tokenCount;
  private long lastCreatedSeconds;

  boolean isEmpty() {
    return tokenCount == 0;
  }

  long getMemoryBytes() {
    return (long) SLOT_BYTES * times.length;
  }

  /** Returns an upper bound on the creation times. */
  long getLastCreatedSeconds() {
    return lastCreatedSeconds;
  }

  boolean containsToken(long clientId, long requestNumber) {
    return findCreatedSeconds(clientId, requestNumber) >= 0;
  }

  /** Returns -1 if the set lacks the token. */
  long findCreatedSeconds(long clientId, long requestNumber) {
    return tokenCount == 0 ? -1 : getCreatedSeconds(findSlot(clientId, requestNumber));
  }

  /** Changes each creation time that exceeds {@code maxSeconds}. */
  void replaceLaterTimes(long maxSeconds, long newSeconds) {
    if (lastCreatedSeconds > maxSeconds) {
      lastCreatedSeconds = 0;
      for (int slot = 0; slot < times.length; slot++) {
        if (getCreatedSeconds(slot) > maxSeconds) {
          times[slot] = (int) (newSeconds + 1);
        }
        lastCreatedSeconds = Math.max(lastCreatedSeconds, getCreatedSeconds(slot));
      }
    }
  }

  void addToken(long clientId, long requestNumber, long createdSeconds, boolean isDirty) {
    reserveSlots(1);
    int slot = findSlot(clientId, requestNumber);
    tokenCount += times[slot] == 0 ? 1 : 0;
    keys[2 * slot] = clientId;
    keys[2 * slot + 1] = requestNumber;
    times[slot] = (int) (Math.max(getCreatedSeconds(slot), createdSeconds) + 1);
    lastCreatedSeconds = Math.max(lastCreatedSeconds, createdSeconds);
    if (isDirty) {
      dirtySlots.set(slot);
    }
  }

  void mergeFrom(StandaloneTokens other) {
    // Tokens arrive in hash order, which would form one long probe sequence in a smaller table.
    reserveSlots(other.tokenCount);
    for (int slot = 0; slot < other.times.length; slot++) {
      if (other.times[slot] != 0) {
        other.copyToken(slot, this);
      }
    }
  }

  /** Copies the tokens that were added since the previous call to {@code changes}. */
  void moveChangesTo(StandaloneTokens changes) {
    changes.reserveSlots(dirtySlots.cardinality());
    dirtySlots.stream().forEach(slot -> copyToken(slot, changes));
    dirtySlots.clear();
  }

  /**
   * Removes the tokens created before {@code cutoffSeconds}.
   *
   * @return the time after the latest removed token, or 0 if there was none
   */
  long removeOlderTokens(long cutoffSeconds) {
    return removeOlderTokens(cutoffSeconds, clientId -> true, createdSeconds -> {});
  }

  /**
   * Removes only the older tokens whose client id {@code selector} accepts, and passes the creation
   * time of each to {@code listener}.
   */
  long removeOlderTokens(long cutoffSeconds, LongPredicate selector, LongConsumer listener) {
    long horizonSeconds = 0;
    for (int slot = 0; slot < times.length; slot++) {
      if (times[slot] != 0
          && getCreatedSeconds(slot) < cutoffSeconds
          && selector.test(keys[2 * slot])) {
        horizonSeconds = Math.max(horizonSeconds, getCreatedSeconds(slot) + 1);
        listener.accept(getCreatedSeconds(slot));
        times[slot] = 0;
        tokenCount--;
      }
    }
    if (horizonSeconds > 0) {
      rebuildTable(tokenCount);
    }
    return horizonSeconds;
  }

  /** Estimates the median creation time of the selected tokens; returns 0 if there is none. */
  long estimateMedianSeconds(LongPredicate selector) {
    // Slots are in hash order, so the first ones are a random sample.
    long[] sample =
        IntStream.range(0, times.length)
            .filter(slot -> times[slot] != 0 && selector.test(keys[2 * slot]))
            .limit(MEDIAN_SAMPLE_SIZE)
            .mapToLong(this::getCreatedSeconds)
            .sorted()
            .toArray();
    return sample.length == 0 ? 0 : sample[sample.length / 2];
  }

  void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(tokenCount);
    for (int slot = 0; slot < times.length; slot++) {
      if (times[slot] != 0) {
        output.writeFixed64NoTag(keys[2 * slot]);
        output.writeFixed64NoTag(keys[2 * slot + 1]);
        output.writeFixed32NoTag((int) getCreatedSeconds(slot));
      }
    }
  }

  /** Adds the tokens that {@link #writeTo} wrote, which take at most {@code maxBytes}. */
  void readFrom(CodedInputStream input, int maxBytes, boolean isDirty) throws IOException {
    int count = input.readUInt32();
    if (count < 0 || count > maxBytes / SLOT_BYTES) {
      throw new IOException("token table of length=" + maxBytes + " has tokenCount=" + count);
    }
    reserveSlots(count);
    for (int index = 0; index < count; index++) {
      addToken(
          input.readFixed64(),
          input.readFixed64(),
          Integer.toUnsignedLong(input.readFixed32()),
          isDirty);
    }
  }

  private long getCreatedSeconds(int slot) {
    return Integer.toUnsignedLong(times[slot]) - 1;
  }

  private void copyToken(int slot, StandaloneTokens target) {
    target.addToken(
        keys[2 * slot], keys[2 * slot + 1], getCreatedSeconds(slot), dirtySlots.get(slot));
  }

  /** Returns the slot of the token, or the empty slot where it belongs. */
  private int findSlot(long clientId, long requestNumber) {
    int mask = times.length - 1;
    int slot = (int) (((clientId ^ requestNumber) * GOLDEN_RATIO) >>> Integer.SIZE) & mask;
    while (times[slot] != 0
        && (keys[2 * slot] != clientId || keys[2 * slot + 1] != requestNumber)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void reserveSlots(int additionalCount) {
    if (4L * (tokenCount + additionalCount) > 3L * times.length) {
      rebuildTable(tokenCount + additionalCount);
    }
  }

  /** Moves the tokens to the smallest table that holds {@code count} at a load of 3/4. */
  private void rebuildTable(int count) {
    int capacity = count == 0 ? 0 : MIN_CAPACITY;
    while (4L * count > 3L * capacity) {
      capacity *= 2;
    }
    StandaloneTokens table = new StandaloneTokens();
    table.keys = new long[2 * capacity];
    table.times = new int[capacity];
    table.mergeFrom(this);
    keys = table.keys;
    times = table.times;
    dirtySlots = table.dirtySlots;
  }
}
