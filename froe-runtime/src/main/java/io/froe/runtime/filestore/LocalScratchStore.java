package io.froe.runtime.filestore;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scratch files on a local disk. A new store deletes those of earlier processes.
 *
 * <p>They are not unlinked while open: the kernel would free their gigabytes before it closes the
 * sockets of a killed process, which delays its recovery.
 */
public final class LocalScratchStore implements ScratchStore {
  private static final Logger logger = LoggerFactory.getLogger(LocalScratchStore.class);

  private static final String NAME_PREFIX = "scratch";

  private final Path directory;

  public LocalScratchStore(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    try (DirectoryStream<Path> oldFiles =
        Files.newDirectoryStream(directory, NAME_PREFIX + "[0-9]*")) {
      for (Path path : oldFiles) {
        Files.deleteIfExists(path);
      }
    }
  }

  @Override
  public ScratchFile createFile() throws IOException {
    Path path = Files.createTempFile(directory, NAME_PREFIX, "");
    return new LocalFile(path, FileChannel.open(path, READ, WRITE));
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
    public void writeBack() throws IOException {
      channel.force(/* metaData= */ false);
    }

    @Override
    public void delete() {
      try {
        channel.close();
        Files.deleteIfExists(path);
      } catch (IOException e) {
        logger.warn("Cannot delete scratchFile={}", path, e);
      }
    }
  }
}
