package io.froe.client.dispatch;

import com.google.protobuf.ByteString;
import io.froe.protocol.RangeResponse;
import io.froe.protocol.RowList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the messages of one {@code ReadPage} call, without copying parts. Not thread-safe. */
final class PageAssembler {
  private final List<ByteString> parts = new ArrayList<>();

  /** Returns the whole response after its last message, and otherwise null. */
  @Nullable RangeResponse addMessage(RangeResponse message) {
    if (parts.isEmpty() && !message.getPage().getIsContinued()) {
      return message;
    }
    parts.addAll(message.getPage().getRows().getPartsList());
    return message.getPage().getIsContinued()
        ? null
        : RangeResponse.newBuilder()
            .setPage(message.getPage().toBuilder().setRows(RowList.newBuilder().addAllParts(parts)))
            .build();
  }
}
