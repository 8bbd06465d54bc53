package io.froe.coordinator.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.froe.protocol.version.PreviousSchema;
import io.grpc.Status;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps every message of the catalog readable by all of its receivers. Requests are parsed with
 * their unknown fields, whose size and depth no validation sees, so those of Google's messages are
 * discarded. An unknown field of one of Froe's own messages comes from a newer release, and is
 * refused instead.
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

  /** Throws if the message has a field of a newer release. */
  public static <T extends Message> T parseStored(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    T message = parseMessage(parser, bytes.newCodedInput(), MAX_STORED_DEPTH);
    // Reflection would slow down every takeover.
    if (message.getSerializedSize() != bytes.size()) {
      CodedInputStream input = bytes.newCodedInput();
      input.setRecursionLimit(MAX_STORED_DEPTH);
      Optional<String> unknownField = findUnknownField(parser.parseFrom(input));
      if (unknownField.isPresent()) {
        throw new InvalidProtocolBufferException(unknownField.get());
      }
    }
    return message;
  }

  /**
   * Throws a status exception if storing {@code message} would erase a field of a newer release.
   */
  public static void checkKnownFields(Message message) {
    findUnknownField(message)
        .ifPresent(
            field -> {
              throw RequestErrors.createError(Status.FAILED_PRECONDITION, "%s", field);
            });
  }

  private static Optional<String> findUnknownField(Object value) {
    if (value instanceof Collection<?> elements) {
      return elements.stream().flatMap(element -> findUnknownField(element).stream()).findFirst();
    }
    if (!(value instanceof Message message) || !PreviousSchema.isOwnMessage(message)) {
      return Optional.empty();
    }
    Set<Integer> numbers = message.getUnknownFields().asMap().keySet();
    return numbers.isEmpty()
        ? findUnknownField(message.getAllFields().values())
        : Optional.of(
            "%s has fieldNumbers=%s of a newer release"
                .formatted(message.getDescriptorForType().getFullName(), numbers));
  }

  private static <T extends Message> T parseMessage(
      Parser<T> parser, CodedInputStream input, int maxDepth)
      throws InvalidProtocolBufferException {
    input.setRecursionLimit(maxDepth);
    return DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
  }
}
