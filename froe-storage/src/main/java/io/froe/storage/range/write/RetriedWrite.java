package io.froe.storage.range.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.Mutation;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.state.RangeStateMachine;
import io.froe.storage.range.state.RangeTokens;
import io.froe.storage.row.Cell;
import io.froe.storage.row.CellSelector;
import io.froe.storage.row.Family;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowResolver;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write without a token, of which an earlier attempt may have been applied.
 *
 * <p>It succeeds without a change if the row already is as the write would leave it. Otherwise it
 * is refused if it could undo a write or a delete that followed the earlier attempt.
 *
 * <p>A refusal commits like a write, without a log record. No earlier attempt is admitted after it,
 * and its reply waits until an applied one is visible.
 */
public final class RetriedWrite implements ConditionalOperation<Boolean> {
  private final RangeContext context;
  private final RangeStateMachine stateMachine;
  private final MutationTranslator translator;
  private final ByteString rowKey;
  private final List<Mutation> mutations;
  private final boolean hasNewTimestamps;
  private final EditEncoder fullEdit = new EditEncoder();
  private final EditEncoder emptyEdit = new EditEncoder();
  private boolean changesRow;
  private @Nullable InvalidRequestException refusal;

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

  /** Returns whether {@code mutations} has neither an aggregate input nor a server timestamp. */
  public static boolean isRepeatable(List<Mutation> mutations) {
    return mutations.stream()
        .noneMatch(
            mutation ->
                mutation.hasAddToCell()
                    || mutation.hasMergeToCell()
                    || mutation.getSetCell().getTimestampMicros() == -1);
  }

  @Override
  public void readRow(RowResolver resolver, ReadBudget budget) throws IOException {
    refusal = null;
    try {
      refuseIf(!isRepeatable(mutations), "has an aggregate input or a server timestamp");
      changesRow = new Comparison(resolver, budget).checkRow();
    } catch (InvalidRequestException e) {
      refusal = e;
    }
  }

  @Override
  public Decision decide(long serverTimestamp) {
    if (refusal == null) {
      return new Decision(changesRow ? fullEdit : emptyEdit, ByteString.EMPTY);
    }
    // Without the token, so that a resend of this attempt does not count as applied.
    EditEncoder edit = new EditEncoder();
    edit.beginEdit(rowKey, /* token= */ null, ByteString.EMPTY);
    return new Decision(edit, ConditionalOperation.encodeTag(PREDICATE_UNMATCHED));
  }

  /** Returns whether this attempt changed the row. */
  @Override
  public Boolean parseResult(ByteString result) throws InvalidRequestException {
    if (refusal != null && !result.isEmpty()) {
      throw refusal;
    }
    return changesRow;
  }

  /** Compares the effect of the write with one snapshot of its row. */
  private final class Comparison {
    private final RowResolver resolver;
    private final ReadBudget budget;
    private final byte[] key = rowKey.toByteArray();
    private final long nowMicros = context.getClock().getExpiryMicros();

    /** The values that the write sets and does not delete, by family, qualifier and timestamp. */
    private final Table<String, ByteString, NavigableMap<Long, ByteString>> valuesByColumn =
        HashBasedTable.create();

    private final Set<ReadHints> deletedScopes = new LinkedHashSet<>();

    Comparison(RowResolver resolver, ReadBudget budget) {
      this.resolver = resolver;
      this.budget = budget;
    }

    /** Returns whether the write would change the row, and throws if it must not. */
    boolean checkRow() throws InvalidRequestException, IOException {
      budget.consumeSteps(mutations.size());
      for (Mutation mutation : mutations) {
        addMutation(mutation);
      }
      boolean mayHaveDeleted = stateMachine.mayHaveDeleted(rowKey);
      if (!deletedScopes.isEmpty() && !mayHaveDeleted) {
        return true; // An earlier attempt would have recorded its own delete.
      }
      for (ReadHints scope : deletedScopes) {
        refuseIf(
            !matchCells(
                scope,
                cell ->
                    getValues(cell.family(), cell.qualifier()).containsKey(cell.timestampMicros())),
            "would delete a cell that may have been written since");
      }
      boolean lacksCell = false;
      for (var columns : valuesByColumn.rowMap().entrySet()) {
        Family family = translator.getFamily(columns.getKey());
        for (var column : columns.getValue().entrySet()) {
          lacksCell |=
              !column.getValue().isEmpty()
                  && checkColumn(family, column.getKey(), column.getValue());
        }
      }
      refuseIf(
          lacksCell && mayHaveDeleted, "would restore a cell that may have been deleted since");
      return lacksCell;
    }

    /** Returns whether the column lacks one of {@code values}, and throws if one conflicts. */
    private boolean checkColumn(
        Family family, ByteString qualifier, NavigableMap<Long, ByteString> values)
        throws InvalidRequestException, IOException {
      ReadHints column = selectFamily(family.name()).withQualifier(qualifier);
      Set<Long> storedTimestamps = new HashSet<>();
      // Counts each stored version at the next lower timestamp of the write.
      Multiset<Long> newerVersions = HashMultiset.create();
      long endMicros = family.gcPolicy().dependsOnRank() ? Long.MAX_VALUE : values.lastKey() + 1;
      refuseOtherValue(
          column.withTimestamps(values.firstKey(), endMicros),
          cell -> {
            Long lowerMicros = values.lowerKey(cell.timestampMicros());
            if (lowerMicros != null) {
              newerVersions.add(lowerMicros);
            }
            ByteString value = values.get(cell.timestampMicros());
            if (value == null) {
              return true;
            }
            storedTimestamps.add(cell.timestampMicros());
            return value.equals(cell.value());
          });
      boolean lacksCell = false;
      int rank = 0;
      for (var version : values.descendingMap().entrySet()) {
        long micros = version.getKey();
        rank += newerVersions.count(micros);
        // At or above the limit, the GC rule would remove the cell at once.
        if (!storedTimestamps.contains(micros)
            && rank < family.gcPolicy().getVersionLimit(micros, nowMicros)) {
          lacksCell = true;
          if (hasNewTimestamps) {
            long startMicros = Math.max(0, micros - context.getTokenWindowMicros());
            refuseOtherValue(
                column.withTimestamps(startMicros, micros + 1).withMaxVersions(1),
                cell -> cell.value().equals(version.getValue()));
          }
        }
      }
      return lacksCell;
    }

    private void addMutation(Mutation mutation) throws InvalidRequestException {
      if (mutation.hasSetCell()) {
        Mutation.SetCell cell = mutation.getSetCell();
        getValues(cell.getFamilyName(), cell.getColumnQualifier())
            .put(translator.getCellTimestamp(mutation), cell.getValue());
      } else if (mutation.hasDeleteFromColumn()) {
        addColumnDelete(mutation.getDeleteFromColumn());
      } else if (mutation.hasDeleteFromFamily()) {
        String family = mutation.getDeleteFromFamily().getFamilyName();
        deletedScopes.add(selectFamily(family));
        valuesByColumn.rowMap().remove(family);
      } else {
        checkArgument(mutation.hasDeleteFromRow(), "mutation=%s", mutation.getMutationCase());
        deletedScopes.add(ReadHints.ALL);
        valuesByColumn.clear();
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
      getValues(delete.getFamilyName(), delete.getColumnQualifier())
          .subMap(scope.startMicros(), Math.max(scope.startMicros(), scope.endMicros()))
          .clear();
    }

    private NavigableMap<Long, ByteString> getValues(String family, ByteString qualifier) {
      return valuesByColumn.row(family).computeIfAbsent(qualifier, unused -> new TreeMap<>());
    }

    private ReadHints selectFamily(String name) throws InvalidRequestException {
      return ReadHints.ALL.withFamilyIds(List.of(translator.getFamily(name).id()));
    }

    private void refuseOtherValue(ReadHints hints, Predicate<Cell> hasExpectedValue)
        throws InvalidRequestException, IOException {
      refuseIf(
          !matchCells(hints, hasExpectedValue),
          "would replace a value that may have been written since");
    }

    /** Returns whether all cells that {@code hints} select match. Keeps none of them in memory. */
    private boolean matchCells(ReadHints hints, Predicate<Cell> predicate) throws IOException {
      CellMatcher matcher = new CellMatcher(predicate);
      resolver.readRow(key, hints.withSelector(matcher), budget);
      budget.releaseRowBytes();
      return !matcher.hasMismatch;
    }
  }

  /** Selects no cell, and ends the row at the first one that {@code predicate} rejects. */
  private static final class CellMatcher implements CellSelector {
    private final Predicate<Cell> predicate;
    private boolean hasMismatch;

    CellMatcher(Predicate<Cell> predicate) {
      this.predicate = predicate;
    }

    @Override
    public void startRow(ReadBudget budget) {}

    @Override
    public List<Cell> selectCells(Row batch, boolean isLastBatch) {
      hasMismatch |= !batch.cells().stream().allMatch(predicate);
      return List.of();
    }

    @Override
    public boolean isRowComplete() {
      return hasMismatch;
    }
  }

  private static void refuseIf(boolean isHarmful, String cause) throws InvalidRequestException {
    if (isHarmful) {
      throw RangeTokens.createRetryRefusal(cause);
    }
  }
}
