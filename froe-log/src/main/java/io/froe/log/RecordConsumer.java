package io.froe.log;

import java.io.IOException;

/** Receives log records in order. */
@FunctionalInterface
public interface RecordConsumer {
  /** Receives one record. The reader overwrites {@code bytes} after this call. */
  void acceptRecord(byte[] bytes, int offset, int length) throws IOException;
}
