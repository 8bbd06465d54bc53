package io.froe.rpc.server.frames;

import io.froe.transport.frames.AcceptedConnection;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Frames on blocking streams. One read takes all small frames that have arrived. */
public final class StreamConnection implements AcceptedConnection {
  /** Also the room after a large frame, so that the small one behind it needs no read. */
  private static final int MIN_BUFFER_LENGTH = 16 << 10;

  private final InputStream input;
  private final OutputStream output;
  private final Runnable closer;
  private ByteBuffer received = ByteBuffer.allocate(MIN_BUFFER_LENGTH).limit(0);
  private ByteBuffer unsent = ByteBuffer.allocate(0);

  public StreamConnection(InputStream input, OutputStream output, Runnable closer) {
    this.input = input;
    this.output = output;
    this.closer = closer;
  }

  @Override
  public ByteBuffer receiveFrame() throws IOException {
    receiveBytes(Integer.BYTES);
    int length = received.getInt();
    if (length < 0 || length > MAX_FRAME_LENGTH) {
      throw new IOException("frameLength=" + length + ", expected 0 to " + MAX_FRAME_LENGTH);
    }
    receiveBytes(length);
    received.position(received.position() + length);
    return received.slice(received.position() - length, length);
  }

  @Override
  public boolean hasBufferedFrame() {
    return received.remaining() >= Integer.BYTES
        && received.remaining() - Integer.BYTES >= received.getInt(received.position());
  }

  @Override
  public void sendFrame(byte[] bytes, int length) throws IOException {
    if (unsent.capacity() < Integer.BYTES + length) {
      unsent = ByteBuffer.allocate(Integer.BYTES + length);
    }
    unsent.clear().putInt(length).put(bytes, 0, length);
    output.write(unsent.array(), 0, unsent.position());
  }

  @Override
  public void close() {
    closer.run();
  }

  private void receiveBytes(int length) throws IOException {
    if (received.remaining() >= length) {
      return;
    }
    received =
        received.capacity() < length
            ? ByteBuffer.allocate(Math.min(MAX_FRAME_LENGTH, 2 * length) + MIN_BUFFER_LENGTH)
                .put(received)
            : received.compact();
    while (received.position() < length) {
      int count = input.read(received.array(), received.position(), received.remaining());
      if (count < 0) {
        throw new EOFException("the peer has closed the connection");
      }
      received.position(received.position() + count);
    }
    received.flip();
  }
}
