package io.froe.storage.range.maintenance;

import com.google.protobuf.ByteString;
import io.froe.storage.range.file.FileReference;
import io.froe.storage.range.file.FileReference.WeightedKey;
import io.froe.storage.range.file.KeyBounds;
import io.froe.storage.range.state.CommittedFiles;
import io.froe.storage.range.state.RangeCore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the row key that divides a range's bytes, or its recent requests, most evenly. */
public final class SplitKeyFinder {
  private SplitKeyFinder() {}

  /**
   * Reads the indexes of the files. Unflushed bytes are attributed to the recent requests' keys.
   */
  public static @Nullable ByteString findKeyBySize(
      RangeCore core, long unflushedBytes, KeyBounds part) throws IOException {
    return findMedianKey(core.getBounds().intersectWith(part), weighKeys(core, unflushedBytes));
  }

  /** Estimates the size of a part of the range as {@link #findKeyBySize} does. */
  public static long sumBytesWithin(RangeCore core, long unflushedBytes, KeyBounds part)
      throws IOException {
    return weighKeys(core, unflushedBytes).stream()
        .filter(sample -> part.containsKey(sample.key(), 0, sample.key().length))
        .mapToLong(WeightedKey::weight)
        .sum();
  }

  private static List<WeightedKey> weighKeys(RangeCore core, long unflushedBytes)
      throws IOException {
    List<WeightedKey> keys = new ArrayList<>();
    try (CommittedFiles committed = core.tryRetainFiles()) {
      if (committed == null) {
        return keys;
      }
      for (FileReference file : committed.files()) {
        keys.addAll(file.sampleKeys());
      }
    }
    List<byte[]> recentKeys = core.getKeySampler().getKeys();
    recentKeys.forEach(key -> keys.add(new WeightedKey(key, unflushedBytes / recentKeys.size())));
    return keys;
  }

  public static @Nullable ByteString findKeyByLoad(RangeCore core) {
    return findMedianKey(
        core.getBounds(),
        core.getKeySampler().getKeys().stream().map(key -> new WeightedKey(key, 1)).toList());
  }

  /** Returns the best key that leaves some weight on each side, or null if there is none. */
  private static @Nullable ByteString findMedianKey(KeyBounds bounds, List<WeightedKey> samples) {
    List<WeightedKey> keys =
        samples.stream()
            .filter(sample -> sample.weight() > 0 && sample.key().length > 0)
            .filter(sample -> bounds.containsKey(sample.key(), 0, sample.key().length))
            .sorted(Comparator.comparing(WeightedKey::key, Arrays::compareUnsigned))
            .toList();
    long totalWeight = keys.stream().mapToLong(WeightedKey::weight).sum();
    long lowerWeight = 0;
    long bestImbalance = Long.MAX_VALUE;
    byte[] bestKey = null;
    for (int index = 1; index < keys.size(); index++) {
      lowerWeight += keys.get(index - 1).weight();
      long imbalance = Math.abs(totalWeight - 2 * lowerWeight);
      byte[] key = keys.get(index).key();
      if (imbalance < bestImbalance && !Arrays.equals(key, keys.get(index - 1).key())) {
        bestImbalance = imbalance;
        bestKey = key;
      }
    }
    return bestKey == null ? null : ByteString.copyFrom(bestKey);
  }
}
