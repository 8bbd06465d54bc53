package io.froe.storage.range.write;

import static io.froe.storage.edit.InvalidRequestException.formatInvalidArgument;

import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.row.Cell;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowResolver;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Appends to or increments the newest cells of some columns, and replies with the new cells. */
public final class ReadModifyWrite implements ConditionalOperation<ReadModifyWriteRowResponse> {
  private record Column(Family family, ByteString qualifier) {}

  /** The rules of one column in request order, and the column's newest cell. */
  private static final class ColumnUpdate {
    final List<ReadModifyWriteRule> rules = new ArrayList<>();
    @Nullable Cell newestCell;
  }

  private record NewCell(Column column, long timestampMicros, ByteString value) {}

  private static final Comparator<Column> COLUMN_ORDER =
      Comparator.<Column>comparingInt(column -> column.family().id())
          .thenComparing(Column::qualifier, ByteString.unsignedLexicographicalComparator());

  /** The copies of a value in the edit, the log, the memtable, the token and the reply. */
  private static final int COPY_COUNT = 9;

  private final ByteString rowKey;
  private final long maxEditBytes;
  private final long schemaVersion;
  private final @Nullable WriteToken token;
  private final TreeMap<Column, ColumnUpdate> updatesByColumn = new TreeMap<>(COLUMN_ORDER);

  public ReadModifyWrite(
      MutationTranslator translator,
      ByteString rowKey,
      List<ReadModifyWriteRule> rules,
      @Nullable WriteToken token)
      throws InvalidRequestException {
    ApiLimits.checkRowKey(rowKey);
    ApiLimits.checkMutationCount("rules", rules.size());
    this.rowKey = rowKey;
    maxEditBytes = translator.getMaxEditBytes();
    schemaVersion = translator.getSchema().getVersion();
    this.token = token;
    for (ReadModifyWriteRule rule : rules) {
      if (rule.getRuleCase() == ReadModifyWriteRule.RuleCase.RULE_NOT_SET) {
        throw formatInvalidArgument("a rule has neither append_value nor increment_amount");
      }
      ApiLimits.checkQualifier(rule.getColumnQualifier());
      Column column =
          new Column(translator.getPlainFamily(rule.getFamilyName()), rule.getColumnQualifier());
      updatesByColumn.computeIfAbsent(column, unused -> new ColumnUpdate()).rules.add(rule);
    }
  }

  @Override
  public void readRow(RowResolver resolver, ReadBudget budget) throws IOException {
    byte[] key = rowKey.toByteArray();
    long readBytes = 0;
    for (var entry : updatesByColumn.entrySet()) {
      ReadHints hints =
          ReadHints.ALL
              .withFamilyIds(List.of(entry.getKey().family().id()))
              .withQualifier(entry.getKey().qualifier())
              .withMaxVersions(1);
      Row row = resolver.readRow(key, hints, budget);
      entry.getValue().newestCell = row == null ? null : findNewestCell(row, entry.getKey());
      readBytes += row == null ? 0 : Cell.sumBytes(row.cells());
    }
    // A larger edit is refused before it is encoded.
    budget.holdBytes(2 * readBytes > maxEditBytes ? 0 : COPY_COUNT * readBytes);
  }

  @Override
  public Decision decide(long serverTimestamp) {
    EditEncoder edit = new EditEncoder();
    try {
      List<NewCell> cells = new ArrayList<>();
      long storedBytes = 0;
      for (var entry : updatesByColumn.entrySet()) {
        NewCell cell = applyRules(entry.getKey(), entry.getValue(), serverTimestamp);
        storedBytes += getStoredBytes(cell);
        cells.add(cell);
      }
      ApiLimits.checkEditSize(storedBytes, maxEditBytes);
      ByteString result =
          ConditionalOperation.encodeTag(MODIFIED_CELLS)
              .concat(createResponse(cells).toByteString());
      edit.beginEdit(rowKey, token, result);
      edit.useServerTimestamp();
      for (NewCell cell : cells) {
        edit.addMutation(
            EntryType.PUT,
            cell.column().family().id(),
            cell.column().qualifier(),
            cell.timestampMicros(),
            cell.value());
      }
      return new Decision(edit, result);
    } catch (InvalidRequestException e) {
      // The error is a result too: a delayed attempt must not succeed after the client saw it.
      ByteString result =
          ConditionalOperation.encodeTag(INVALID_OPERAND)
              .concat(ByteString.copyFromUtf8(String.valueOf(e.getMessage())));
      edit.beginEdit(rowKey, token, result);
      return new Decision(edit, result);
    }
  }

  @Override
  public ReadModifyWriteRowResponse parseResult(ByteString result) throws InvalidRequestException {
    if (result.isEmpty() || result.byteAt(0) < MODIFIED_CELLS) {
      throw ConditionalOperation.createReusedTokenException();
    }
    if (result.byteAt(0) == INVALID_OPERAND) {
      // Every attempt with this token has the same result.
      throw formatInvalidArgument("%s", result.substring(1).toStringUtf8())
          .markInvalidInSchema(schemaVersion);
    }
    try {
      return ReadModifyWriteRowResponse.parseFrom(result.substring(1));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the saved result of token=" + token + " is malformed", e);
    }
  }

  /** A write with a token stores each cell twice: as a mutation, and in the saved reply. */
  private long getStoredBytes(NewCell cell) {
    return rowKey.size() + 2L * (cell.column().qualifier().size() + cell.value().size());
  }

  private static @Nullable Cell findNewestCell(Row row, Column column) {
    for (Cell cell : row.cells()) {
      if (cell.family().equals(column.family().name())
          && cell.qualifier().equals(column.qualifier())) {
        return cell;
      }
    }
    return null;
  }

  private static NewCell applyRules(Column column, ColumnUpdate update, long serverTimestamp)
      throws InvalidRequestException {
    Cell oldCell = update.newestCell;
    ByteString value = oldCell == null ? null : oldCell.value();
    for (ReadModifyWriteRule rule : update.rules) {
      if (rule.hasAppendValue()) {
        value = value == null ? rule.getAppendValue() : value.concat(rule.getAppendValue());
      } else if (value != null && value.size() != Long.BYTES) {
        throw formatInvalidArgument(
            "cannot increment a cell of family=%s: its value has size=%d bytes, expected 8",
            column.family().name(), value.size());
      } else {
        long operand = value == null ? 0 : Longs.fromByteArray(value.toByteArray());
        value = ByteString.copyFrom(Longs.toByteArray(operand + rule.getIncrementAmount()));
      }
    }
    return new NewCell(
        column,
        oldCell == null ? serverTimestamp : Math.max(serverTimestamp, oldCell.timestampMicros()),
        value == null ? ByteString.EMPTY : value);
  }

  private ReadModifyWriteRowResponse createResponse(List<NewCell> cells) {
    ReadModifyWriteRowResponse.Builder response = ReadModifyWriteRowResponse.newBuilder();
    var row = response.getRowBuilder().setKey(rowKey);
    com.google.bigtable.v2.Family.Builder family = null;
    for (NewCell cell : cells) {
      String familyName = cell.column().family().name();
      if (family == null || !family.getName().equals(familyName)) {
        family = row.addFamiliesBuilder().setName(familyName);
      }
      family
          .addColumnsBuilder()
          .setQualifier(cell.column().qualifier())
          .addCellsBuilder()
          .setTimestampMicros(cell.timestampMicros())
          .setValue(cell.value());
    }
    return response.build();
  }
}
