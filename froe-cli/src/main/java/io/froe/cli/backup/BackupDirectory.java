package io.froe.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.ReadableFile.ChunkConsumer;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IORunnable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FSError;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A directory of exported backups on a Hadoop file system. A file counts only once it has a
 * checksum file beside it, in the format of {@code sha256sum}. Thread-safe; every method blocks.
 */
final class BackupDirectory implements AutoCloseable {
  private static final String CHECKSUM_SUFFIX = ".sha256";
  private static final int CHECKSUM_LENGTH = 64;
  private static final Pattern URI_START = Pattern.compile("[a-zA-Z][-+.a-zA-Z0-9]*:/");
  private static final int MAX_RENAME_COUNT = 3;
  private static final int BUFFER_BYTES = 1 << 20;

  /** Delivers a file's content in order. */
  interface ChunkSource {
    void readChunks(ChunkConsumer consumer) throws IOException;
  }

  private final FileSystem fileSystem;
  private final Path root;

  /** Opens {@code location}, which is a URI or a local path. */
  BackupDirectory(String location, Settings settings) throws IOException {
    root =
        URI_START.matcher(location).lookingAt()
            ? new Path(location)
            : new Path(new File(location).toURI());
    Configuration configuration = HdfsDefaults.createConfiguration(settings);
    FsPermission.setUMask(configuration, new FsPermission("077"));
    // The file store's clients have the default context, with other socket settings.
    configuration.set("dfs.client.context", "backup");
    try {
      fileSystem = FileSystem.newInstance(root.toUri(), configuration);
    } catch (RuntimeException e) {
      if (e.getCause() instanceof ClassNotFoundException) {
        throw new IOException(
            "the connector for directory="
                + location
                + " is not in lib/: "
                + e.getCause().getMessage(),
            e);
      }
      throw e;
    }
    // Affects only file systems that would add checksum files of their own.
    fileSystem.setWriteChecksum(false);
  }

  BackupDirectory(FileSystem fileSystem, Path root) {
    this.fileSystem = fileSystem;
    this.root = root;
  }

  /** Returns the recorded checksum of a complete file, or null. */
  @Nullable String findChecksum(String name) throws IOException {
    try {
      String checksum =
          readInput(
              new Path(root, name + CHECKSUM_SUFFIX),
              input -> new String(input.readNBytes(CHECKSUM_LENGTH), UTF_8));
      return checksum.length() == CHECKSUM_LENGTH ? checksum : null;
    } catch (FileNotFoundException e) {
      return null;
    }
  }

  boolean hasLength(String name, long length) throws IOException {
    try {
      return fileSystem.getFileStatus(new Path(root, name)).getLen() == length;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  /** Returns the checksum of what {@code consumer} received. */
  String readFile(String name, ChunkConsumer consumer) throws IOException {
    return readFile(new Path(root, name), consumer);
  }

  private String readFile(Path path, ChunkConsumer consumer) throws IOException {
    return readInput(
        path,
        input ->
            copyChunks(
                target -> {
                  byte[] buffer = new byte[BUFFER_BYTES];
                  for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                    target.acceptChunk(buffer, 0, length);
                  }
                },
                consumer));
  }

  /** Hadoop's local file system reports a disk's read error as an {@link Error}. */
  private String readInput(Path path, IOFunction<InputStream, String> reader) throws IOException {
    try (InputStream input = fileSystem.open(path)) {
      return reader.apply(input);
    } catch (FSError e) {
      throw new IOException("cannot read file=" + path + ": " + e.getMessage(), e);
    }
  }

  /** Creates or replaces a file, and returns its checksum. */
  @CanIgnoreReturnValue
  String writeFile(String name, ChunkSource content) throws IOException {
    Path path = new Path(root, name);
    String checksum = replaceFile(path, content);
    byte[] line = (checksum + "  " + path.getName() + "\n").getBytes(UTF_8);
    replaceFile(path.suffix(CHECKSUM_SUFFIX), target -> target.acceptChunk(line, 0, line.length));
    return checksum;
  }

  /**
   * Runs {@code action} while no other claimant runs one for {@code name}, or throws. Each creates
   * its claim file before it lists the others, because an object store has no exclusive creation.
   */
  void runWithClaim(String name, String claimantId, IORunnable action) throws IOException {
    Path prefix = new Path(root, name + ".claim+");
    Path ownPrefix = prefix.suffix(claimantId + "+");
    Path claim = ownPrefix.suffix(UUID.randomUUID().toString());
    try {
      fileSystem.create(claim).close();
      for (FileStatus file :
          fileSystem.listStatus(
              claim.getParent(), path -> path.getName().startsWith(prefix.getName()))) {
        checkArgument(
            file.getPath().getName().startsWith(ownPrefix.getName()),
            "another backup of that name is being exported; if that export was killed, delete file=%s",
            file.getPath());
      }
      action.run();
    } finally {
      fileSystem.delete(claim, /* recursive= */ false);
    }
  }

  /** Keeps an unreadable file under another name, because the error may be transient. */
  void renameDamagedFile(String name) throws IOException {
    Path path = new Path(root, name);
    if (fileSystem.exists(path)) {
      renameFile(path, path.suffix(".damaged-" + UUID.randomUUID()));
    }
  }

  String describeFile(String name) {
    return "file=" + new Path(root, name);
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }

  @CanIgnoreReturnValue
  private String replaceFile(Path path, ChunkSource content) throws IOException {
    Path temporaryPath = path.suffix(".tmp-" + UUID.randomUUID());
    try {
      String checksum;
      try (FSDataOutputStream output = fileSystem.create(temporaryPath)) {
        checksum = copyChunks(content, output::write);
        // An object store has no sync, and is durable at the close.
        if (output.hasCapability(StreamCapabilities.HSYNC)) {
          output.hsync();
        }
      }
      publishFile(temporaryPath, path, checksum);
      return checksum;
    } catch (IOException e) {
      fileSystem.deleteOnExit(temporaryPath);
      throw e;
    }
  }

  /**
   * Never deletes a {@code target} that has the same content, because a concurrent export of the
   * backup may rely on it. A local rename replaces its target atomically; others refuse to.
   */
  private void publishFile(Path source, Path target, String checksum) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        renameFile(source, target);
        return;
      } catch (IOException e) {
        if (attemptCount == MAX_RENAME_COUNT || !fileSystem.exists(source)) {
          throw e;
        }
      }
      if (hasContent(target, checksum)) {
        fileSystem.delete(source, /* recursive= */ false);
        return;
      }
      fileSystem.delete(target, /* recursive= */ false);
    }
  }

  /** HDFS reports damage as an exception. */
  private boolean hasContent(Path path, String checksum) {
    try {
      return checksum.equals(readFile(path, (bytes, offset, length) -> {}));
    } catch (IOException e) {
      return false;
    }
  }

  private void renameFile(Path source, Path target) throws IOException {
    if (!fileSystem.rename(source, target)) {
      throw new IOException("cannot rename file=" + source + " to " + target);
    }
    if (fileSystem instanceof LocalFileSystem local) {
      IOUtils.fsync(local.pathToFile(target.getParent()));
    }
  }

  private static String copyChunks(ChunkSource source, ChunkConsumer consumer) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    source.readChunks(
        (bytes, offset, length) -> {
          hasher.putBytes(bytes, offset, length);
          consumer.acceptChunk(bytes, offset, length);
        });
    return hasher.hash().toString();
  }
}
