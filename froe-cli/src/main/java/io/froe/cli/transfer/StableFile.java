package io.froe.cli.transfer;

import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A file that yields the same bytes in every pass, or fails before it yields others. Bytes that are
 * appended after it was opened are ignored. Not thread-safe.
 */
final class StableFile implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  private final RandomAccessFile file;
  private final long length;
  private final List<Integer> chunkChecksums = new ArrayList<>();

  StableFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "r");
    length = file.length();
  }

  long getLength() {
    return length;
  }

  boolean hasGrown() throws IOException {
    return file.length() > length;
  }

  InputStream openStream() {
    return new InputStream() {
      private ByteArrayInputStream chunk = new ByteArrayInputStream(new byte[0]);
      private int nextChunkIndex;

      @Override
      public int read() throws IOException {
        return fillChunk().read();
      }

      @Override
      public int read(byte[] buffer, int offset, int count) throws IOException {
        return fillChunk().read(buffer, offset, count);
      }

      private InputStream fillChunk() throws IOException {
        if (chunk.available() == 0 && (long) nextChunkIndex * CHUNK_BYTES < length) {
          chunk = new ByteArrayInputStream(readChunk(nextChunkIndex));
          nextChunkIndex++;
        }
        return chunk;
      }
    };
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private byte[] readChunk(int index) throws IOException {
    long offset = (long) index * CHUNK_BYTES;
    byte[] bytes = new byte[(int) Math.min(CHUNK_BYTES, length - offset)];
    try {
      file.seek(offset);
      file.readFully(bytes);
    } catch (EOFException e) {
      throw new IOException("the file was truncated during the import", e);
    }
    int checksum = Hashing.crc32c().hashBytes(bytes).asInt();
    if (index == chunkChecksums.size()) {
      chunkChecksums.add(checksum);
    }
    if (chunkChecksums.get(index) != checksum) {
      throw new IOException("the file was changed during the import");
    }
    return bytes;
  }
}
