package io.froe.sql.value;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serializes rows and partial aggregates for a {@link ValueReader} that knows their types. Not
 * thread-safe.
 */
public final class ValueWriter {
  private static final int BUFFER_BYTES = 512;

  private final ByteString.Output bytes = ByteString.newOutput();
  private final CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
  private final QueryMeter meter;
  private final boolean isPreviousDialect;

  /** The output counts as retained memory of {@code meter}. */
  public ValueWriter(QueryMeter meter, boolean isPreviousDialect) {
    this.meter = meter;
    this.isPreviousDialect = isPreviousDialect;
  }

  /** Returns whether states must have the form of cluster version 5. */
  public boolean isPreviousDialect() {
    return isPreviousDialect;
  }

  public void writeLong(long value) {
    meter.retainBytes(CodedOutputStream.computeSInt64SizeNoTag(value));
    try {
      output.writeSInt64NoTag(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void writeDouble(double value) {
    // Round numbers end with zero bytes.
    writeLong(Long.reverseBytes(Double.doubleToRawLongBits(value)));
  }

  public void writeValue(@Nullable Object value) {
    writeLong(value == null ? 0 : 1);
    if (value instanceof Long number) {
      writeLong(number);
    } else if (value instanceof Double number) {
      writeDouble(number);
    } else if (value instanceof Boolean isTrue) {
      writeLong(isTrue ? 1 : 0);
    } else if (value instanceof String text) {
      writeBytes(ByteString.copyFromUtf8(text));
    } else if (value instanceof ByteString content) {
      writeBytes(content);
    } else if (value != null) {
      List<?> elements = (List<?>) value;
      writeLong(elements.size());
      elements.forEach(this::writeValue);
    }
  }

  public void writeRow(Object[] row) {
    for (Object value : row) {
      writeValue(value);
    }
  }

  public ByteString finishOutput() {
    try {
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  private void writeBytes(ByteString content) {
    meter.retainBytes(CodedOutputStream.computeBytesSizeNoTag(content));
    try {
      output.writeBytesNoTag(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
