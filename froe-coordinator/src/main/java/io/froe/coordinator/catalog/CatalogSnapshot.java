package io.froe.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.ServerFencing;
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
  public static final long SKIPPED_ID_COUNT = 10_000_000;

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

  /**
   * Returns the state from which a cluster continues if the records after this snapshot are lost.
   * It reuses no identifier that they may have assigned (I4), and fences every server, because the
   * servers may have acted on them. The {@code last} arguments are the highest values that other
   * files show.
   *
   * @param restoreCount the restores since this snapshot, including the present one
   */
  public CatalogSnapshot skipLostRecords(
      long restoreCount, long lastIndex, long lastIncarnation, long lastEpoch, long nowMicros) {
    long skipCount = restoreCount * SKIPPED_ID_COUNT;
    long index = Math.max(header.getVersion().getIndex() + skipCount, lastIndex + SKIPPED_ID_COUNT);
    SnapshotHeader.Builder newHeader =
        header.toBuilder()
            .setVersion(CatalogVersion.newBuilder().setIndex(index))
            .setRoutingIndex(index)
            .clearAllocatedIncarnations()
            .setNextIncarnation(
                Math.max(
                    header.getNextIncarnation() + skipCount, lastIncarnation + SKIPPED_ID_COUNT))
            .setNextEpoch(Math.max(header.getNextEpoch() + skipCount, lastEpoch + SKIPPED_ID_COUNT))
            .setNextRangeId(header.getNextRangeId() + skipCount)
            .setNextTableId(header.getNextTableId() + skipCount);
    ServerFencing fencing =
        ServerFencing.newBuilder()
            .setReason("the catalog was restored")
            .setTimeMicros(nowMicros)
            .build();
    return new CatalogSnapshot(
        newHeader.build(),
        servers.stream()
            .map(
                server ->
                    server.hasFencing()
                        ? server
                        : server.toBuilder()
                            .setFencing(
                                fencing.toBuilder()
                                    .setIncarnation(server.getAddress().getIncarnation()))
                            .build())
            .toList(),
        tables.stream().map(table -> FamilyEditor.skipIdentifiers(table, restoreCount)).toList(),
        ranges,
        savedTables,
        savedRanges);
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
