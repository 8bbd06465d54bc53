package io.froe.coordinator.store;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.RangeDescriptor;
import io.froe.protocol.SavedTable;
import io.froe.protocol.ServerSnapshot;
import io.froe.protocol.SnapshotChunk;
import io.froe.protocol.SnapshotHeader;
import io.froe.protocol.TableDescriptor;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and reads a snapshot as checksummed frames. See docs/internals/formats/catalog.md. Blocks.
 */
final class SnapshotFile {
  private static final int MAGIC = 0x46434154;
  private static final int FORMAT_VERSION = 1;
  private static final int FRAME_HEADER_FIELD_BYTES = 3 * Integer.BYTES;
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final int ENTRIES_PER_CHUNK = 1000;

  private SnapshotFile() {}

  /** Returns the length of the file, which is synced and closed. */
  static long writeSnapshot(FileStore fileStore, String path, CatalogSnapshot snapshot)
      throws IOException {
    WritableFile file = fileStore.createDataFile(path);
    try {
      long length = writeFrame(file, SnapshotChunk.newBuilder().setHeader(snapshot.header()));
      for (List<ServerSnapshot> part : Lists.partition(snapshot.servers(), ENTRIES_PER_CHUNK)) {
        length += writeFrame(file, SnapshotChunk.newBuilder().addAllServers(part));
      }
      for (List<TableDescriptor> part : Lists.partition(snapshot.tables(), ENTRIES_PER_CHUNK)) {
        length += writeFrame(file, SnapshotChunk.newBuilder().addAllTables(part));
      }
      for (List<RangeDescriptor> part : Lists.partition(snapshot.ranges(), ENTRIES_PER_CHUNK)) {
        length += writeFrame(file, SnapshotChunk.newBuilder().addAllRanges(part));
      }
      for (List<SavedTable> part : Lists.partition(snapshot.savedTables(), ENTRIES_PER_CHUNK)) {
        length += writeFrame(file, SnapshotChunk.newBuilder().addAllSavedTables(part));
      }
      for (List<RangeDescriptor> part :
          Lists.partition(snapshot.savedRanges(), ENTRIES_PER_CHUNK)) {
        length += writeFrame(file, SnapshotChunk.newBuilder().addAllSavedRanges(part));
      }
      length += writeFrame(file, SnapshotChunk.newBuilder().setIsLast(true));
      file.close();
      return length;
    } catch (IOException e) {
      file.abort();
      throw e;
    }
  }

  static SnapshotHeader readHeader(FileStore fileStore, String path) throws IOException {
    return readChunks(fileStore, path, 1).get(0).getHeader();
  }

  static CatalogSnapshot readSnapshot(FileStore fileStore, String path) throws IOException {
    List<SnapshotChunk> chunks = readChunks(fileStore, path, Integer.MAX_VALUE);
    return new CatalogSnapshot(
        chunks.get(0).getHeader(),
        chunks.stream().flatMap(chunk -> chunk.getServersList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getTablesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getRangesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getSavedTablesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getSavedRangesList().stream()).toList());
  }

  private static List<SnapshotChunk> readChunks(FileStore fileStore, String path, int maxCount)
      throws IOException {
    List<SnapshotChunk> chunks = new ArrayList<>();
    try (ReadableFile file = fileStore.openFile(path)) {
      long position = 0;
      while (chunks.isEmpty()
          || (chunks.size() < maxCount && !chunks.get(chunks.size() - 1).getIsLast())) {
        ByteBuffer header = readChecked(file, path, position, FRAME_HEADER_FIELD_BYTES);
        int magic = header.getInt();
        int version = header.getInt();
        int length = header.getInt();
        if (magic != MAGIC || version != FORMAT_VERSION) {
          throw new IOException(
              String.format(
                  "snapshot=%s has magic=%08x and formatVersion=%d, expected %08x and %d",
                  path, magic, version, MAGIC, FORMAT_VERSION));
        }
        position += FRAME_HEADER_FIELD_BYTES + CHECKSUM_BYTES;
        chunks.add(SnapshotChunk.parseFrom(readChecked(file, path, position, length)));
        position += (long) length + CHECKSUM_BYTES;
      }
    }
    return chunks;
  }

  private static long writeFrame(WritableFile file, SnapshotChunk.Builder chunk)
      throws IOException {
    byte[] payload = chunk.build().toByteArray();
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_FIELD_BYTES);
    header.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(payload.length);
    return writeChecked(file, header.array()) + writeChecked(file, payload);
  }

  private static long writeChecked(WritableFile file, byte[] bytes) throws IOException {
    int checksum = computeChecksum(bytes, bytes.length);
    file.write(bytes, 0, bytes.length);
    file.write(ByteBuffer.allocate(CHECKSUM_BYTES).putInt(checksum).array(), 0, CHECKSUM_BYTES);
    return (long) bytes.length + CHECKSUM_BYTES;
  }

  /** Reads {@code length} bytes and the checksum after them, from any replica where they match. */
  private static ByteBuffer readChecked(ReadableFile file, String path, long position, int length)
      throws IOException {
    if (length < 0 || position + length + CHECKSUM_BYTES > file.getLength()) {
      throw new IOException(
          "snapshot=" + path + " of length=" + file.getLength() + " ends inside a frame");
    }
    byte[] bytes = new byte[length + CHECKSUM_BYTES];
    IOException failure =
        new IOException("no replica of snapshot=" + path + " is valid at offset=" + position);
    for (int replicaIndex = -1; replicaIndex < FileStore.REPLICA_COUNT; replicaIndex++) {
      try {
        if (replicaIndex < 0) {
          file.readFully(position, bytes, 0, bytes.length);
        } else {
          file.readFullyFromReplica(replicaIndex, position, bytes, 0, bytes.length);
        }
        if (ByteBuffer.wrap(bytes).getInt(length) == computeChecksum(bytes, length)) {
          return ByteBuffer.wrap(bytes, 0, length);
        }
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
  }
}
