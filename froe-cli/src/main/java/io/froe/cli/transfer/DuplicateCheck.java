package io.froe.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Refuses a cell that would overwrite another value of the same file. It holds only the cells whose
 * fingerprint an earlier pass counted more than once. Not thread-safe.
 */
final class DuplicateCheck {
  private final long[] sortedFingerprints;

  // The first cell with each fingerprint. Its line number is 0 until it has been read.
  private final long[] lineNumbers;
  private final long[] secondaryHashes;
  private final long[] valueHashes;

  private long duplicateCount;

  /** {@code counter} has the first 64 bits of each cell's {@link InputCell#hashCoordinates}. */
  DuplicateCheck(FingerprintCounter counter) throws IOException {
    LongStream.Builder repeated = LongStream.builder();
    counter.visitCounts(
        (fingerprint, count) -> {
          if (count > 1) {
            repeated.add(fingerprint);
            duplicateCount += count - 1;
          }
        });
    sortedFingerprints = repeated.build().sorted().toArray();
    lineNumbers = new long[sortedFingerprints.length];
    secondaryHashes = new long[sortedFingerprints.length];
    valueHashes = new long[sortedFingerprints.length];
  }

  /** Returns the number of cells with the row key, column and timestamp of an earlier one. */
  long getDuplicateCount() {
    return duplicateCount;
  }

  void checkCell(InputCell cell, long lineNumber) {
    HashCode hash = cell.hashCoordinates();
    int index = Arrays.binarySearch(sortedFingerprints, hash.asLong());
    if (index < 0) {
      return;
    }
    long secondaryHash = ByteBuffer.wrap(hash.asBytes()).getLong(Long.BYTES);
    if (lineNumbers[index] == 0) {
      lineNumbers[index] = lineNumber;
      secondaryHashes[index] = secondaryHash;
      valueHashes[index] = cell.hashValue();
      return;
    }
    checkArgument(
        secondaryHashes[index] != secondaryHash || valueHashes[index] == cell.hashValue(),
        "lines %s and %s give row '%s' different values in column '%s:%s' at one timestamp. To keep"
            + " all samples, pass --timestamp-column NAME, or --key-column once for each column of"
            + " a unique key. To keep only the last, pass --duplicates last",
        lineNumbers[index],
        lineNumber,
        cell.rowKey().toStringUtf8(),
        cell.family(),
        cell.qualifier().toStringUtf8());
  }
}
