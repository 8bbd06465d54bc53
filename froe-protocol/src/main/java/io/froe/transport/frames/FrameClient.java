package io.froe.transport.frames;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The connecting side. Thread-safe; no method blocks, or calls a listener on its own thread. */
public interface FrameClient {
  /** Receives the events of one connection, one at a time and in order. It must not block. */
  interface Listener {
    /** Takes over {@code frame}. An exception fails the connection. */
    void acceptFrame(byte[] frame) throws IOException;

    /** Reports, as the last event, that the connection has ended or could not be established. */
    void handleFailure(IOException failure);
  }

  /** One connection. Its peer receives a prefix of the frames, in order. */
  interface Connection {
    /** Queues frames, which neither side changes afterwards. The caller bounds the queue. */
    void sendFrames(List<ByteBuffer> frames);

    /** Drops the queued frames. The listener may still get events that are under way. */
    void close();
  }

  /** Starts to connect to {@code host:port}. Frames can be queued at once. */
  Connection openConnection(String endpoint, Listener listener);
}
