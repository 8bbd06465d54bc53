package io.froe.coordinator.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.froe.protocol.FileId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the references to each data file, from ranges and from servers that may still read it.
 *
 * <p>A server numbers its files densely and most files have one reference, so the first reference
 * is a bit, and only further references take an entry.
 */
final class FileReferences {
  static final long MAX_FILE_NUMBER = Integer.MAX_VALUE - 1;

  private final Map<Long, BitSet> numbersByIncarnation = new HashMap<>();
  private final Multiset<FileId> furtherReferences = HashMultiset.create();

  void addReference(FileId file) {
    BitSet numbers =
        numbersByIncarnation.computeIfAbsent(file.getIncarnation(), unused -> new BitSet());
    int number = Math.toIntExact(file.getNumber());
    if (numbers.get(number)) {
      furtherReferences.add(file);
    } else {
      numbers.set(number);
    }
  }

  /** Returns whether the removed reference was the last. */
  boolean removeReference(FileId file) {
    if (furtherReferences.remove(file)) {
      return false;
    }
    BitSet numbers = numbersByIncarnation.get(file.getIncarnation());
    int number = Math.toIntExact(file.getNumber());
    checkState(numbers != null && numbers.get(number), "file=%s has no reference", file);
    numbers.clear(number);
    if (numbers.isEmpty()) {
      numbersByIncarnation.remove(file.getIncarnation());
    }
    return true;
  }

  boolean isReferenced(long incarnation, long number) {
    BitSet numbers = numbersByIncarnation.get(incarnation);
    return numbers != null && number <= MAX_FILE_NUMBER && numbers.get((int) number);
  }

  boolean hasReferencedFile(long incarnation) {
    return numbersByIncarnation.containsKey(incarnation);
  }
}
