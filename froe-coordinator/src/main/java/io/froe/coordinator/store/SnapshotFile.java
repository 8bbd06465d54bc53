package io.froe.coordinator.store;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.froe.coordinator.catalog.CatalogMessages;
import io.froe.coordinator.catalog.CatalogSnapshot;
import io.froe.protocol.CatalogRecord;
import io.froe.protocol.SnapshotChunk;
import io.froe.protocol.SnapshotHeader;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.filestore.FileStore;
import io.froe.runtime.filestore.ReadableFile;
import io.froe.runtime.filestore.WritableFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Writes and reads a snapshot as checksummed frames. See docs/internals/formats/catalog.md. Blocks.
 */
final class SnapshotFile {
  private static final int MAGIC = 0x46434154;
  private static final int FORMAT_VERSION = 4;

  /** Has the same frames. The previous release refuses any later format. */
  private static final int UNFINALIZED_FORMAT_VERSION = 3;

  private static final int FRAME_HEADER_FIELD_BYTES = 3 * Integer.BYTES;
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final int ENTRIES_PER_CHUNK = 1000;

  interface Source {
    ReadableFile openFile(String path) throws IOException;
  }

  private SnapshotFile() {}

  /** Returns the length of the file, which is synced and closed. */
  static long writeSnapshot(FileStore fileStore, String path, CatalogSnapshot snapshot)
      throws IOException {
    return writeChunks(
        fileStore, path, createChunks(snapshot), snapshot.header().getClusterVersion());
  }

  /** Returns the chunks of {@code snapshot}, without the one that marks the end. */
  static List<SnapshotChunk.Builder> createChunks(CatalogSnapshot snapshot) {
    List<SnapshotChunk.Builder> chunks = new ArrayList<>();
    chunks.add(SnapshotChunk.newBuilder().setHeader(snapshot.header()));
    addChunks(chunks, snapshot.servers(), SnapshotChunk.Builder::addAllServers);
    addChunks(chunks, snapshot.tables(), SnapshotChunk.Builder::addAllTables);
    addChunks(chunks, snapshot.ranges(), SnapshotChunk.Builder::addAllRanges);
    addChunks(chunks, snapshot.savedTables(), SnapshotChunk.Builder::addAllSavedTables);
    addChunks(chunks, snapshot.savedRanges(), SnapshotChunk.Builder::addAllSavedRanges);
    return chunks;
  }

  /** Writes records in the frames of a snapshot, and returns the length of the closed file. */
  static long writeRecords(
      FileStore fileStore, String path, List<CatalogRecord> records, int clusterVersion)
      throws IOException {
    return writeChunks(fileStore, path, createChunks(records), clusterVersion);
  }

  static List<SnapshotChunk.Builder> createChunks(List<CatalogRecord> records) {
    List<SnapshotChunk.Builder> chunks = new ArrayList<>();
    addChunks(chunks, records, SnapshotChunk.Builder::addAllRecords);
    return chunks;
  }

  static List<CatalogRecord> readRecords(Source source, String path) throws IOException {
    return readChunks(source, path, Integer.MAX_VALUE).stream()
        .flatMap(chunk -> chunk.getRecordsList().stream())
        .toList();
  }

  private static <T> void addChunks(
      List<SnapshotChunk.Builder> chunks,
      List<T> entries,
      BiFunction<SnapshotChunk.Builder, List<T>, SnapshotChunk.Builder> adder) {
    Lists.partition(entries, ENTRIES_PER_CHUNK)
        .forEach(part -> chunks.add(adder.apply(SnapshotChunk.newBuilder(), part)));
  }

  private static long writeChunks(
      FileStore fileStore, String path, List<SnapshotChunk.Builder> chunks, int clusterVersion)
      throws IOException {
    int formatVersion =
        clusterVersion > ClusterVersion.PREVIOUS ? FORMAT_VERSION : UNFINALIZED_FORMAT_VERSION;
    WritableFile file = fileStore.createCatalogFile(path);
    try {
      long length = 0;
      for (SnapshotChunk.Builder chunk : chunks) {
        length += writeFrame(file, formatVersion, chunk);
      }
      length += writeFrame(file, formatVersion, SnapshotChunk.newBuilder().setIsLast(true));
      file.close();
      return length;
    } catch (IOException e) {
      file.abort();
      throw e;
    }
  }

  static SnapshotHeader readHeader(Source source, String path) throws IOException {
    return readChunks(source, path, 1).get(0).getHeader();
  }

  static CatalogSnapshot readSnapshot(Source source, String path) throws IOException {
    return assembleSnapshot(readChunks(source, path, Integer.MAX_VALUE));
  }

  static CatalogSnapshot assembleSnapshot(List<SnapshotChunk> chunks) {
    return new CatalogSnapshot(
        chunks.get(0).getHeader(),
        chunks.stream().flatMap(chunk -> chunk.getServersList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getTablesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getRangesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getSavedTablesList().stream()).toList(),
        chunks.stream().flatMap(chunk -> chunk.getSavedRangesList().stream()).toList());
  }

  private static List<SnapshotChunk> readChunks(Source source, String path, int maxCount)
      throws IOException {
    List<SnapshotChunk> chunks = new ArrayList<>();
    try (ReadableFile file = source.openFile(path)) {
      long position = 0;
      while (chunks.isEmpty()
          || (chunks.size() < maxCount && !chunks.get(chunks.size() - 1).getIsLast())) {
        ByteBuffer header = readChecked(file, path, position, FRAME_HEADER_FIELD_BYTES);
        int magic = header.getInt();
        int version = header.getInt();
        int length = header.getInt();
        if (magic != MAGIC || version < 1 || version > FORMAT_VERSION) {
          throw new IOException(
              String.format(
                  "snapshot=%s has magic=%08x and formatVersion=%d, expected %08x and 1 to %d",
                  path, magic, version, MAGIC, FORMAT_VERSION));
        }
        position += FRAME_HEADER_FIELD_BYTES + CHECKSUM_BYTES;
        chunks.add(
            CatalogMessages.parseStored(
                SnapshotChunk.parser(),
                UnsafeByteOperations.unsafeWrap(readChecked(file, path, position, length))));
        position += (long) length + CHECKSUM_BYTES;
      }
    }
    return chunks;
  }

  private static long writeFrame(WritableFile file, int formatVersion, SnapshotChunk.Builder chunk)
      throws IOException {
    byte[] payload = chunk.build().toByteArray();
    ByteBuffer header = ByteBuffer.allocate(FRAME_HEADER_FIELD_BYTES);
    header.putInt(MAGIC).putInt(formatVersion).putInt(payload.length);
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
