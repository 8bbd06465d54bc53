package io.froe.storage.range.state;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot from which one attempt of a conditional write computes its edit. The writer commits
 * or aborts the transaction, and then closes it. Compared by identity.
 */
public final class RowTransaction implements TransactionStart, AutoCloseable {
  final PendingWrite write;
  private final RangeView view;

  /** The last edit in the snapshot, which need not be durable yet. */
  private final long counter;

  private final long serverTimestamp;

  /** Completes at the close; null if the transaction does not reserve its row. */
  private final @Nullable CompletableFuture<Void> reservation;

  RowTransaction(
      PendingWrite write,
      RangeView view,
      long counter,
      long serverTimestamp,
      @Nullable CompletableFuture<Void> reservation) {
    this.write = write;
    this.view = view;
    this.counter = counter;
    this.serverTimestamp = serverTimestamp;
    this.reservation = reservation;
  }

  @Override
  public void close() {
    view.close();
    if (reservation != null) {
      reservation.complete(null);
    }
  }

  public RangeView getView() {
    return view;
  }

  public long getCounter() {
    return counter;
  }

  public long getServerTimestamp() {
    return serverTimestamp;
  }

  public @Nullable CompletableFuture<Void> getReservation() {
    return reservation;
  }
}
