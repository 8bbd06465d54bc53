package io.froe.cli.transfer;

import com.google.common.base.Utf8;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.ByteString;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * The text of an input file. A byte order mark overrides the given character set. Undecodable bytes
 * become an unpaired surrogate, so that {@link #encodeText} rejects them at their own line.
 */
final class TextInput extends FilterReader {
  /** Fits a value of the largest size in base64. */
  private static final long MAX_ROW_BYTES = 256 << 20;

  private final CountingInputStream bytes;
  private long rowStart;

  private TextInput(InputStreamReader reader, CountingInputStream bytes) {
    super(reader);
    this.bytes = bytes;
  }

  static TextInput openFile(Path file, Charset charset) throws IOException {
    CountingInputStream bytes = new CountingInputStream(Files.newInputStream(file));
    BOMInputStream input =
        BOMInputStream.builder()
            .setInputStream(bytes)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset actual = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : charset;
    return new TextInput(
        new InputStreamReader(
            input,
            actual
                .newDecoder()
                .replaceWith(String.valueOf(Character.MAX_LOW_SURROGATE))
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)),
        bytes);
  }

  /** Returns {@code text} in UTF-8. */
  static ByteString encodeText(String text) {
    try {
      var unused = Utf8.encodedLength(text);
    } catch (IllegalArgumentException unpairedSurrogate) {
      throw new IllegalArgumentException(
          "the text is not valid in its encoding; name that with --encoding, such as windows-1252",
          unpairedSurrogate);
    }
    return ByteString.copyFromUtf8(text);
  }

  long getPosition() {
    return bytes.getCount();
  }

  /** Restarts the count that bounds the memory of one row. */
  void startRow() {
    rowStart = getPosition();
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (getPosition() - rowStart > MAX_ROW_BYTES) {
      throw new IOException("the row is longer than the limit of " + MAX_ROW_BYTES + " bytes");
    }
    return super.read(buffer, offset, length);
  }
}
