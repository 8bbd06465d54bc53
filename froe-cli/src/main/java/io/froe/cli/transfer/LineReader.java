package io.froe.cli.transfer;

import java.io.IOException;
import java.io.Reader;

/** Presents each line of its input as a stream of its own, so that no line is held in memory. */
final class LineReader extends Reader {
  private final Reader input;
  private final char[] buffer = new char[8192];
  private int position;
  private int limit;
  private long lineNumber;

  LineReader(Reader input) {
    this.input = input;
  }

  /** Discards the rest of the current line. Returns false if no line follows. */
  boolean startNextLine() throws IOException {
    while (lineNumber > 0 && fillBuffer()) {
      char character = buffer[position++];
      if (character == '\r' && fillBuffer() && buffer[position] == '\n') {
        position++;
      }
      if (isTerminator(character)) {
        break;
      }
    }
    lineNumber++;
    return fillBuffer();
  }

  /** Skips the whitespace at the current position. Returns whether the line has more characters. */
  boolean skipWhitespace() throws IOException {
    for (; fillBuffer() && !isTerminator(buffer[position]); position++) {
      if (!Character.isWhitespace(buffer[position])) {
        return true;
      }
    }
    return false;
  }

  long getLineNumber() {
    return lineNumber;
  }

  @Override
  public int read(char[] output, int offset, int length) throws IOException {
    if (!fillBuffer() || isTerminator(buffer[position])) {
      return -1;
    }
    int count = 0;
    while (count < length && position < limit && !isTerminator(buffer[position])) {
      output[offset + count++] = buffer[position++];
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private boolean fillBuffer() throws IOException {
    if (position == limit) {
      limit = Math.max(0, input.read(buffer));
      position = 0;
    }
    return position < limit;
  }

  private static boolean isTerminator(char character) {
    return character == '\n' || character == '\r';
  }
}
