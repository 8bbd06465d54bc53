package io.froe.storage.row;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.froe.protocol.keys.RowKeys;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The cells that a read needs, so that the resolver can seek past the others.
 *
 * <p>The bounds select first. The two limits then count the selected cells, per column and then per
 * row. The selector receives the rest.
 *
 * @param familyIds null for all families
 * @param startQualifier inclusive
 * @param endQualifier exclusive; null for no bound
 * @param startMicros inclusive
 * @param endMicros exclusive; {@code Long.MAX_VALUE} for no bound
 * @param selector null for none; it has state, so such hints serve one read at a time
 */
public record ReadHints(
    @Nullable ImmutableSortedSet<Integer> familyIds,
    ByteString startQualifier,
    @Nullable ByteString endQualifier,
    long startMicros,
    long endMicros,
    int maxVersions,
    int maxCells,
    @Nullable CellSelector selector) {

  public static final ReadHints ALL =
      new ReadHints(
          null,
          ByteString.EMPTY,
          null,
          0,
          Long.MAX_VALUE,
          Integer.MAX_VALUE,
          Integer.MAX_VALUE,
          null);

  public ReadHints withFamilyIds(Collection<Integer> ids) {
    return new ReadHints(
        ImmutableSortedSet.copyOf(ids),
        startQualifier,
        endQualifier,
        startMicros,
        endMicros,
        maxVersions,
        maxCells,
        selector);
  }

  public ReadHints withQualifiers(ByteString start, @Nullable ByteString end) {
    return new ReadHints(
        familyIds, start, end, startMicros, endMicros, maxVersions, maxCells, selector);
  }

  /** Selects exactly {@code qualifier}. */
  public ReadHints withQualifier(ByteString qualifier) {
    return withQualifiers(qualifier, RowKeys.getSuccessor(qualifier));
  }

  public ReadHints withTimestamps(long start, long end) {
    return new ReadHints(
        familyIds, startQualifier, endQualifier, start, end, maxVersions, maxCells, selector);
  }

  public ReadHints withMaxVersions(int limit) {
    return new ReadHints(
        familyIds, startQualifier, endQualifier, startMicros, endMicros, limit, maxCells, selector);
  }

  public ReadHints withMaxCells(int limit) {
    return new ReadHints(
        familyIds,
        startQualifier,
        endQualifier,
        startMicros,
        endMicros,
        maxVersions,
        limit,
        selector);
  }

  public ReadHints withSelector(CellSelector newSelector) {
    return new ReadHints(
        familyIds,
        startQualifier,
        endQualifier,
        startMicros,
        endMicros,
        maxVersions,
        maxCells,
        newSelector);
  }
}
