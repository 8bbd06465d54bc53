package io.froe.storage.range.write;

import com.google.protobuf.ByteString;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.RowResolver;
import java.io.IOException;

/**
 * A write whose edit and reply depend on the content of its row. One task uses it, once.
 *
 * <p>The reply passes through a stored form, the result, which a repeated token gets again. Its
 * first byte is one of the tags below.
 *
 * @param <R> the type of the reply
 */
interface ConditionalOperation<R> {
  byte PREDICATE_UNMATCHED = 0;
  byte PREDICATE_MATCHED = 1;

  /** Followed by a serialized {@code ReadModifyWriteRowResponse}. */
  byte MODIFIED_CELLS = 2;

  /** Followed by the UTF-8 message of an {@code INVALID_ARGUMENT} error. */
  byte INVALID_OPERAND = 3;

  /** An edit, which may have no mutation, and its result. */
  record Decision(EditEncoder edit, ByteString result) {}

  /** Reads what {@link #decide} needs. A later call replaces what an earlier one read. */
  void readRow(RowResolver resolver, ReadBudget budget) throws InvalidRequestException, IOException;

  /** Returns the edit for the row as it was last read. */
  Decision decide(long serverTimestamp);

  /** Converts the result of this operation, or of the first operation with the same token. */
  R parseResult(ByteString result) throws InvalidRequestException;

  static ByteString encodeTag(byte tag) {
    return ByteString.copyFrom(new byte[] {tag});
  }

  static InvalidRequestException createReusedTokenException() {
    return InvalidRequestException.formatInvalidArgument(
        "the idempotency token was already used for another kind of write");
  }
}
