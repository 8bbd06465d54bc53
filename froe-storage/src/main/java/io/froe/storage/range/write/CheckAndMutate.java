package io.froe.storage.range.write;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.storage.edit.ApiLimits;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.edit.MutationTranslator;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.RowResolver;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one of two lists of mutations, and replies whether a predicate matched the row. */
public final class CheckAndMutate implements ConditionalOperation<Boolean> {
  private static final ByteString MATCHED = ConditionalOperation.encodeTag(PREDICATE_MATCHED);
  private static final ByteString UNMATCHED = ConditionalOperation.encodeTag(PREDICATE_UNMATCHED);

  private final ByteString rowKey;
  private final ReadHints hints;
  private final RowPredicate predicate;
  private final Decision trueDecision;
  private final Decision falseDecision;
  private boolean isMatched;

  /** Validates both lists, so that an invalid request fails whatever the row holds. */
  public CheckAndMutate(
      MutationTranslator translator,
      ByteString rowKey,
      ReadHints hints,
      RowPredicate predicate,
      List<Mutation> trueMutations,
      List<Mutation> falseMutations,
      @Nullable WriteToken token)
      throws InvalidRequestException {
    ApiLimits.checkRowKey(rowKey);
    ApiLimits.checkMutationCount(
        "the longer of true_mutations and false_mutations",
        Math.max(trueMutations.size(), falseMutations.size()));
    this.rowKey = rowKey;
    this.hints = hints;
    this.predicate = predicate;
    trueDecision = encodeBranch(translator, rowKey, trueMutations, token, MATCHED);
    falseDecision = encodeBranch(translator, rowKey, falseMutations, token, UNMATCHED);
  }

  @Override
  public void readRow(RowResolver resolver, ReadBudget budget) throws IOException {
    Row row = resolver.readRow(rowKey.toByteArray(), hints, budget);
    isMatched = row != null && predicate.matchesRow(row);
  }

  @Override
  public Decision decide(long serverTimestamp) {
    return isMatched ? trueDecision : falseDecision;
  }

  @Override
  public Boolean parseResult(ByteString result) throws InvalidRequestException {
    if (!result.equals(MATCHED) && !result.equals(UNMATCHED)) {
      throw ConditionalOperation.createReusedTokenException();
    }
    return result.equals(MATCHED);
  }

  private static Decision encodeBranch(
      MutationTranslator translator,
      ByteString rowKey,
      List<Mutation> mutations,
      @Nullable WriteToken token,
      ByteString result)
      throws InvalidRequestException {
    EditEncoder edit = new EditEncoder();
    edit.beginEdit(rowKey, token, result);
    translator.addMutations(mutations, edit);
    return new Decision(edit, result);
  }
}
