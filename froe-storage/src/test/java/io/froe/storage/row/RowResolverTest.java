package io.froe.storage.row;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.GcRule;
import com.google.protobuf.ByteString;
import com.google.protobuf.Duration;
import io.froe.protocol.FamilyDescriptor;
import io.froe.protocol.GcRuleChange;
import io.froe.protocol.TableDescriptor;
import io.froe.storage.cell.Entry;
import io.froe.storage.cell.EntryEncoder;
import io.froe.storage.cell.EntryStream;
import io.froe.storage.cell.EntryType;
import io.froe.storage.cell.ReadMode;
import io.froe.storage.cell.Sequence;
import io.froe.storage.cell.TestEntries;
import io.froe.storage.cell.WouldBlockException;
import io.froe.storage.memtable.Memtable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Examples of the semantics, and of the work that a read may do: {@code CACHED_ONLY} fails after
 * about 8,000 steps, so a success on a larger row shows that the resolver seeks.
 */
class RowResolverTest {
  private static final byte[] ROW = "row".getBytes(UTF_8);
  private static final byte[] EMPTY = {};
  private static final int MANY = 20_000;

  private final Memtable memtable = new Memtable();
  private final FamilyDescriptor.Builder family =
      FamilyDescriptor.newBuilder().setId(1).setName("f");
  private long counter;

  private void putCell(String qualifier, long timestamp, byte[] value) {
    memtable.add(
        TestEntries.createPut("row", qualifier, timestamp, ++counter, value).getBuffer(), 0);
  }

  private EntryEncoder createEncoder() {
    return new EntryEncoder(0).setRow(ROW, 0, ROW.length).setSequence(1, ++counter, 0);
  }

  private void deleteRow() {
    EntryEncoder encoder = createEncoder();
    encoder.addDeleteRow();
    memtable.add(encoder.getBuffer(), 0);
  }

  private void deleteTimestamp(long timestamp) {
    EntryEncoder encoder = createEncoder();
    encoder.addDeleteTimeRange(1, EMPTY, 0, 0, timestamp, timestamp + 1, 0);
    memtable.add(encoder.getBuffer(), 0);
  }

  private RowResolver createResolver(Sequence readPoint) {
    TableDescriptor table =
        TableDescriptor.newBuilder().addFamilies(family).setLastFamilyId(1).build();
    return new RowResolver(List.of(memtable), new TableSchema(table), readPoint, 0);
  }

  private List<Long> readTimestamps(ReadHints hints, ReadMode readMode) throws IOException {
    Row row = createResolver(Sequence.MAX).readRow(ROW, hints, new ReadBudget(readMode));
    return row == null ? List.of() : row.cells().stream().map(Cell::timestampMicros).toList();
  }

  private static List<EntryType> readTypes(EntryStream entries) throws IOException {
    List<EntryType> types = new ArrayList<>();
    for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
      types.add(entry.getType());
    }
    return types;
  }

  @Test
  void showsWriteAfterDeleteWhateverItsTimestamp() throws IOException {
    putCell("", 100, EMPTY);
    deleteRow();
    putCell("", 1, EMPTY);

    assertThat(readTimestamps(ReadHints.ALL, ReadMode.BLOCKING)).containsExactly(1L);
  }

  @Test
  void keepsPushedOutVersionGoneAfterNewerOneIsDeleted() throws IOException {
    family.setGcRule(GcRule.newBuilder().setMaxNumVersions(2));
    putCell("", 1, EMPTY);
    putCell("", 2, EMPTY);
    putCell("", 3, EMPTY);
    deleteTimestamp(3);

    assertThat(readTimestamps(ReadHints.ALL, ReadMode.BLOCKING)).containsExactly(2L);
  }

  @Test
  void returnsCellOfHighestTimestamp() throws IOException {
    putCell("", Long.MAX_VALUE, EMPTY);

    assertThat(readTimestamps(ReadHints.ALL, ReadMode.BLOCKING)).containsExactly(Long.MAX_VALUE);
  }

  @Test
  void seeksPastSurplusVersions() throws IOException {
    for (int i = 1; i <= MANY; i++) {
      putCell("", i, EMPTY);
    }

    assertThat(readTimestamps(ReadHints.ALL.withMaxVersions(1), ReadMode.CACHED_ONLY)).hasSize(1);
    assertThat(readTimestamps(ReadHints.ALL.withTimestamps(5, 6), ReadMode.CACHED_ONLY))
        .containsExactly(5L);
    assertThatThrownBy(() -> readTimestamps(ReadHints.ALL, ReadMode.CACHED_ONLY))
        .isInstanceOf(WouldBlockException.class);
    family.setGcRule(GcRule.newBuilder().setMaxNumVersions(2));
    assertThat(readTimestamps(ReadHints.ALL, ReadMode.CACHED_ONLY)).hasSize(2);
  }

  @Test
  void seeksPastOverwritesAndRepeatedTombstones() throws IOException {
    for (int i = 0; i < MANY; i++) {
      deleteRow();
      putCell("", 7, EMPTY);
    }

    assertThat(readTimestamps(ReadHints.ALL, ReadMode.CACHED_ONLY)).containsExactly(7L);
  }

  @Test
  void seeksToColumnOfWideRow() throws IOException {
    for (int i = 0; i < MANY; i++) {
      putCell("column" + i, i, EMPTY);
    }

    ReadHints hints = ReadHints.ALL.withQualifier(ByteString.copyFromUtf8("column5000"));
    assertThat(readTimestamps(hints, ReadMode.CACHED_ONLY)).containsExactly(5000L);
    assertThat(readTimestamps(ReadHints.ALL.withMaxCells(3), ReadMode.CACHED_ONLY)).hasSize(3);
  }

  @Test
  void resolvesColumnUsedAsQueue() throws IOException {
    for (int i = 1; i <= MANY; i++) {
      putCell("", i, EMPTY);
    }
    for (int i = 1; i < MANY; i++) {
      deleteTimestamp(i);
    }

    assertThat(readTimestamps(ReadHints.ALL, ReadMode.BLOCKING)).containsExactly((long) MANY);
  }

  @Test
  void refusesRowAboveReadableLimit() throws IOException {
    byte[] value = new byte[90 << 20];
    for (int i = 1; i <= 3; i++) {
      putCell("", i, value);
    }

    assertThatThrownBy(() -> readTimestamps(ReadHints.ALL, ReadMode.BLOCKING))
        .isInstanceOf(RowTooLargeException.class)
        .hasMessageContaining("rowKeyHex=726f77");
    assertThat(readTimestamps(ReadHints.ALL.withMaxCells(2), ReadMode.BLOCKING)).hasSize(2);
  }

  @Test
  void dropsTombstonesOnlyInFullCompaction() throws IOException {
    putCell("", 1, EMPTY);
    deleteRow();
    putCell("", 2, EMPTY);
    putCell("", 2, EMPTY);

    RowResolver resolver = createResolver(Sequence.MAX);
    assertThat(readTypes(resolver.openPartialCompaction(Integer.MAX_VALUE)))
        .containsExactly(EntryType.DELETE_ROW, EntryType.PUT, EntryType.PUT);
    assertThat(readTypes(resolver.openFullCompaction(Integer.MAX_VALUE)))
        .containsExactly(EntryType.PUT);
  }

  @Test
  void keepsCellThatExpiresOnlyAfterItsRuleIsRemoved() throws IOException {
    GcRule maxAge = GcRule.newBuilder().setMaxAge(Duration.newBuilder().setNanos(10_000)).build();
    family.addGcRuleChanges(
        GcRuleChange.newBuilder().setPreviousRule(maxAge).setFirstEpoch(2).setTimeMicros(105));
    putCell("", 90, EMPTY);
    putCell("", 100, EMPTY);
    TableSchema schema = new TableSchema(TableDescriptor.newBuilder().addFamilies(family).build());

    // The inputs end before the change, and the compaction runs long after it.
    RowResolver resolver =
        new RowResolver(List.of(memtable), schema, Sequence.afterEdit(1, counter), 1000);

    EntryStream entries = resolver.openFullCompaction(Integer.MAX_VALUE);
    assertThat(entries.next().getTimestamp()).isEqualTo(100);
    assertThat(entries.next()).isNull();
  }

  @Test
  void keepsOldVersionThatADeleteAfterTheCompactedPrefixMadeTheNewest() throws IOException {
    GcRule.Intersection.Builder rules = family.getGcRuleBuilder().getIntersectionBuilder();
    rules.addRulesBuilder().setMaxNumVersions(1);
    rules.addRulesBuilder().getMaxAgeBuilder().setNanos(10_000);
    putCell("", 1, EMPTY);
    putCell("", 2, EMPTY);
    TableSchema schema = new TableSchema(TableDescriptor.newBuilder().addFamilies(family).build());
    Memtable result = new Memtable();
    EntryStream entries =
        new RowResolver(List.of(memtable), schema, Sequence.afterEdit(1, counter), 1000)
            .openPrefixCompaction(Integer.MAX_VALUE);
    for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
      result.add(entry.getBuffer(), entry.getOffset());
    }
    EntryEncoder delete = createEncoder();
    delete.addDeleteTimeRange(1, EMPTY, 0, 0, 2, 3, /* appliedAtMicros= */ 5);
    result.add(delete.getBuffer(), 0);

    Row row =
        new RowResolver(List.of(result), schema, Sequence.MAX, 1000)
            .readRow(ROW, ReadHints.ALL, new ReadBudget(ReadMode.BLOCKING));
    assertThat(row.cells()).extracting(Cell::timestampMicros).containsExactly(1L);
  }

  @Test
  void refusesFullCompactionThatWouldLoseEntries() {
    putCell("", 1, EMPTY);
    assertThatThrownBy(
            () -> readTypes(createResolver(Sequence.MIN).openFullCompaction(Integer.MAX_VALUE)))
        .hasMessageContaining("is after readPoint");

    EntryEncoder encoder = createEncoder();
    encoder.addEntry(EntryType.PUT, 2, EMPTY, 0, 0, 0, EMPTY, 0, 0);
    memtable.add(encoder.getBuffer(), 0);
    assertThatThrownBy(
            () -> readTypes(createResolver(Sequence.MAX).openFullCompaction(Integer.MAX_VALUE)))
        .hasMessageContaining("lastFamilyId=1");
  }
}
