package io.froe.sql.function;

import static io.froe.sql.value.SqlType.BYTES;
import static io.froe.sql.value.SqlType.FLOAT32;
import static io.froe.sql.value.SqlType.FLOAT64;
import static io.froe.sql.value.SqlType.INT64;
import static io.froe.sql.value.SqlType.STRING;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Functions that decode the bytes of cells. */
final class EncodingFunctions {
  private static final CharMatcher ASCII_WHITESPACE = CharMatcher.anyOf(" \t\n\u000b\f\r");

  private EncodingFunctions() {}

  static void addFunctions(FunctionCatalog catalog) {
    catalog.addUnary(
        "TO_INT64", BYTES, INT64, (ByteString bytes) -> decodeBigEndian(bytes, Long.BYTES));
    catalog.addUnary(
        "TO_FLOAT64",
        BYTES,
        FLOAT64,
        (ByteString bytes) -> Double.longBitsToDouble(decodeBigEndian(bytes, Long.BYTES)));
    catalog.addUnary(
        "TO_FLOAT32",
        BYTES,
        FLOAT32,
        (ByteString bytes) ->
            (double) Float.intBitsToFloat((int) decodeBigEndian(bytes, Float.BYTES)));
    catalog.addOverload(
        "SAFE_CONVERT_BYTES_TO_STRING",
        Overload.createUnary(BYTES, STRING, EncodingFunctions::decodeUtf8).reserveArgumentCopies());
    addTextEncoding(
        catalog,
        "HEX",
        HexFormat.of()::formatHex,
        text -> HexFormat.of().parseHex(text.length() % 2 == 0 ? text : "0" + text));
    addTextEncoding(
        catalog,
        "BASE64",
        Base64.getEncoder()::encodeToString,
        text -> Base64.getDecoder().decode(ASCII_WHITESPACE.removeFrom(text)));
    for (SqlType type : List.of(STRING, BYTES)) {
      catalog.addWithDefault(
          "JSON_VALUE", "$", new Overload(List.of(type, STRING), STRING, JsonValueEvaluator::new));
    }
  }

  private static void addTextEncoding(
      FunctionCatalog catalog,
      String name,
      Function<byte[], String> encoder,
      Function<String, byte[]> decoder) {
    catalog.addOverload(
        "TO_" + name,
        Overload.createStrict(
            List.of(BYTES),
            STRING,
            (values, meter) -> {
              meter.allocateBytes(QueryMeter.estimateShallowBytes(values[0]));
              meter.reserveCopies(values[0]);
              return encoder.apply(((ByteString) values[0]).toByteArray());
            }));
    catalog.addOverload(
        "FROM_" + name,
        Overload.createUnary(
                STRING,
                BYTES,
                (String text) -> {
                  try {
                    return UnsafeByteOperations.unsafeWrap(decoder.apply(text));
                  } catch (IllegalArgumentException e) {
                    throw QueryException.createEvaluationError(
                        "cannot decode " + ValueText.formatLiteral(STRING, text) + " as " + name);
                  }
                })
            .reserveArgumentCopies());
  }

  /** Each invalid byte becomes U+FFFD, where Java has one for a whole truncated character. */
  private static String decodeUtf8(ByteString bytes) {
    if (bytes.isValidUtf8()) {
      return bytes.toStringUtf8();
    }
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = bytes.asReadOnlyByteBuffer();
    CharBuffer output = CharBuffer.allocate(bytes.size());
    while (decoder.decode(input, output, /* endOfInput= */ true).isError()) {
      input.position(input.position() + 1);
      output.put('\ufffd');
    }
    return output.flip().toString();
  }

  private static long decodeBigEndian(ByteString bytes, int expectedLength) {
    if (bytes.size() != expectedLength) {
      throw QueryException.createEvaluationError(
          "the value "
              + ValueText.formatLiteral(BYTES, bytes)
              + " has "
              + bytes.size()
              + " bytes, expected a big-endian number of "
              + expectedLength
              + "; decode text with CAST(CAST(x AS STRING) AS FLOAT64)");
    }
    long word = 0;
    for (int index = 0; index < expectedLength; index++) {
      word = (word << Byte.SIZE) | (bytes.byteAt(index) & 0xff);
    }
    return word;
  }
}
