package io.froe.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;

/** Standard output for long results: buffered, and failing once the reader has closed the pipe. */
public final class StandardOutput extends OutputStream {
  private StandardOutput() {}

  /** Returns a writer whose {@code close} only flushes. */
  public static Writer openWriter() {
    return new BufferedWriter(new OutputStreamWriter(new StandardOutput(), UTF_8));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    System.out.write(bytes, offset, length);
    if (System.out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
  }
}
