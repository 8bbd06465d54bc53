package io.froe.protocol.rollup;

import com.google.protobuf.ByteString;
import io.froe.protocol.Rollup;
import io.froe.protocol.keys.KeyField;
import io.froe.protocol.keys.RowKeySchema;
import io.froe.protocol.keys.RowKeys;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Relates the row keys of a rollup to those of its source. Immutable.
 *
 * <p>Invariant: a summary's key has the same <i>prefix</i> as the keys of its samples. That is the
 * leading key fields that all identify the group, each with its delimiter; or the whole key, if
 * each row is a group. No prefix starts with another, so both tables have their prefixes in one
 * order.
 */
public final class RollupKeys {
  /** The last key field of a rollup, which bounds its rows. */
  public static final String PERIOD_FIELD = "period";

  /** The limit of a row key. */
  public static final int MAX_KEY_BYTES = 4096;

  private static final int DAY_LENGTH = "2027-01-09".length();
  private static final int MONTH_LENGTH = "2027-01".length();
  private static final int YEAR_LENGTH = "2027".length();

  private final boolean groupsByRow;
  private final ByteString delimiter;
  private final List<KeyField> groupFields = new ArrayList<>();
  private final List<KeyField> prefixFields = new ArrayList<>();
  private final int periodLength;

  /** {@code rollup} must have passed {@link RollupTables#checkDefinition}. */
  public RollupKeys(Rollup rollup) {
    groupsByRow = !rollup.hasKeySchema();
    delimiter = rollup.getKeySchema().getEncoding().getDelimitedBytes().getDelimiter();
    List<KeyField> fields =
        groupsByRow ? List.of() : new RowKeySchema(rollup.getKeySchema()).getFields();
    for (int fieldIndex : rollup.getGroupFieldIndexesList()) {
      if (fieldIndex == groupFields.size()) {
        prefixFields.add(fields.get(fieldIndex));
      }
      groupFields.add(fields.get(fieldIndex));
    }
    long intervalMinutes = TimeUnit.MICROSECONDS.toMinutes(rollup.getIntervalMicros());
    periodLength =
        intervalMinutes >= 60 ? YEAR_LENGTH : intervalMinutes >= 5 ? MONTH_LENGTH : DAY_LENGTH;
  }

  /** Returns null if {@code key} lacks a field or a delimiter of a prefix. */
  public @Nullable ByteString findPrefix(ByteString key) {
    if (groupsByRow) {
      return key;
    }
    int offset = 0;
    for (KeyField field : prefixFields) {
      // A number may contain the delimiter.
      offset = field.isNumeric() ? offset + Long.BYTES : findDelimiter(key, offset);
      offset += delimiter.size();
      if (offset > key.size()) {
        return null;
      }
    }
    return key.substring(0, offset);
  }

  /** Returns the exclusive end of the keys with {@code prefix}; empty is unbounded. */
  public ByteString getPrefixEnd(ByteString prefix) {
    return groupsByRow ? RowKeys.getSuccessor(prefix) : RowKeys.getPrefixEnd(prefix);
  }

  /** Returns the highest key up to {@code startKey} that divides no prefix's keys. */
  public ByteString alignStart(ByteString startKey) {
    return Objects.requireNonNullElse(findPrefix(startKey), startKey);
  }

  /** Returns the lowest end from {@code endKey} on that divides no prefix's keys. */
  public ByteString alignEnd(ByteString endKey) {
    ByteString prefix = findPrefix(endKey);
    return prefix == null || prefix.equals(endKey) ? endKey : getPrefixEnd(prefix);
  }

  /**
   * Returns the key of a summary.
   *
   * @param group the SQL values of the group's fields, or else the row key
   */
  public ByteString createSummaryKey(List<Object> group, long intervalStartMicros) {
    if (groupsByRow) {
      return (ByteString) group.get(0);
    }
    List<ByteString> parts = new ArrayList<>();
    for (int index = 0; index < groupFields.size(); index++) {
      Object value = group.get(index);
      if (value instanceof Long number) {
        parts.add(groupFields.get(index).encodeNumber(number));
      } else {
        parts.add(
            value instanceof String text ? ByteString.copyFromUtf8(text) : (ByteString) value);
      }
      parts.add(delimiter);
    }
    LocalDate date = LocalDate.ofEpochDay(TimeUnit.MICROSECONDS.toDays(intervalStartMicros));
    // The group omits a field of the source's key, so it fits. The period may fit only in part.
    int freeBytes = MAX_KEY_BYTES - parts.stream().mapToInt(ByteString::size).sum();
    int length = Math.max(0, Math.min(periodLength, freeBytes));
    parts.add(ByteString.copyFromUtf8(formatDate(date).substring(0, length)));
    return ByteString.copyFrom(parts);
  }

  /** The default delimiter of an ISO date may be that of the key. */
  private String formatDate(LocalDate date) {
    return delimiter.toStringUtf8().equals("-")
        ? date.toString().replace('-', '/')
        : date.toString();
  }

  /** Returns the size of {@code key} if no delimiter follows {@code startOffset}. */
  private int findDelimiter(ByteString key, int startOffset) {
    for (int offset = startOffset; offset < key.size(); offset++) {
      if (key.byteAt(offset) == delimiter.byteAt(0)
          && (delimiter.size() == 1 || key.substring(offset).startsWith(delimiter))) {
        return offset;
      }
    }
    return key.size();
  }
}
