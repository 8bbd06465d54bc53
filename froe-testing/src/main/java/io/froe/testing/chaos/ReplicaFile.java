package io.froe.testing.chaos;

import com.google.common.primitives.Longs;
import io.froe.cli.cluster.Node;
import io.froe.hdfs.datanode.LengthRecordFile;
import io.froe.hdfs.datanode.LengthRecordFile.LengthRecord;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.common.StorageInfo;
import org.apache.hadoop.hdfs.server.datanode.BlockMetadataHeader;
import org.apache.hadoop.hdfs.server.datanode.DatanodeUtil;

/** One replica as a DataNode's disk holds it, whatever the NameNode believes. */
record ReplicaFile(Node node, String blockName, long generationStamp, Path checksumFile) {
  static final int CHUNK_BYTES = 512;

  private static final Pattern CHECKSUM_FILE_NAME = Pattern.compile("(blk_\\d+)_(\\d+)\\.meta");

  /** Omits the unfinished copies of a re-replication. */
  static List<ReplicaFile> listReplicas(List<Node> dataNodes) {
    List<ReplicaFile> replicas = new ArrayList<>();
    for (Node node : dataNodes) {
      for (Path file : Disks.listFiles(node.dataDirectory())) {
        Matcher name = CHECKSUM_FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches() && !isInDirectory(file, "tmp")) {
          replicas.add(new ReplicaFile(node, name.group(1), Long.parseLong(name.group(2)), file));
        }
      }
    }
    return replicas;
  }

  static String readDataNodeUuid(Path currentDirectory) throws IOException {
    return StorageInfo.readPropertiesFile(currentDirectory.resolve("VERSION").toFile())
        .getProperty("datanodeUuid");
  }

  boolean isOpen() {
    return isInDirectory(checksumFile, "rbw");
  }

  long getLength() {
    return checksumFile.resolveSibling(blockName).toFile().length();
  }

  /**
   * Truncates an open replica to its noted length. The recorded length replaces a note that an
   * earlier power loss has deleted, and a replica with neither loses all bytes.
   */
  void dropUnacknowledgedBytes(List<Path> noteFiles) throws IOException {
    Path poolDirectory = checksumFile.resolveSibling("../..").normalize();
    ExtendedBlockId id =
        new ExtendedBlockId(Block.getBlockId(blockName), poolDirectory.getFileName().toString());
    LengthRecordFile recordFile = new LengthRecordFile(poolDirectory.resolveSibling(".."), id);
    long recordedLength = recordFile.findRecord().map(LengthRecord::length).orElse(0L);
    String dataNodeUuid = readDataNodeUuid(poolDirectory.resolveSibling("."));
    long length = recordedLength;
    for (Path file : noteFiles) {
      if (file.toString().contains(dataNodeUuid)
          && file.toString().endsWith("_" + id.getBlockId())
          && Files.size(file) == Long.BYTES) {
        length = Longs.fromByteArray(Files.readAllBytes(file));
      }
    }
    truncateTo(length);
    if (recordedLength > 0) {
      // The processes are killed in sequence, so a later one may have recorded a pipeline's end.
      recordFile.overwriteRecord(new LengthRecord(length, /* isFinal= */ false));
    }
  }

  /** Moves an open replica as its DataNode does when the writer closes the file. */
  void moveToFinalized() throws IOException {
    Path root = checksumFile.resolveSibling("../finalized").normalize();
    Path directory =
        Files.createDirectories(
            DatanodeUtil.idToBlockDir(root.toFile(), Block.getBlockId(blockName)).toPath());
    for (Path file : List.of(checksumFile, checksumFile.resolveSibling(blockName))) {
      Files.move(file, directory.resolve(file.getFileName()));
    }
  }

  /** Drops the chunks after the first {@code length} bytes, and their checksums. */
  void truncateTo(long length) throws IOException {
    long chunkCount = (length + CHUNK_BYTES - 1) / CHUNK_BYTES;
    truncateFile(checksumFile.resolveSibling(blockName), chunkCount * CHUNK_BYTES);
    truncateFile(checksumFile, BlockMetadataHeader.getHeaderSize() + chunkCount * Integer.BYTES);
  }

  private static void truncateFile(Path file, long length) throws IOException {
    if (Files.exists(file)) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.truncate(length);
      }
    }
  }

  private static boolean isInDirectory(Path file, String directoryName) {
    return file.endsWith(Path.of(directoryName).resolve(file.getFileName()));
  }
}
