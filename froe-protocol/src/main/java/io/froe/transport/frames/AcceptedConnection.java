package io.froe.transport.frames;

import java.io.IOException;
import java.nio.ByteBuffer;

/** The accepting side of a {@link FrameClient}'s connection, which has a thread of its own. */
public interface AcceptedConnection {
  int MAX_FRAME_LENGTH = 128 << 10;

  /** Serves one connection, which is closed afterwards. */
  @FunctionalInterface
  interface Handler {
    void serveConnection(AcceptedConnection connection) throws IOException;
  }

  /** Blocks for the next frame, which is valid until the next call. Throws at the end of input. */
  ByteBuffer receiveFrame() throws IOException;

  /** Returns whether {@link #receiveFrame} would return without a wait. */
  boolean hasBufferedFrame();

  void sendFrame(byte[] bytes, int length) throws IOException;

  /** Makes the other methods fail. Thread-safe, and never blocks. */
  void close();
}
