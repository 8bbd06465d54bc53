package io.froe.transport;

import java.io.IOException;

/** Receives the frames of a bulk response in order. May block. */
@FunctionalInterface
public interface FrameConsumer {
  /** Receives one frame, which is not empty. The caller may overwrite it afterwards. */
  void acceptFrame(byte[] buffer, int offset, int length) throws IOException;
}
