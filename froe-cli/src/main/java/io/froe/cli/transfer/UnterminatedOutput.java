package io.froe.cli.transfer;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Until its flush, makes only writes that a pipe performs atomically and that do not end with a
 * line feed. The output of a killed process therefore ends inside a line. Not thread-safe.
 */
final class UnterminatedOutput extends OutputStream {
  /** PIPE_BUF of Linux. */
  private static final int MAX_WRITE_BYTES = 4096;

  private final OutputStream output;
  private final ByteBuffer buffer = ByteBuffer.allocate(MAX_WRITE_BYTES);

  UnterminatedOutput(OutputStream output) {
    this.output = output;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int position = offset; position < offset + length; ) {
      if (!buffer.hasRemaining()) {
        int end = MAX_WRITE_BYTES;
        // Successive line feeds occur only inside quotes, where any truncation is an error.
        writePrefix(buffer.get(end - 1) == '\n' ? end - 1 : end);
      }
      int count = Math.min(buffer.remaining(), offset + length - position);
      buffer.put(bytes, position, count);
      position += count;
    }
  }

  @Override
  public void flush() throws IOException {
    writePrefix(buffer.position());
  }

  private void writePrefix(int length) throws IOException {
    output.write(buffer.array(), 0, length);
    buffer.flip().position(length).compact();
  }
}
