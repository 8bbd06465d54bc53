package io.froe.client.dispatch;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.froe.protocol.RangeRequest;
import java.util.Collection;

/**
 * Checks the nesting of a request's values and unknown fields before it is sent. Protobuf parses
 * 100 levels, and a deeper message would fail all that share its batch or its stream.
 */
final class MessageDepth {
  /** Above the depth of any valid request. */
  static final int MAX_DEPTH = 80;

  private MessageDepth() {}

  /** Inspects a SetCell mutation without reflection. */
  static boolean exceedsLimit(MutateRowsRequest.Entry entry) {
    if (isTooSmall(entry.getSerializedSize(), MAX_DEPTH)) {
      return false;
    }
    for (Mutation mutation : entry.getMutationsList()) {
      boolean isFlat =
          mutation.hasSetCell()
              && mutation.getUnknownFields().isEmpty()
              && mutation.getSetCell().getUnknownFields().isEmpty();
      if (!isFlat && exceedsDepth(mutation, MAX_DEPTH)) {
        return true;
      }
    }
    return exceedsDepth(entry.getUnknownFields(), MAX_DEPTH)
        || exceedsDepth(entry.getIdempotency(), MAX_DEPTH);
  }

  /** Omits the intervals of a scan, which Froe has built itself. */
  static boolean exceedsLimit(RangeRequest request) {
    return exceedsDepth(request.hasScan() ? request.getScan().getFilter() : request, MAX_DEPTH);
  }

  private static boolean exceedsDepth(Object value, int remainingDepth) {
    if (remainingDepth < 0) {
      return true;
    }
    if (value instanceof Message message) {
      return !isTooSmall(message.getSerializedSize(), remainingDepth)
          && (exceedsDepth(message.getUnknownFields(), remainingDepth)
              || exceedsDepth(message.getAllFields().values(), remainingDepth - 1));
    }
    if (value instanceof UnknownFieldSet fields) {
      return !fields.isEmpty()
          && fields.asMap().values().stream()
              .anyMatch(field -> exceedsDepth(field.getGroupList(), remainingDepth - 1));
    }
    return value instanceof Collection<?> elements
        && elements.stream().anyMatch(element -> exceedsDepth(element, remainingDepth));
  }

  /** Each level takes at least two bytes. */
  private static boolean isTooSmall(int serializedBytes, int depth) {
    return serializedBytes <= 2 * depth;
  }
}
