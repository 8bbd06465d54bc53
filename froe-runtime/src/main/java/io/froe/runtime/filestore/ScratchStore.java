package io.froe.runtime.filestore;

import java.io.IOException;

/**
 * Local, unreplicated and unsynced files that are empty at each process start. Thread-safe; every
 * method blocks.
 */
public interface ScratchStore {
  /** Creates an anonymous file. */
  ScratchFile createFile() throws IOException;

  /** A file with one writer, and any number of concurrent readers of the bytes written. */
  interface ScratchFile {
    void append(byte[] bytes, int offset, int length) throws IOException;

    void readFully(long position, byte[] buffer, int offset, int length) throws IOException;

    /** Writes the appended bytes to the disk now, so that the kernel does not do so in a burst. */
    default void writeBack() throws IOException {}

    /** Frees the space. Later reads fail. */
    void delete();
  }
}
