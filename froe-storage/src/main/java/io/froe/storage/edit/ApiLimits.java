package io.froe.storage.edit;

import com.google.protobuf.ByteString;

/** The size limits of the Bigtable API for writes. */
public final class ApiLimits {
  public static final int MAX_ROW_KEY_BYTES = 4 << 10;
  public static final int MAX_QUALIFIER_BYTES = 16 << 10;
  public static final int MAX_VALUE_BYTES = 100 << 20;
  public static final int MAX_MUTATION_COUNT = 100_000;

  /** The size of one row's mutations as stored, each with its own copy of the row key. */
  public static final int MAX_EDIT_BYTES = 210 << 20;

  private ApiLimits() {}

  public static void checkRowKey(ByteString rowKey) throws InvalidRequestException {
    if (rowKey.isEmpty()) {
      throw InvalidRequestException.formatInvalidArgument("row_key must not be empty");
    }
    checkSize("row_key", rowKey.size(), MAX_ROW_KEY_BYTES);
  }

  public static void checkQualifier(ByteString qualifier) throws InvalidRequestException {
    checkSize("column_qualifier", qualifier.size(), MAX_QUALIFIER_BYTES);
  }

  /** Checks the length of the list in {@code fieldName}, which must not be empty. */
  public static void checkMutationCount(String fieldName, int count)
      throws InvalidRequestException {
    if (count == 0 || count > MAX_MUTATION_COUNT) {
      throw InvalidRequestException.formatInvalidArgument(
          "%s has count=%d elements, expected 1 to %d", fieldName, count, MAX_MUTATION_COUNT);
    }
  }

  /** Checks the stored size of a write against the API's limit and a server's own. */
  public static void checkEditSize(long size, long maxEditBytes) throws InvalidRequestException {
    checkSize("the write to one row", size, MAX_EDIT_BYTES);
    if (size > maxEditBytes) {
      throw InvalidRequestException.formatInvalidArgument(
              "the write to one row has size=%d bytes, which exceeds maxEditBytes=%d, the limit at this"
                  + " server.memory",
              size, maxEditBytes)
          .markServerSpecific();
    }
  }

  static void checkSize(String fieldName, long size, int maxSize) throws InvalidRequestException {
    if (size > maxSize) {
      throw InvalidRequestException.formatInvalidArgument(
          "%s has size=%d bytes, which exceeds the limit of %d bytes", fieldName, size, maxSize);
    }
  }
}
