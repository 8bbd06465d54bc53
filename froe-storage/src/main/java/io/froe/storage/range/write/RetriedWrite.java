package io.froe.storage.range.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeTokens;
import io.froe.storage.row.Cell;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowResolver;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A write without a token, of which an earlier attempt may have been applied.
 *
 * <p>It succeeds without a change if the row already is as the write would leave it. Otherwise it
 * is refused if it could undo a write or a delete that followed the earlier attempt.
 */
public final class RetriedWrite implements ConditionalOperation<Boolean> {
  private record CellKey(String family, ByteString qualifier, long timestampMicros) {}

  private final RangeContext context;
  private final RangeStateMachine stateMachine;
  private final MutationTranslator translator;
  private final ByteString rowKey;
  private final List<Mutation> mutations;
  private final boolean hasNewTimestamps;
  private final EditEncoder fullEdit = new EditEncoder();
  private final EditEncoder emptyEdit = new EditEncoder();
  private boolean changesRow;

  /** {@code mutations} has neither an aggregate input nor a server timestamp. */
  public RetriedWrite(
      RangeContext context,
      RangeStateMachine stateMachine,
      MutationTranslator translator,
      ByteString rowKey,
      List<Mutation> mutations,
      WriteToken retryMark,
      long digest)
      throws InvalidRequestException {
    this.context = context;
    this.stateMachine = stateMachine;
    this.translator = translator;
    this.rowKey = rowKey;
    this.mutations = mutations;
    hasNewTimestamps = retryMark.hasNewTimestamps();
    ApiLimits.checkMutationCount("mutations", mutations.size());
    for (EditEncoder edit : List.of(fullEdit, emptyEdit)) {
      edit.beginEdit(rowKey, retryMark, ByteString.EMPTY);
      edit.addDigest(digest);
    }
    translator.addMutations(mutations, fullEdit);
  }

  @Override
  public void readRow(RowResolver resolver, ReadBudget budget)
      throws InvalidRequestException, IOException {
    changesRow = new Comparison(resolver, budget).checkRow();
  }

  @Override
  public Decision decide(long serverTimestamp) {
    return new Decision(changesRow ? fullEdit : emptyEdit, ByteString.EMPTY);
  }

  /** Returns whether this attempt changed the row. */
  @Override
  public Boolean parseResult(ByteString result) {
    return changesRow;
  }

  /** Compares the effect of the write with one snapshot of its row. */
  private final class Comparison {
    private final RowResolver resolver;
    private final ReadBudget budget;
    private final byte[] key = rowKey.toByteArray();

    /** The cells that the write sets, and does not itself delete later. */
    private final Map<CellKey, ByteString> valuesByCell = new LinkedHashMap<>();

    private final List<ReadHints> deletedScopes = new ArrayList<>();

    Comparison(RowResolver resolver, ReadBudget budget) {
      this.resolver = resolver;
      this.budget = budget;
    }

    /** Returns whether the write would change the row, and throws if it must not. */
    boolean checkRow() throws InvalidRequestException, IOException {
      for (Mutation mutation : mutations) {
        addMutation(mutation);
      }
      boolean mayHaveDeleted = stateMachine.mayHaveDeleted(rowKey);
      if (!deletedScopes.isEmpty() && !mayHaveDeleted) {
        return true; // An earlier attempt would have recorded its own delete.
      }
      for (ReadHints scope : deletedScopes) {
        for (Cell cell : readCells(scope.withMaxCells(valuesByCell.size() + 1))) {
          refuseIf(
              !valuesByCell.containsKey(
                  new CellKey(cell.family(), cell.qualifier(), cell.timestampMicros())),
              "would delete a cell that may have been written since");
        }
      }
      boolean lacksCell = false;
      for (var entry : valuesByCell.entrySet()) {
        lacksCell |= checkCell(entry.getKey(), entry.getValue());
      }
      refuseIf(
          lacksCell && mayHaveDeleted, "would restore a cell that may have been deleted since");
      return lacksCell;
    }

    /** Returns whether the row lacks {@code cell}, and throws if it has a conflicting one. */
    private boolean checkCell(CellKey cell, ByteString value)
        throws InvalidRequestException, IOException {
      Family family = translator.getFamily(cell.family);
      ReadHints column = selectFamily(cell.family).withQualifier(cell.qualifier);
      long micros = cell.timestampMicros;
      List<Cell> storedCells = readCells(column.withTimestamps(micros, micros + 1));
      if (!storedCells.isEmpty()) {
        refuseOtherValue(storedCells, value);
        return false;
      }
      int versionLimit = family.gcPolicy().getVersionLimit(micros, context.getClock().getMicros());
      ReadHints newerVersions = column.withTimestamps(micros, Long.MAX_VALUE);
      if (versionLimit == 0
          || (versionLimit < Integer.MAX_VALUE
              && readCells(newerVersions.withMaxVersions(versionLimit)).size() == versionLimit)) {
        return false; // The GC rule would remove the cell at once.
      }
      if (hasNewTimestamps) {
        long startMicros = Math.max(0, micros - context.getTokenWindowMicros());
        refuseOtherValue(
            readCells(column.withTimestamps(startMicros, micros + 1).withMaxVersions(1)), value);
      }
      return true;
    }

    private void addMutation(Mutation mutation) throws InvalidRequestException, IOException {
      if (mutation.hasSetCell()) {
        Mutation.SetCell cell = mutation.getSetCell();
        long micros = translator.getCellTimestamp(mutation);
        valuesByCell.put(
            new CellKey(cell.getFamilyName(), cell.getColumnQualifier(), micros), cell.getValue());
        return;
      }
      budget.consumeSteps(valuesByCell.size());
      if (mutation.hasDeleteFromColumn()) {
        addColumnDelete(mutation.getDeleteFromColumn());
      } else if (mutation.hasDeleteFromFamily()) {
        String family = mutation.getDeleteFromFamily().getFamilyName();
        deletedScopes.add(selectFamily(family));
        valuesByCell.keySet().removeIf(cell -> cell.family.equals(family));
      } else {
        checkArgument(mutation.hasDeleteFromRow(), "mutation=%s", mutation.getMutationCase());
        deletedScopes.add(ReadHints.ALL);
        valuesByCell.clear();
      }
    }

    private void addColumnDelete(Mutation.DeleteFromColumn delete) throws InvalidRequestException {
      long endMicros = delete.getTimeRange().getEndTimestampMicros();
      ReadHints scope =
          selectFamily(delete.getFamilyName())
              .withQualifier(delete.getColumnQualifier())
              .withTimestamps(
                  delete.getTimeRange().getStartTimestampMicros(),
                  endMicros == 0 ? Long.MAX_VALUE : endMicros);
      deletedScopes.add(scope);
      valuesByCell
          .keySet()
          .removeIf(
              cell ->
                  cell.family.equals(delete.getFamilyName())
                      && cell.qualifier.equals(delete.getColumnQualifier())
                      && cell.timestampMicros >= scope.startMicros()
                      && cell.timestampMicros < scope.endMicros());
    }

    private ReadHints selectFamily(String name) throws InvalidRequestException {
      return ReadHints.ALL.withFamilyIds(List.of(translator.getFamily(name).id()));
    }

    private List<Cell> readCells(ReadHints hints) throws IOException {
      Row row = resolver.readRow(key, hints, budget);
      return row == null ? List.of() : row.cells();
    }
  }

  private static void refuseOtherValue(List<Cell> cells, ByteString value)
      throws InvalidRequestException {
    refuseIf(
        cells.stream().anyMatch(cell -> !cell.value().equals(value)),
        "would replace a value that may have been written since");
  }

  private static void refuseIf(boolean isHarmful, String cause) throws InvalidRequestException {
    if (isHarmful) {
      throw RangeTokens.createRetryRefusal(cause);
    }
  }
}
