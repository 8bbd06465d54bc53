package io.froe.cli.transfer;

import com.google.common.base.Utf8;
import com.google.common.io.CountingInputStream;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * The text of an input file. A byte order mark overrides the given character set. Undecodable bytes
 * become an unpaired surrogate, so that {@link #encodeText} rejects them at their own line.
 */
final class TextInput extends FilterReader {
  private final CountingInputStream bytes;
  private long limitStart;
  private long limitBytes = 256 << 20;
  private char lastCharacter;

  private TextInput(InputStreamReader reader, CountingInputStream bytes) {
    super(reader);
    this.bytes = bytes;
  }

  static TextInput openFile(StableFile file, Charset charset) throws IOException {
    CountingInputStream bytes = new CountingInputStream(file.openStream());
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

  /** Bounds the memory of a parser: reads fail after {@code maxBytes} more bytes. */
  void limitNextBytes(long maxBytes) {
    limitStart = getPosition();
    limitBytes = maxBytes;
  }

  /** Returns a reader of the text after the first {@code lineCount} lines. */
  BufferedReader skipLines(int lineCount) throws IOException {
    BufferedReader reader = new BufferedReader(this);
    for (int index = 0; index < lineCount && reader.readLine() != null; index++) {
      limitNextBytes(limitBytes);
    }
    return reader;
  }

  /** Reads the whole text. */
  long countLines() throws IOException {
    BufferedReader reader = new BufferedReader(this);
    long lineCount = 0;
    for (; reader.readLine() != null; lineCount++) {
      limitNextBytes(limitBytes);
    }
    return lineCount;
  }

  /** Returns whether the text that has been read ends with a line feed. */
  boolean endsWithLineFeed() {
    return lastCharacter == '\n';
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (getPosition() - limitStart > limitBytes) {
      throw new IOException("the row is longer than the limit of " + limitBytes + " bytes");
    }
    int count = super.read(buffer, offset, length);
    if (count > 0) {
      lastCharacter = buffer[offset + count - 1];
    }
    return count;
  }
}
