package io.froe.coordinator.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.froe.log.WriterTimeLimit;
import io.froe.protocol.CatalogVersion;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.ServerFencing;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.change.ChangeHistories;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    return savedRanges.isEmpty()
        ? ranges
        : ImmutableList.copyOf(Iterables.concat(ranges, savedRanges));
  }

  /**
   * Returns the state from which a cluster continues if the records after this snapshot are lost.
   * It reuses no identifier that they may have assigned (I4), and fences every server, because the
   * servers may have acted on them. The {@code last} arguments are the highest values that other
   * files show.
   *
   * @param restoreCount the restores since this snapshot, including the present one, and any
   *     further restore numbers that the term skips
   * @param familyRestoreCount the same without those numbers, because family ids are few
   */
  public CatalogSnapshot skipLostRecords(
      long restoreCount,
      long familyRestoreCount,
      long lastIndex,
      long lastIncarnation,
      long lastEpoch,
      long nowMicros) {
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
        tables.stream()
            .map(table -> FamilyEditor.skipIdentifiers(table, restoreCount, familyRestoreCount))
            .toList(),
        ranges,
        savedTables,
        savedRanges);
  }

  /** Returns this state with the highest limit for each server, whose own record may be lost. */
  public CatalogSnapshot raiseWriterLimits() {
    int limitMillis = (int) WriterTimeLimit.MAX.toMillis();
    List<ServerSnapshot> raisedServers =
        servers.stream()
            .map(server -> server.toBuilder().setWriterLimitMillis(limitMillis).build())
            .toList();
    return new CatalogSnapshot(header, raisedServers, tables, ranges, savedTables, savedRanges);
  }

  /** Returns this state with a gap after the flushed changes of each range with a change stream. */
  public CatalogSnapshot markChangesLost(long nowMicros) {
    Map<Long, Integer> streamIdsByTableId = new HashMap<>();
    tables.forEach(table -> streamIdsByTableId.put(table.getId(), table.getChangeStream().getId()));
    long skippedEpoch = header.getNextEpoch() - 1;
    List<RangeDescriptor> markedRanges = new ArrayList<>();
    for (RangeDescriptor range : ranges) {
      int streamId = streamIdsByTableId.getOrDefault(range.getTableId(), 0);
      markedRanges.add(
          streamId == 0
              ? range
              : RangeChanges.addChanges(
                  range,
                  ChangeHistories.createLoss(
                      streamId, range.getChanges(), skippedEpoch, nowMicros)));
    }
    List<TableDescriptor> markedTables =
        tables.stream().map(ReplicationRules::markLostEdits).toList();
    return new CatalogSnapshot(
        header, servers, markedTables, markedRanges, savedTables, savedRanges);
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
