package io.froe.protocol.keys;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.admin.v2.Type;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A field of a {@link RowKeySchema}. Its values are byte strings, strings, or longs for integers
 * and microseconds.
 *
 * @param isOrderedCode whether a number has the variable-length encoding instead of 8 big-endian
 *     bytes
 */
public record KeyField(String name, Type.KindCase kind, boolean isOrderedCode) {
  private static final String NAME_PATTERN = "[-_.a-zA-Z0-9]{1,64}";
  private static final int MAX_ORDERED_CODE_BYTES = 10;

  /** Of each byte of an ordered code, one bit belongs to the unary length prefix. */
  private static final int VALUE_BITS_PER_BYTE = 7;

  @SuppressWarnings("deprecation") // Older clients send utf8_raw.
  static KeyField convertField(Type.Struct.Field field) {
    Type type = field.getType();
    Type.Int64.Encoding number =
        type.hasTimestampType()
            ? type.getTimestampType().getEncoding().getUnixMicrosInt64()
            : type.getInt64Type().getEncoding();
    Type.String.Encoding string = type.getStringType().getEncoding();
    checkArgument(
        field.getFieldName().matches(NAME_PATTERN),
        "field_name='%s' does not match %s",
        field.getFieldName(),
        NAME_PATTERN);
    checkArgument(
        type.hasBytesType()
            || string.hasUtf8Bytes()
            || string.hasUtf8Raw()
            || number.hasBigEndianBytes()
            || number.hasOrderedCodeBytes(),
        "field=%s must have the type bytes, or string, int64 or timestamp with an encoding",
        field.getFieldName());
    return new KeyField(field.getFieldName(), type.getKindCase(), number.hasOrderedCodeBytes());
  }

  public boolean isNumeric() {
    return kind == Type.KindCase.INT64_TYPE || kind == Type.KindCase.TIMESTAMP_TYPE;
  }

  public ByteString encodeNumber(long value) {
    if (!isOrderedCode) {
      return ByteString.copyFrom(Longs.toByteArray(value));
    }
    BigInteger number = BigInteger.valueOf(value);
    int length = number.bitLength() / VALUE_BITS_PER_BYTE + 1;
    BigInteger code = number.xor(createLengthPrefix(length));
    byte[] bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = code.shiftRight(Byte.SIZE * (length - 1 - index)).byteValue();
    }
    return ByteString.copyFrom(bytes);
  }

  /** Returns the length of the number with which {@code bytes} starts. */
  int measureNumber(ByteString bytes) {
    if (!isOrderedCode || bytes.isEmpty()) {
      return Long.BYTES;
    }
    int header = (bytes.byteAt(0) << 24) | (bytes.size() > 1 ? (bytes.byteAt(1) & 0xff) << 16 : 0);
    return Math.min(
        MAX_ORDERED_CODE_BYTES, Integer.numberOfLeadingZeros(header < 0 ? ~header : header));
  }

  /** Returns null if {@code bytes} is not the encoding of a value. */
  @Nullable Object decodeValue(ByteString bytes) {
    if (kind == Type.KindCase.BYTES_TYPE) {
      return bytes;
    }
    if (kind == Type.KindCase.STRING_TYPE) {
      return bytes.isValidUtf8() ? bytes.toStringUtf8() : null;
    }
    if (bytes.size() != measureNumber(bytes)) {
      return null;
    }
    if (!isOrderedCode) {
      return Longs.fromByteArray(bytes.toByteArray());
    }
    BigInteger number =
        new BigInteger(1, bytes.toByteArray()).xor(createLengthPrefix(bytes.size()));
    int paddingBits = Math.max(0, Long.SIZE - Byte.SIZE * bytes.size());
    long value = (number.longValue() << paddingBits) >> paddingBits;
    return encodeNumber(value).equals(bytes) ? value : null;
  }

  private static BigInteger createLengthPrefix(int length) {
    return BigInteger.valueOf((1L << length) - 1).shiftLeft(VALUE_BITS_PER_BYTE * length);
  }
}
