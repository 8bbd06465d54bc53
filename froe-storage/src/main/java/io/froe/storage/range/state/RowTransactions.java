package io.froe.storage.range.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The running transactions of a range whose rows have not changed since their snapshots. Each
 * occupies a thread, so the list is short, and usually empty. Not thread-safe.
 */
final class RowTransactions {
  private final List<RowTransaction> validTransactions = new ArrayList<>(0);

  void addTransaction(RowTransaction transaction) {
    validTransactions.add(transaction);
  }

  /** Returns whether {@code transaction} was still valid. */
  @CanIgnoreReturnValue
  boolean removeTransaction(RowTransaction transaction) {
    return validTransactions.remove(transaction);
  }

  void invalidateRow(ByteString rowKey) {
    if (!validTransactions.isEmpty()) {
      validTransactions.removeIf(transaction -> transaction.write.rowKey().equals(rowKey));
    }
  }

  void invalidateAll() {
    validTransactions.clear();
  }

  @Nullable CompletableFuture<Void> findReservation(ByteString rowKey) {
    for (int index = 0; index < validTransactions.size(); index++) {
      RowTransaction transaction = validTransactions.get(index);
      if (transaction.getReservation() != null && transaction.write.rowKey().equals(rowKey)) {
        return transaction.getReservation();
      }
    }
    return null;
  }

  List<CompletableFuture<Void>> getReservations() {
    return validTransactions.stream()
        .map(transaction -> transaction.getReservation())
        .filter(Objects::nonNull)
        .toList();
  }
}
