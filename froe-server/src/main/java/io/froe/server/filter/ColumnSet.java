package io.froe.server.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Comparators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadHints;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Intervals of qualifiers in each family. A string has one character for each byte. Immutable. */
final class ColumnSet {
  static final Range<String> ALL_QUALIFIERS = Range.atLeast("");

  private final Map<Integer, RangeSet<String>> qualifiersByFamily = new TreeMap<>();

  private ColumnSet() {}

  ColumnSet(Collection<Family> families, List<Range<String>> qualifiers) {
    RangeSet<String> qualifierSet = TreeRangeSet.create(qualifiers);
    families.forEach(family -> putQualifiers(family.id(), qualifierSet));
  }

  /** Returns {@code [start, end)}, where a null {@code end} is unbounded. */
  static Range<String> createInterval(ByteString start, @Nullable ByteString end) {
    String first = start.toString(ISO_8859_1);
    return end == null
        ? Range.atLeast(first)
        : Range.closedOpen(first, Comparators.max(first, end.toString(ISO_8859_1)));
  }

  static ColumnSet createUnion(List<ColumnSet> sets) {
    ColumnSet union = new ColumnSet();
    for (ColumnSet set : sets) {
      set.qualifiersByFamily.forEach(
          (id, qualifiers) ->
              union
                  .qualifiersByFamily
                  .computeIfAbsent(id, unused -> TreeRangeSet.create())
                  .addAll(qualifiers));
    }
    return union;
  }

  /** Returns whether no column is in two of {@code sets}. */
  static boolean areDisjoint(List<ColumnSet> sets) {
    Map<Integer, RangeSet<String>> seenByFamily = new TreeMap<>();
    for (ColumnSet set : sets) {
      for (Map.Entry<Integer, RangeSet<String>> family : set.qualifiersByFamily.entrySet()) {
        RangeSet<String> seen =
            seenByFamily.computeIfAbsent(family.getKey(), unused -> TreeRangeSet.create());
        if (family.getValue().asRanges().stream().anyMatch(seen::intersects)) {
          return false;
        }
        seen.addAll(family.getValue());
      }
    }
    return true;
  }

  ColumnSet intersectWith(ColumnSet other) {
    ColumnSet intersection = new ColumnSet();
    qualifiersByFamily.forEach(
        (id, qualifiers) -> {
          RangeSet<String> otherQualifiers = other.qualifiersByFamily.get(id);
          if (otherQualifiers != null) {
            RangeSet<String> common = TreeRangeSet.create(qualifiers);
            common.removeAll(otherQualifiers.complement());
            intersection.putQualifiers(id, common);
          }
        });
    return intersection;
  }

  private void putQualifiers(int familyId, RangeSet<String> qualifiers) {
    if (!qualifiers.isEmpty()) {
      qualifiersByFamily.put(familyId, qualifiers);
    }
  }

  int countIntervals() {
    return qualifiersByFamily.values().stream().mapToInt(set -> set.asRanges().size()).sum();
  }

  boolean containsColumn(int familyId, ByteString qualifier) {
    RangeSet<String> qualifiers = qualifiersByFamily.get(familyId);
    return qualifiers != null && qualifiers.contains(qualifier.toString(ISO_8859_1));
  }

  /** Returns {@code hints} with exactly these columns, as bounds if those suffice. */
  ReadHints applyTo(ReadHints hints) {
    Range<String> span =
        qualifiersByFamily.values().stream()
            .map(RangeSet::span)
            .reduce(Range::span)
            .orElse(ALL_QUALIFIERS);
    boolean isSpanExact = qualifiersByFamily.values().stream().allMatch(set -> set.encloses(span));
    return hints
        .withFamilyIds(qualifiersByFamily.keySet())
        .withQualifiers(
            ByteString.copyFrom(span.lowerEndpoint(), ISO_8859_1),
            span.hasUpperBound() ? ByteString.copyFrom(span.upperEndpoint(), ISO_8859_1) : null)
        .withColumnFilter(isSpanExact ? null : this::containsColumn);
  }
}
