package io.froe.server.filter;

import static io.froe.protocol.keys.RowKeys.getSuccessor;

import com.google.bigtable.v2.ColumnRange;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The byte strings in {@code [start, end)}. A null end is unbounded. */
record ByteInterval(ByteString start, @Nullable ByteString end) {
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  static ByteInterval fromColumnRange(ColumnRange range) {
    return new ByteInterval(
        range.hasStartQualifierOpen()
            ? getSuccessor(range.getStartQualifierOpen())
            : range.getStartQualifierClosed(),
        switch (range.getEndQualifierCase()) {
          case END_QUALIFIER_CLOSED -> getSuccessor(range.getEndQualifierClosed());
          case END_QUALIFIER_OPEN -> range.getEndQualifierOpen();
          case ENDQUALIFIER_NOT_SET -> null;
        });
  }

  static ByteInterval fromValueRange(ValueRange range) {
    return new ByteInterval(
        range.hasStartValueOpen()
            ? getSuccessor(range.getStartValueOpen())
            : range.getStartValueClosed(),
        switch (range.getEndValueCase()) {
          case END_VALUE_CLOSED -> getSuccessor(range.getEndValueClosed());
          case END_VALUE_OPEN -> range.getEndValueOpen();
          case ENDVALUE_NOT_SET -> null;
        });
  }

  boolean contains(ByteString value) {
    return ORDER.compare(start, value) <= 0 && (end == null || ORDER.compare(value, end) < 0);
  }
}
