package io.froe.client;

import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The entries of a client's MutateRows calls that the program may have cancelled unobserved, and
 * that can still be applied, by what they change.
 *
 * <p>Two writes conflict if they change a common column, unless each only aggregates there, or sets
 * other cells at timestamps of its own. A conditional write can depend on its whole row. An entry
 * is here only while its operation runs, so the library's timeouts bound the memory and the waits.
 * Thread-safe.
 */
final class OpenBatchEntries {
  /**
   * Has all entries that change anything in a scope, or only those that conflict with all others
   * there.
   *
   * @param scope a prefix of the family, the qualifier and the timestamp
   */
  private record Key(String tableName, ByteString row, List<?> scope, boolean isExclusive) {}

  /** The keys under which a write is found, and the keys of the writes that conflict with it. */
  private record WriteKeys(
      String tableName, ByteString row, Set<Key> ownKeys, Set<Key> conflictingKeys) {
    WriteKeys(String tableName, ByteString row) {
      this(tableName, row, new HashSet<>(), new HashSet<>());
    }

    /** Adds a change that commutes with all others in {@code scope} that are not exclusive. */
    void addSharedScope(List<?> scope) {
      for (int length = scope.size(); length >= 0; length--) {
        List<?> prefix = List.copyOf(scope.subList(0, length));
        if (!ownKeys.add(new Key(tableName, row, prefix, /* isExclusive= */ false))) {
          return;
        }
        conflictingKeys.add(new Key(tableName, row, prefix, /* isExclusive= */ true));
      }
    }

    void addExclusiveScope(List<?> scope) {
      addSharedScope(scope);
      ownKeys.add(new Key(tableName, row, scope, /* isExclusive= */ true));
      conflictingKeys.add(new Key(tableName, row, scope, /* isExclusive= */ false));
    }

    /**
     * A cell has no narrower scopes, so one key suffices. A server may truncate to milliseconds.
     */
    void addCell(String family, ByteString qualifier, long timestampMicros) {
      addSharedScope(List.of(family, qualifier));
      Key key =
          new Key(
              tableName,
              row,
              List.of(family, qualifier, timestampMicros / 1000),
              /* isExclusive= */ true);
      ownKeys.add(key);
      conflictingKeys.add(key);
    }

    void addAggregation(String family, Value qualifier) {
      if (qualifier.hasRawValue()) {
        addSharedScope(List.of(family, qualifier.getRawValue()));
      } else {
        addExclusiveScope(List.of(family));
      }
    }
  }

  /** Each future completes when all entries of its key have ended, and is then removed. */
  private final Map<Key, CompletableFuture<Void>> endsByKey = new ConcurrentHashMap<>();

  /**
   * Adds the entries of {@code request}, and returns a future that completes when the earlier
   * entries that conflict with them have ended.
   *
   * @param entryEnds has for each entry a future that completes when it has ended
   */
  CompletableFuture<Void> addBatch(
      MutateRowsRequest request, List<CompletableFuture<Void>> entryEnds) {
    List<WriteKeys> entries = createKeys(request);
    // The lock orders whole batches, so that no two wait for each other.
    synchronized (this) {
      CompletableFuture<Void> conflictsEnd = awaitKeys(mergeConflictingKeys(entries));
      for (int index = 0; index < entries.size(); index++) {
        for (Key key : entries.get(index).ownKeys()) {
          CompletableFuture<Void> end =
              endsByKey.merge(key, entryEnds.get(index), CompletableFuture::allOf);
          end.thenRun(() -> endsByKey.remove(key, end));
        }
      }
      return conflictsEnd;
    }
  }

  /** Returns a future that completes when the entries that conflict with a write have ended. */
  CompletableFuture<Void> awaitConflicts(Object request) {
    return awaitKeys(endsByKey.isEmpty() ? List.of() : listConflictingKeys(request));
  }

  private Collection<Key> listConflictingKeys(Object request) {
    if (request instanceof MutateRowRequest write) {
      return createKeys(write.getTableName(), write.getRowKey(), write.getMutationsList())
          .conflictingKeys();
    }
    if (request instanceof MutateRowsRequest batch) {
      return mergeConflictingKeys(createKeys(batch));
    }
    if (request instanceof CheckAndMutateRowRequest write) {
      return List.of(
          new Key(write.getTableName(), write.getRowKey(), List.of(), /* isExclusive= */ false));
    }
    if (request instanceof ReadModifyWriteRowRequest write) {
      WriteKeys keys = new WriteKeys(write.getTableName(), write.getRowKey());
      for (ReadModifyWriteRule rule : write.getRulesList()) {
        keys.addExclusiveScope(List.of(rule.getFamilyName(), rule.getColumnQualifier()));
      }
      return keys.conflictingKeys();
    }
    DropRowRangeRequest drop = (DropRowRangeRequest) request;
    return endsByKey.keySet().stream()
        .filter(
            key ->
                key.tableName().equals(drop.getName())
                    && key.row().startsWith(drop.getRowKeyPrefix()))
        .toList();
  }

  private CompletableFuture<Void> awaitKeys(Collection<Key> keys) {
    List<CompletableFuture<Void>> ends = new ArrayList<>();
    for (Key key : keys) {
      CompletableFuture<Void> end = endsByKey.get(key);
      if (end != null) {
        ends.add(end);
      }
    }
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }

  private static List<Key> mergeConflictingKeys(List<WriteKeys> entries) {
    return entries.stream().flatMap(entry -> entry.conflictingKeys().stream()).toList();
  }

  private static List<WriteKeys> createKeys(MutateRowsRequest request) {
    return request.getEntriesList().stream()
        .map(
            entry ->
                createKeys(request.getTableName(), entry.getRowKey(), entry.getMutationsList()))
        .toList();
  }

  private static WriteKeys createKeys(String tableName, ByteString row, List<Mutation> mutations) {
    WriteKeys keys = new WriteKeys(tableName, row);
    for (Mutation mutation : mutations) {
      switch (mutation.getMutationCase()) {
        case SET_CELL -> {
          Mutation.SetCell cell = mutation.getSetCell();
          if (cell.getTimestampMicros() >= 0) {
            keys.addCell(
                cell.getFamilyName(), cell.getColumnQualifier(), cell.getTimestampMicros());
          } else {
            keys.addExclusiveScope(List.of(cell.getFamilyName(), cell.getColumnQualifier()));
          }
        }
        case ADD_TO_CELL ->
            keys.addAggregation(
                mutation.getAddToCell().getFamilyName(),
                mutation.getAddToCell().getColumnQualifier());
        case MERGE_TO_CELL ->
            keys.addAggregation(
                mutation.getMergeToCell().getFamilyName(),
                mutation.getMergeToCell().getColumnQualifier());
        case DELETE_FROM_COLUMN -> {
          Mutation.DeleteFromColumn deletion = mutation.getDeleteFromColumn();
          keys.addExclusiveScope(List.of(deletion.getFamilyName(), deletion.getColumnQualifier()));
        }
        case DELETE_FROM_FAMILY ->
            keys.addExclusiveScope(List.of(mutation.getDeleteFromFamily().getFamilyName()));
        default -> keys.addExclusiveScope(List.of());
      }
    }
    return keys;
  }
}
