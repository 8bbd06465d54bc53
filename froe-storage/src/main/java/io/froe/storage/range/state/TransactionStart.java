package io.froe.storage.range.state;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;

/** The outcome of {@link RangeStateMachine#beginTransaction}. */
public sealed interface TransactionStart
    permits RowTransaction, TransactionStart.Duplicate, TransactionStart.RowReserved {
  /** The range has already applied the token, with this result. */
  record Duplicate(ByteString result) implements TransactionStart {}

  /** Another transaction has reserved the row until {@code release} completes. */
  record RowReserved(CompletableFuture<Void> release) implements TransactionStart {}
}
