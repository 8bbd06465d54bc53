package io.froe.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TableDescriptor;
import java.util.List;

/** An immutable copy of the catalog. It shares the descriptors, and any thread may read it. */
public record CatalogSnapshot(
    SnapshotHeader header,
    List<ServerSnapshot> servers,
    List<TableDescriptor> tables,
    List<RangeDescriptor> ranges,
    List<SavedTable> savedTables,
    List<RangeDescriptor> savedRanges) {
  /** The catalog before its first record. */
  public static final CatalogSnapshot EMPTY =
      new CatalogSnapshot(
          SnapshotHeader.newBuilder()
              .setNextIncarnation(1)
              .setNextTableId(1)
              .setNextRangeId(1)
              .setNextEpoch(1)
              .build(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of());

  /** Returns every range that refers to data files: those of tables, and the saved ones. */
  public List<RangeDescriptor> listAllRanges() {
    return ImmutableList.copyOf(Iterables.concat(ranges, savedRanges));
  }

  public CatalogSnapshot withFirstLogFileNumber(long number) {
    return new CatalogSnapshot(
        header.toBuilder().setFirstLogFileNumber(number).build(),
        servers,
        tables,
        ranges,
        savedTables,
        savedRanges);
  }
}
