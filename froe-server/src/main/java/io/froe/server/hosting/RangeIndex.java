package io.froe.server.hosting;

import com.google.protobuf.ByteString;
import io.froe.storage.range.Range;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a key among the disjoint ranges of one table. Immutable. */
final class RangeIndex {
  private final Range[] ranges;
  private final byte[][] startKeys;
  private final byte[][] endKeys;

  RangeIndex(List<Range> unsortedRanges) {
    ranges =
        unsortedRanges.stream()
            .sorted(
                Comparator.comparing(
                    (Range range) -> range.getDescriptor().getStartKey(),
                    ByteString.unsignedLexicographicalComparator()))
            .toArray(Range[]::new);
    startKeys = new byte[ranges.length][];
    endKeys = new byte[ranges.length][];
    Arrays.setAll(startKeys, index -> ranges[index].getDescriptor().getStartKey().toByteArray());
    Arrays.setAll(endKeys, index -> ranges[index].getDescriptor().getEndKey().toByteArray());
  }

  @Nullable Range findRange(ByteString key) {
    byte[] bytes = key.toByteArray();
    int position = Arrays.binarySearch(startKeys, bytes, Arrays::compareUnsigned);
    int index = position >= 0 ? position : -position - 2;
    boolean isInside =
        index >= 0
            && (endKeys[index].length == 0 || Arrays.compareUnsigned(bytes, endKeys[index]) < 0);
    return isInside ? ranges[index] : null;
  }
}
