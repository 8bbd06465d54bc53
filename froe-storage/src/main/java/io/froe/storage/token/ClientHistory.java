package io.froe.storage.token;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one client that a range has applied, from the client's watermark upwards.
 *
 * <p>The numbers form a sparse bitmap: {@code words[start..end)} holds pairs of a word index and a
 * 64-bit mask, sorted by word index. Requests arrive almost in order, so an insertion is usually an
 * append. Not thread-safe.
 */
final class ClientHistory {
  private static final int OBJECT_OVERHEAD_BYTES = 144;
  private static final int RESULT_OVERHEAD_BYTES = 112;
  private static final int INITIAL_CAPACITY = 2;

  private long[] words = new long[INITIAL_CAPACITY];
  private int start;
  private int end;
  private long watermark;
  private long lastCreatedSeconds;
  private @Nullable TreeMap<Long, ByteString> resultsByNumber;
  private long resultBytes;

  /** Whether the history has changed since it was last taken for a flush. */
  boolean isDirty;

  long getWatermark() {
    return watermark;
  }

  long getLastCreatedSeconds() {
    return lastCreatedSeconds;
  }

  long getMemoryBytes() {
    return OBJECT_OVERHEAD_BYTES + (long) Long.BYTES * words.length + resultBytes;
  }

  boolean containsRequest(long requestNumber) {
    int index = findWord(requestNumber >>> 6);
    return index < end
        && words[index] == requestNumber >>> 6
        && (words[index + 1] & (1L << requestNumber)) != 0;
  }

  ByteString getResult(long requestNumber) {
    return resultsByNumber == null
        ? ByteString.EMPTY
        : resultsByNumber.getOrDefault(requestNumber, ByteString.EMPTY);
  }

  void addRequest(long requestNumber, long newWatermark, long createdSeconds, ByteString result) {
    advanceTo(newWatermark, createdSeconds);
    addWord(requestNumber >>> 6, 1L << requestNumber);
    if (!result.isEmpty()) {
      addResult(requestNumber, result);
    }
  }

  void mergeFrom(ClientHistory other) {
    advanceTo(other.watermark, other.lastCreatedSeconds);
    for (int index = other.start; index < other.end; index += 2) {
      addWord(other.words[index], other.words[index + 1]);
    }
    if (other.resultsByNumber != null) {
      other.resultsByNumber.forEach(this::addResult);
    }
  }

  void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt64NoTag(watermark);
    output.writeUInt64NoTag(lastCreatedSeconds);
    output.writeUInt32NoTag((end - start) / 2);
    for (int index = start; index < end; index++) {
      output.writeUInt64NoTag(words[index]);
    }
    Map<Long, ByteString> results = resultsByNumber == null ? Map.of() : resultsByNumber;
    output.writeUInt32NoTag(results.size());
    for (Map.Entry<Long, ByteString> result : results.entrySet()) {
      output.writeUInt64NoTag(result.getKey());
      output.writeBytesNoTag(result.getValue());
    }
  }

  static ClientHistory readFrom(CodedInputStream input) throws IOException {
    ClientHistory history = new ClientHistory();
    history.advanceTo(input.readUInt64(), input.readUInt64());
    for (int wordCount = input.readUInt32(); wordCount > 0; wordCount--) {
      history.addWord(input.readUInt64(), input.readUInt64());
    }
    for (int resultCount = input.readUInt32(); resultCount > 0; resultCount--) {
      history.addResult(input.readUInt64(), input.readBytes());
    }
    return history;
  }

  private void advanceTo(long newWatermark, long createdSeconds) {
    lastCreatedSeconds = Math.max(lastCreatedSeconds, createdSeconds);
    if (newWatermark <= watermark) {
      return;
    }
    watermark = newWatermark;
    while (start < end && words[start] < watermark >>> 6) {
      start += 2;
    }
    if (start == end) {
      start = 0;
      end = 0;
    }
    if (resultsByNumber != null) {
      SortedMap<Long, ByteString> settledResults = resultsByNumber.headMap(watermark);
      for (ByteString result : settledResults.values()) {
        resultBytes -= RESULT_OVERHEAD_BYTES + result.size();
      }
      settledResults.clear();
    }
  }

  private void addResult(long requestNumber, ByteString result) {
    if (requestNumber < watermark) {
      return;
    }
    if (resultsByNumber == null) {
      resultsByNumber = new TreeMap<>();
    }
    if (resultsByNumber.putIfAbsent(requestNumber, result) == null) {
      resultBytes += RESULT_OVERHEAD_BYTES + result.size();
    }
  }

  private void addWord(long wordIndex, long mask) {
    if (wordIndex < watermark >>> 6) {
      return;
    }
    int index = findWord(wordIndex);
    if (index < end && words[index] == wordIndex) {
      words[index + 1] |= mask;
      return;
    }
    if (end == words.length) {
      int length = end - start;
      words = Arrays.copyOfRange(words, start, start + Math.max(INITIAL_CAPACITY, 2 * length + 8));
      index -= start;
      start = 0;
      end = length;
    }
    if (index < end) {
      System.arraycopy(words, index, words, index + 2, end - index);
    }
    words[index] = wordIndex;
    words[index + 1] = mask;
    end += 2;
  }

  /** Returns the array index of the first pair whose word index is at least {@code wordIndex}. */
  private int findWord(long wordIndex) {
    if (start == end || words[end - 2] < wordIndex) {
      return end;
    }
    int high = end / 2 - 1;
    int low = words[end - 2] == wordIndex ? high : start / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (words[2 * middle] < wordIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }
}
