package io.froe.sql.value;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.froe.sql.value.SqlType.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the output of a {@link ValueWriter}, which a client may have altered in a resume token. Not
 * thread-safe.
 */
public final class ValueReader {
  /** One array is faster to read than the parts of a page, but doubles its heap. */
  private static final int MAX_COPIED_BYTES = 4 << 20;

  private final CodedInputStream input;
  private final QueryMeter meter;
  private final boolean isPreviousDialect;

  public ValueReader(ByteString bytes, QueryMeter meter, boolean isPreviousDialect) {
    meter.allocateBytes(bytes.size());
    input =
        bytes.size() > MAX_COPIED_BYTES
            ? bytes.newCodedInput()
            : CodedInputStream.newInstance(bytes.toByteArray());
    this.meter = meter;
    this.isPreviousDialect = isPreviousDialect;
  }

  /** See {@link ValueWriter#isPreviousDialect}. */
  public boolean isPreviousDialect() {
    return isPreviousDialect;
  }

  public boolean isAtEnd() throws IOException {
    return input.isAtEnd();
  }

  public long readLong() throws IOException {
    return input.readSInt64();
  }

  public double readDouble() throws IOException {
    return Double.longBitsToDouble(Long.reverseBytes(readLong()));
  }

  public @Nullable Object readValue(SqlType type) throws IOException {
    if (readLong() == 0) {
      return null;
    }
    return switch (type.kind()) {
      case BOOL -> readLong() != 0;
      case FLOAT32, FLOAT64 -> readDouble();
      case STRING -> input.readStringRequireUtf8();
      case BYTES -> input.readBytes();
      case ARRAY, MAP, STRUCT -> readElements(type);
      default -> readLong();
    };
  }

  public Object[] readRow(List<SqlType> types) throws IOException {
    Object[] row = new Object[types.size()];
    for (int index = 0; index < row.length; index++) {
      row[index] = readValue(types.get(index));
    }
    return row;
  }

  public Object readNonNullValue(SqlType type) throws IOException {
    Object value = readValue(type);
    if (value == null) {
      throw new IOException("a value of type=" + type + " is NULL");
    }
    return value;
  }

  private List<Object> readElements(SqlType type) throws IOException {
    long count = readLong();
    boolean isStruct = type.kind() == Kind.STRUCT;
    if (isStruct && count != type.fields().size()) {
      throw new IOException("a value of type=" + type + " has fieldCount=" + count);
    }
    List<Object> elements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      meter.allocateBytes(QueryMeter.OBJECT_BYTES);
      Object element = readValue(type.getFieldType(isStruct ? index : 0));
      if (type.kind() == Kind.MAP && (element == null || ((List<?>) element).contains(null))) {
        throw new IOException("a map has a NULL entry");
      }
      elements.add(element);
    }
    return elements;
  }
}
