package io.froe.client.dispatch.connection;

import com.google.protobuf.ByteString;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.Rejection;
import io.froe.protocol.RowList;
import io.froe.runtime.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the messages of one {@code ReadPage} call, without copying parts. Thread-safe. */
final class PageAssembler {
  private final List<ByteString> parts = new ArrayList<>();
  private final @Nullable MemoryBudget budget;
  private long reservedBytes;
  private boolean isDiscarding;

  /** A page that does not fit {@code budget} becomes a rejection, which the caller retries. */
  PageAssembler(@Nullable MemoryBudget budget) {
    this.budget = budget;
  }

  /** Frees the memory, and ignores the parts of later messages. */
  synchronized void discardParts() {
    isDiscarding = true;
    parts.clear();
    if (budget != null && reservedBytes > 0) {
      budget.releaseBytes(reservedBytes);
      reservedBytes = 0;
    }
  }

  /** Returns the whole response after its last message, and otherwise null. */
  synchronized @Nullable RangeResponse addMessage(RangeResponse message) {
    if (!isDiscarding && parts.isEmpty() && !message.getPage().getIsContinued()) {
      return message;
    }
    if (isDiscarding || (budget != null && !budget.tryReserveBytes(message.getSerializedSize()))) {
      discardParts();
      Rejection.Builder rejection =
          Rejection.newBuilder()
              .setReason(Rejection.Reason.UNAVAILABLE)
              .setMessage("the forwarding server is overloaded: " + budget);
      return message.getPage().getIsContinued()
          ? null
          : RangeResponse.newBuilder().setRejection(rejection).build();
    }
    reservedBytes += message.getSerializedSize();
    parts.addAll(message.getPage().getRows().getPartsList());
    return message.getPage().getIsContinued()
        ? null
        : RangeResponse.newBuilder()
            .setPage(message.getPage().toBuilder().setRows(RowList.newBuilder().addAllParts(parts)))
            .build();
  }
}
