package io.froe.hdfs.version;

import com.google.common.util.concurrent.RateLimiter;
import io.froe.protocol.DaemonVersionRequest;
import io.froe.protocol.DaemonVersionResponse;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.process.DirectoryLocks;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.hadoop.io.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster version that a NameNode or a JournalNode has been told. Thread-safe.
 *
 * <p>It is the name of an empty file in a directory that replaces the daemon's lock file. Release
 * 6d95c1a5 checks no version, but cannot lock that directory, and so does not start.
 */
public final class StoredVersion {
  private static final Logger logger = LoggerFactory.getLogger(StoredVersion.class);
  private static final String PREFIX = "cluster-version-";
  private static final double WARNINGS_PER_SECOND = 0.1;

  private final Path nodeDirectory;
  private final String role;
  private final Path directory;
  private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
  private volatile int version = ClusterVersion.UNSTATED;

  /** Throws if this release does not support the stored version. */
  public StoredVersion(Path nodeDirectory, String role) throws IOException {
    this.nodeDirectory = nodeDirectory;
    this.role = role;
    directory = DirectoryLocks.getLockPath(nodeDirectory, role);
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, PREFIX + "[0-9]*")) {
        for (Path file : files) {
          version =
              Math.max(
                  version,
                  Integer.parseInt(file.getFileName().toString().substring(PREFIX.length())));
        }
      }
    }
    checkSupported(Math.max(version, ClusterVersion.PREVIOUS));
  }

  /** Durably accepts the version of {@code request}, and returns the start of the response. */
  public synchronized DaemonVersionResponse.Builder exchangeVersions(DaemonVersionRequest request)
      throws IOException {
    if (request.getClusterVersion() > version) {
      checkSupported(request.getClusterVersion());
      if (!Files.isDirectory(directory)) {
        Files.deleteIfExists(directory);
        Files.createDirectories(directory);
        DirectoryLocks.lockDirectory(nodeDirectory, role);
      }
      Files.write(directory.resolve(PREFIX + request.getClusterVersion()), new byte[0]);
      IOUtils.fsync(directory.toFile());
      IOUtils.fsync(nodeDirectory.toFile());
      version = request.getClusterVersion();
      logger.info("Stored clusterVersion={}", version);
    }
    return DaemonVersionResponse.newBuilder()
        .setSupportedVersions(ProtocolVersion.SUPPORTED)
        .setClusterVersion(version);
  }

  public boolean isFinalized() {
    return version > ClusterVersion.PREVIOUS;
  }

  /** Returns, and logs, why {@code peer} is refused. */
  public Optional<String> findRefusal(String peer, VersionInterval stated) {
    VersionInterval supported = ProtocolVersion.resolveInterval(stated);
    // The stored version lags after the loss of the disk, so no peer is refused for being ahead.
    Optional<String> mismatch =
        ProtocolVersion.findMismatch(peer, supported, Math.max(version, supported.getMin()));
    if (mismatch.isPresent() && warnings.tryAcquire()) {
      logger.warn("Refused a call: {}", mismatch.get());
    }
    return mismatch;
  }

  private void checkSupported(int clusterVersion) throws IOException {
    Optional<String> mismatch =
        ProtocolVersion.findMismatch("this " + role, ProtocolVersion.SUPPORTED, clusterVersion);
    if (mismatch.isPresent()) {
      throw new IOException(mismatch.get());
    }
  }
}
