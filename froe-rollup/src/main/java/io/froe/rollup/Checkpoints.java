package io.froe.rollup;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.v2.Cell;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.froe.client.scan.KeyIntervals;
import io.froe.protocol.KeyInterval;
import io.froe.protocol.Rollup;
import io.froe.protocol.RollupCheckpoint;
import io.froe.protocol.RollupCheckpointOrBuilder;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.keys.RowKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the table in which the rollups of an instance save their progress. A lost or an old
 * checkpoint makes no summary wrong, so any write of one may win.
 */
final class Checkpoints {
  static final String TABLE_ID = "froe-rollup-progress";

  private static final String FAMILY = "checkpoint";

  /** Exceeds the longest retention of a change stream, after which a checkpoint is useless. */
  private static final Duration MAX_AGE = Duration.ofDays(8);

  private Checkpoints() {}

  static CreateTableRequest describeTable(String parent) {
    GcRule.Builder rule = GcRule.newBuilder();
    rule.getUnionBuilder().addRulesBuilder().setMaxNumVersions(1);
    rule.getUnionBuilder().addRulesBuilder().getMaxAgeBuilder().setSeconds(MAX_AGE.toSeconds());
    CreateTableRequest.Builder request =
        CreateTableRequest.newBuilder().setParent(parent).setTableId(TABLE_ID);
    request
        .getTableBuilder()
        .putColumnFamilies(FAMILY, ColumnFamily.newBuilder().setGcRule(rule).build());
    return request.build();
  }

  static String getTableName(TableDescriptor rollupTable) {
    String name = rollupTable.getName();
    return name.substring(0, name.lastIndexOf('/') + 1) + TABLE_ID;
  }

  static MutateRowRequest createWrite(TableDescriptor rollupTable, RollupCheckpoint checkpoint) {
    HashCode keysHash =
        Hashing.murmur3_128()
            .newHasher()
            .putInt(checkpoint.getStartKey().size())
            .putBytes(checkpoint.getStartKey().toByteArray())
            .putBytes(checkpoint.getEndKey().toByteArray())
            .hash();
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(getTableName(rollupTable))
            .setRowKey(ByteString.copyFromUtf8(rollupTable.getId() + "#" + keysHash));
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName(FAMILY)
        .setTimestampMicros(-1)
        .setValue(checkpoint.toByteString());
    return request.build();
  }

  static ReadRowsRequest createScan(TableDescriptor rollupTable) {
    ByteString prefix = ByteString.copyFromUtf8(rollupTable.getId() + "#");
    ReadRowsRequest.Builder request =
        ReadRowsRequest.newBuilder().setTableName(getTableName(rollupTable));
    request
        .getRowsBuilder()
        .addRowRangesBuilder()
        .setStartKeyClosed(prefix)
        .setEndKeyOpen(RowKeys.getPrefixEnd(prefix));
    return request.build();
  }

  /** Divides a key interval among the newest of the checkpoints that it gets. Not thread-safe. */
  static final class Resolver {
    private record Saved(RollupCheckpoint checkpoint, long savedMicros) {}

    private final long version;
    private final KeyInterval keys;
    private final List<Saved> candidates = new ArrayList<>();

    Resolver(Rollup rollup, KeyInterval keys) {
      version = rollup.getCheckpointVersion();
      this.keys = keys;
    }

    void addRow(Row row) {
      Cell cell = row.getFamilies(0).getColumns(0).getCells(0);
      try {
        RollupCheckpoint checkpoint = RollupCheckpoint.parseFrom(cell.getValue());
        if (checkpoint.getVersion() == version && clipKeys(keys, checkpoint) != null) {
          candidates.add(new Saved(checkpoint, cell.getTimestampMicros()));
        }
      } catch (InvalidProtocolBufferException e) {
        // Like a lost checkpoint: its keys are computed again.
      }
    }

    /** Returns checkpoints that partition the keys. One without a position stands for none. */
    List<RollupCheckpoint> resolveCheckpoints() {
      candidates.sort(Comparator.comparingLong(Saved::savedMicros).reversed());
      List<RollupCheckpoint> resolved = new ArrayList<>();
      List<KeyInterval> uncovered = List.of(keys);
      for (RollupCheckpoint checkpoint :
          Iterables.concat(
              Lists.transform(candidates, Saved::checkpoint),
              List.of(RollupCheckpoint.getDefaultInstance()))) {
        List<KeyInterval> remainders = new ArrayList<>();
        for (KeyInterval interval : uncovered) {
          KeyInterval part = clipKeys(interval, checkpoint);
          if (part == null) {
            remainders.add(interval);
            continue;
          }
          resolved.add(
              checkpoint.toBuilder()
                  .setStartKey(part.getStartKey())
                  .setEndKey(part.getEndKey())
                  .build());
          for (boolean isBefore : List.of(true, false)) {
            remainders.addAll(
                KeyIntervals.clipRemainders(
                    List.of(interval), isBefore ? part.getStartKey() : part.getEndKey(), isBefore));
          }
        }
        uncovered = remainders;
      }
      return resolved;
    }

    private static @Nullable KeyInterval clipKeys(KeyInterval keys, RollupCheckpoint checkpoint) {
      return KeyIntervals.clipInterval(keys, checkpoint.getStartKey(), checkpoint.getEndKey());
    }
  }

  /** Returns the time before which each interval has been computed or skipped. */
  static long getFirstMissingMicros(RollupCheckpointOrBuilder checkpoint) {
    long micros =
        checkpoint.hasClosing()
            ? checkpoint.getClosing().getFirstMissingMicros()
            : checkpoint.getClosedMicros();
    return checkpoint.hasBackfill()
        ? Math.min(micros, checkpoint.getBackfill().getFirstMissingMicros())
        : micros;
  }

  /** Returns the time before which each change and each ended interval is reflected. */
  static long getCurrentMicros(Rollup rollup, RollupCheckpoint checkpoint) {
    long computedMicros =
        checkpoint.hasClosing()
            ? checkpoint.getClosing().getStartMicros()
            : checkpoint.getClosedMicros();
    return Math.min(checkpoint.getWatermarkMicros(), computedMicros + rollup.getIntervalMicros());
  }
}
