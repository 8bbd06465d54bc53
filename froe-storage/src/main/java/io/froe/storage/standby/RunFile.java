package io.froe.storage.standby;

import io.froe.runtime.filestore.ReadableFile;
import java.io.IOException;
import java.util.function.Consumer;

/** The bytes of one run. Calls {@code onDamage} when a read or a checksum fails. Thread-safe. */
record RunFile(StandbyRun run, Consumer<IOException> onDamage) implements ReadableFile {
  @Override
  public long getLength() {
    return run.length();
  }

  @Override
  public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
    try {
      run.file().file.readFully(run.offset() + position, buffer, offset, length);
    } catch (IOException e) {
      onDamage.accept(e);
      throw e;
    }
  }

  @Override
  public void readFullyFromReplica(
      int replicaIndex, long position, byte[] buffer, int offset, int length) throws IOException {
    IOException damage =
        new IOException(
            "the standby run of " + run.interval() + " is corrupt at offset=" + position);
    onDamage.accept(damage);
    throw damage;
  }

  @Override
  public void close() {}
}
