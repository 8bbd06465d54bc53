package io.froe.coordinator.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.Status;

/**
 * Keeps every message of the catalog readable by all of its receivers. Requests are parsed with
 * their unknown fields, whose size and depth no validation sees, so the catalog holds none.
 */
public final class CatalogMessages {
  /** Protobuf parses 100 levels. The rest is for the messages that enclose a record's parts. */
  private static final int MAX_NEW_DEPTH = 90;

  /** Earlier releases stored requests of 100 levels inside further messages. */
  private static final int MAX_STORED_DEPTH = 120;

  private CatalogMessages() {}

  /**
   * Returns {@code message} without unknown fields. Throws a status exception if it is too deep.
   */
  public static <T extends Message> T normalizeMessage(Parser<T> parser, T message) {
    try {
      return parseMessage(parser, message.toByteString().newCodedInput(), MAX_NEW_DEPTH);
    } catch (InvalidProtocolBufferException e) {
      throw RequestErrors.createError(
          Status.INVALID_ARGUMENT,
          "the request is nested deeper than the limit of %s messages",
          MAX_NEW_DEPTH);
    }
  }

  /** Parses a stored message, without its unknown fields. */
  public static <T extends Message> T parseStored(Parser<T> parser, CodedInputStream input)
      throws InvalidProtocolBufferException {
    return parseMessage(parser, input, MAX_STORED_DEPTH);
  }

  private static <T extends Message> T parseMessage(
      Parser<T> parser, CodedInputStream input, int maxDepth)
      throws InvalidProtocolBufferException {
    input.setRecursionLimit(maxDepth);
    return DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
  }
}
