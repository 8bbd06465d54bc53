package io.froe.client;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.Row;
import io.froe.client.dispatch.Dispatcher;
import io.froe.client.scan.PageScanner;
import io.froe.client.status.FroeException;
import io.froe.protocol.ScanPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result of any size in bounded memory. It holds nothing on the servers, so it need not be
 * closed or read to its end.
 *
 * <p>Not thread-safe: the next call may start when the previous future has completed.
 */
public final class RowScanner {
  private final Dispatcher dispatcher;
  private final ReadRowsRequest request;
  private final LongSupplier deadlineSupplier;
  private @Nullable PageScanner pages;

  RowScanner(Dispatcher dispatcher, ReadRowsRequest request, LongSupplier deadlineSupplier) {
    this.dispatcher = dispatcher;
    this.request = request;
    this.deadlineSupplier = deadlineSupplier;
  }

  /** Returns the next rows in scan order, or an empty list at the end. */
  public CompletableFuture<List<Row>> readNextRows() {
    return readRows(/* readsToEnd= */ false);
  }

  /** Returns all remaining rows in one list. */
  public CompletableFuture<List<Row>> readRemainingRows() {
    return readRows(/* readsToEnd= */ true);
  }

  /**
   * Passes all remaining cells to {@code visitor}, at a fraction of the cost of building rows. An
   * exception from the visitor ends the scan and fails the future.
   */
  public CompletableFuture<Void> visitRemainingCells(CellVisitor visitor) {
    return consumePages(
        page -> {
          ChunkDecoder.visitPage(page, visitor, /* isAliasing= */ true);
          return true;
        });
  }

  private CompletableFuture<List<Row>> readRows(boolean readsToEnd) {
    List<Row> rows = new ArrayList<>();
    return consumePages(
            page -> {
              rows.addAll(RowAssembler.parseRows(page));
              return readsToEnd || rows.isEmpty();
            })
        .thenApply(unused -> rows);
  }

  private CompletableFuture<Void> consumePages(Predicate<ScanPage> consumer) {
    if (pages == null) {
      try {
        pages = new PageScanner(dispatcher, request, deadlineSupplier);
      } catch (FroeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
    return pages.consumePages(consumer);
  }
}
