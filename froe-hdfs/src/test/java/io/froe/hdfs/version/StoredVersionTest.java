package io.froe.hdfs.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.protocol.DaemonVersionRequest;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.version.ProtocolVersion;
import io.froe.runtime.process.DirectoryLocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StoredVersionTest {
  private static final VersionInterval OLD_DATANODE =
      DataNodeVersions.parseVersions("3.5.0-froe-4-5");

  @TempDir Path directory;

  @Test
  void keepsThePreviousReleaseOutAcrossARestart() throws IOException {
    DirectoryLocks.lockDirectory(directory, "namenode");
    StoredVersion first = new StoredVersion(directory, "namenode");
    assertThat(first.findRefusal("peer", OLD_DATANODE)).isEmpty();

    assertThat(
            first
                .exchangeVersions(DaemonVersionRequest.newBuilder().setClusterVersion(6).build())
                .getClusterVersion())
        .isEqualTo(6);

    StoredVersion restarted = new StoredVersion(directory, "namenode");
    assertThat(restarted.findRefusal("peer", OLD_DATANODE).orElseThrow())
        .contains("supportedVersions=4-5", "clusterVersion=6");
    assertThat(restarted.findRefusal("peer", DataNodeVersions.parseVersions("3.5.0-froe-5-6")))
        .isEmpty();
    assertThatThrownBy(() -> Files.write(directory.resolve("froe-namenode.lock"), new byte[0]))
        .isInstanceOf(IOException.class);
  }

  @Test
  void admitsALaterReleaseBeforeItKnowsTheVersion() throws IOException {
    assertThat(
            new StoredVersion(directory, "namenode")
                .findRefusal("peer", ProtocolVersion.createInterval(6, 7)))
        .isEmpty();
  }

  @Test
  void refusesTheDiskOfALaterVersion() throws IOException {
    Files.createDirectories(directory.resolve("froe-journalnode.lock/cluster-version-7"));

    assertThatThrownBy(() -> new StoredVersion(directory, "journalnode"))
        .hasMessageContainingAll("supportedVersions=5-6", "clusterVersion=7");
  }
}
