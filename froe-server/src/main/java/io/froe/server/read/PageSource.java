package io.froe.server.read;

import com.google.protobuf.ByteString;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RowList;
import io.froe.protocol.ScanPage;
import io.froe.server.api.stream.PacedStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The messages of one {@code ReadPage} call. A page with a large row takes several, so that neither
 * end needs a buffer of the row's size, or serializes it at one go. Not thread-safe.
 */
public final class PageSource implements PacedStream.Source<RangeResponse> {
  /** A message ends at this size, which is above that of a page of small rows. */
  private static final int MESSAGE_BYTES = 640 << 10;

  private final CompletableFuture<RangeResponse> response;
  private boolean isFetched;

  public PageSource(CompletableFuture<RangeResponse> response) {
    this.response = response;
  }

  @Override
  public boolean hasNextBatch() {
    return !isFetched;
  }

  @Override
  public CompletableFuture<PacedStream.Batch<RangeResponse>> fetchBatch() {
    isFetched = true;
    return response.thenApply(
        whole -> new PacedStream.Batch<>(splitResponse(whole), whole.getSerializedSize()));
  }

  private static List<RangeResponse> splitResponse(RangeResponse whole) {
    if (!whole.hasPage() || whole.getSerializedSize() <= MESSAGE_BYTES) {
      return List.of(whole);
    }
    List<RangeResponse> messages = new ArrayList<>();
    RowList.Builder rows = RowList.newBuilder();
    int messageBytes = 0;
    for (ByteString part : whole.getPage().getRows().getPartsList()) {
      if (messageBytes >= MESSAGE_BYTES) {
        ScanPage.Builder page = ScanPage.newBuilder().setRows(rows).setIsContinued(true);
        messages.add(RangeResponse.newBuilder().setPage(page).build());
        rows.clear();
        messageBytes = 0;
      }
      rows.addParts(part);
      messageBytes += part.size();
    }
    messages.add(
        RangeResponse.newBuilder().setPage(whole.getPage().toBuilder().setRows(rows)).build());
    return messages;
  }
}
