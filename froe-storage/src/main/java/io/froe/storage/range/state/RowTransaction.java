package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import io.froe.storage.token.WriteToken;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot from which one attempt of a conditional write computes its edit. The writer commits
 * or aborts the transaction, and then closes it. Compared by identity.
 */
public final class RowTransaction implements TransactionStart, AutoCloseable {
  final ByteString rowKey;
  final @Nullable WriteToken token;
  private final RangeView view;

  /** The last edit in the snapshot, which need not be durable yet. */
  private final long counter;

  private final long serverTimestamp;

  /** Completes at the close; null if the transaction does not reserve its row. */
  private final @Nullable CompletableFuture<Void> reservation;

  RowTransaction(
      ByteString rowKey,
      @Nullable WriteToken token,
      RangeView view,
      long counter,
      long serverTimestamp,
      @Nullable CompletableFuture<Void> reservation) {
    this.rowKey = rowKey;
    this.token = token;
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
