package io.froe.bench.recovery;

import static com.google.common.base.Preconditions.checkState;

import io.froe.bench.driver.TableDriver;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * The kinds of edits in the failing server's backlog. Every shape ends with the same checkable
 * rows, and an edit that is replayed out of order leaves a wrong one.
 */
public enum BacklogShape {
  /** Each edit writes a new row. */
  NEW_ROWS(1) {
    @Override
    CompletableFuture<BitSet> writeRows(TableDriver driver, byte[][] keys, byte[][] values) {
      return driver.writeRows(keys, values);
    }
  },

  /** Half of the edits write a row, a quarter overwrite one, and a quarter delete one. */
  MIXED(4) {
    @Override
    CompletableFuture<BitSet> writeRows(TableDriver driver, byte[][] keys, byte[][] values) {
      byte[][] allKeys = Arrays.copyOf(keys, 2 * keys.length);
      byte[][] firstValues = new byte[allKeys.length][];
      byte[][] secondValues = Arrays.copyOf(values, allKeys.length);
      for (int index = 0; index < keys.length; index++) {
        allKeys[keys.length + index] = invertByte(keys[index], Long.BYTES);
        firstValues[index] = invertByte(values[index], 0);
        firstValues[keys.length + index] = values[index];
        secondValues[keys.length + index] = new byte[0];
      }
      return driver
          .replaceRows(allKeys, firstValues)
          .thenAccept(BacklogShape::checkAcknowledged)
          .thenComposeAsync(done -> driver.replaceRows(allKeys, secondValues))
          .thenAccept(BacklogShape::checkAcknowledged)
          .thenApply(done -> new BitSet());
    }
  },

  /** Nearly all edits overwrite one cell. The rest give each range a row that a probe can read. */
  ONE_CELL(100) {
    @Override
    CompletableFuture<BitSet> writeRows(TableDriver driver, byte[][] keys, byte[][] values) {
      return driver.replaceRows(keys, values);
    }
  };

  /** The number of edits for each row that remains. */
  final int editsPerRow;

  BacklogShape(int editsPerRow) {
    this.editsPerRow = editsPerRow;
  }

  /** Leaves these rows in the table. Completes with the indexes of those that are uncertain. */
  abstract CompletableFuture<BitSet> writeRows(TableDriver driver, byte[][] keys, byte[][] values);

  private static byte[] invertByte(byte[] bytes, int index) {
    byte[] copy = bytes.clone();
    copy[index] = (byte) ~copy[index];
    return copy;
  }

  static void checkAcknowledged(BitSet failedIndexes) {
    checkState(
        failedIndexes.isEmpty(), "%s edits of the backlog failed", failedIndexes.cardinality());
  }
}
