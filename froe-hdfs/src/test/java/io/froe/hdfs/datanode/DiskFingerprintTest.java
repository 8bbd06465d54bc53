package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The data directory is on a logical volume, which is on a partition. */
final class DiskFingerprintTest {
  @TempDir private Path root;
  private Path directory;

  @BeforeEach
  void createDevices() throws IOException {
    directory = Files.createDirectory(root.resolve("data"));
    writeFile("etc/machine-id", "host-1");
    writeFile("sys/devices/sda/device/wwid", "disk-1");
    writeFile("sys/devices/sda/sda1/partition", "1");
    Path volume = root.resolve("sys/devices/dm-0");
    Files.createSymbolicLink(
        Files.createDirectories(volume.resolve("slaves")).resolve("sda1"),
        root.resolve("sys/devices/sda/sda1"));
    Files.createSymbolicLink(
        Files.createDirectories(root.resolve("sys/dev/block"))
            .resolve(DiskFingerprint.getDeviceNumber(directory)),
        volume);
  }

  @Test
  void survivesARestoreInPlaceAndDiffersForAnotherPath() throws IOException {
    byte[] expected = computeFingerprint(directory);
    Path copy = Files.move(directory, root.resolve("copy"));
    Files.createDirectory(directory);

    assertThat(computeFingerprint(directory)).isEqualTo(expected);
    assertThat(computeFingerprint(copy)).isNotEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"etc/machine-id", "sys/devices/sda/device/wwid"})
  void differsForAnotherHostOrDevice(String idFile) throws IOException {
    byte[] original = computeFingerprint(directory);

    writeFile(idFile, "other");

    assertThat(computeFingerprint(directory)).isNotEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void includesOnlyTheMacAddressOfADevice(boolean hasDevice) throws IOException {
    String network =
        "sys/class/net/"
            + NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress()).getName();
    if (hasDevice) {
      writeFile(network + "/device/vendor", "1");
    }
    writeFile(network + "/address", "02:00:00:00:00:01");
    byte[] original = computeFingerprint(directory);

    writeFile(network + "/address", "02:00:00:00:00:02");

    assertThat(Arrays.equals(computeFingerprint(directory), original)).isEqualTo(!hasDevice);
  }

  private byte[] computeFingerprint(Path dataDirectory) throws IOException {
    return DiskFingerprint.computeFingerprint(
        root, dataDirectory, InetAddress.getLoopbackAddress());
  }

  private void writeFile(String name, String content) throws IOException {
    MoreFiles.createParentDirectories(root.resolve(name));
    Files.writeString(root.resolve(name), content);
  }
}
