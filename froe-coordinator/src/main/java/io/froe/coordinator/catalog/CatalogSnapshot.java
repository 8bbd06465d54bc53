package io.froe.coordinator.catalog;

import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TableDescriptor;
import java.util.List;

/** An immutable copy of the catalog. It shares the descriptors, and any thread may read it. */
public record CatalogSnapshot(
    SnapshotHeader header,
    List<ServerSnapshot> servers,
    List<TableDescriptor> tables,
    List<RangeDescriptor> ranges) {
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
          List.of());

  public CatalogSnapshot withFirstLogFileNumber(long number) {
    return new CatalogSnapshot(
        header.toBuilder().setFirstLogFileNumber(number).build(), servers, tables, ranges);
  }
}
