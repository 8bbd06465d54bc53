package io.froe.runtime.filestore;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Scratch files on a local disk. Each is unlinked when opened, so that a crash leaves none. */
public final class LocalScratchStore implements ScratchStore {
  private static final Logger logger = LoggerFactory.getLogger(LocalScratchStore.class);

  private final Path directory;

  public LocalScratchStore(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  @Override
  public ScratchFile createFile() throws IOException {
    Path path = Files.createTempFile(directory, "scratch", "");
    return new LocalFile(path, FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
  }

  private record LocalFile(Path path, FileChannel channel) implements ScratchFile {
    @Override
    public void append(byte[] bytes, int offset, int length) throws IOException {
      ByteBuffer source = ByteBuffer.wrap(bytes, offset, length);
      while (source.hasRemaining()) {
        channel.write(source);
      }
    }

    @Override
    public void readFully(long position, byte[] buffer, int offset, int length) throws IOException {
      ByteBuffer destination = ByteBuffer.wrap(buffer, offset, length).slice();
      while (destination.hasRemaining()) {
        if (channel.read(destination, position + destination.position()) < 0) {
          throw new EOFException("scratchFile=" + path + " ends before " + (position + length));
        }
      }
    }

    @Override
    public void delete() {
      try {
        channel.close();
      } catch (IOException e) {
        logger.warn("Cannot close scratchFile={}", path, e);
      }
    }
  }
}
