package io.froe.hdfs.datanode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Hashes the properties of a data directory that a reboot and a rollback in place keep, and a copy
 * does not: its path, its host's identifiers and the serial numbers of its block devices. A
 * property that the system does not expose is omitted.
 */
final class DiskFingerprint {
  private static final List<String> HOST_ID_FILES =
      List.of("etc/machine-id", "sys/class/dmi/id/product_uuid");
  private static final List<String> DEVICE_ID_FILES =
      List.of("wwid", "serial", "device/wwid", "device/serial");

  private DiskFingerprint() {}

  /** {@code systemRoot} contains {@code etc} and {@code sys}. */
  static byte[] computeFingerprint(Path systemRoot, Path directory, InetAddress address)
      throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    hasher.putString(directory.toRealPath().toString(), UTF_8);
    NetworkInterface network = NetworkInterface.getByInetAddress(address);
    if (network != null) {
      Path networkDirectory = systemRoot.resolve("sys/class/net").resolve(network.getName());
      // An interface without a device, such as a container's, gets a new MAC address at each start.
      if (Files.exists(networkDirectory.resolve("device"))) {
        addFiles(hasher, networkDirectory, List.of("address"));
      }
    }
    addFiles(hasher, systemRoot, HOST_ID_FILES);
    Path device = systemRoot.resolve("sys/dev/block").resolve(getDeviceNumber(directory));
    if (Files.exists(device)) {
      listDeviceIds(device).forEach(id -> hasher.putString(id, UTF_8));
    }
    return hasher.hash().asBytes();
  }

  /** Returns {@code MAJOR:MINOR}, decoded from Linux's {@code dev_t}. */
  static String getDeviceNumber(Path directory) throws IOException {
    long number = (Long) Files.getAttribute(directory, "unix:dev");
    return ((number >> 8) & 0xfff) + ":" + ((number & 0xff) | ((number >> 12) & 0xfff00));
  }

  /** The IDs are sorted, because the names of a logical volume's devices change with a reboot. */
  private static List<String> listDeviceIds(Path link) throws IOException {
    Path device = link.toRealPath();
    if (Files.exists(device.resolve("partition"))) {
      device = device.resolve("..").normalize();
    }
    Hasher hasher = Hashing.sha256().newHasher();
    addFiles(hasher, device, DEVICE_ID_FILES);
    List<String> ids = new ArrayList<>(List.of(hasher.hash().toString()));
    if (Files.isDirectory(device.resolve("slaves"))) {
      for (Path member : MoreFiles.listFiles(device.resolve("slaves"))) {
        ids.addAll(listDeviceIds(member));
      }
    }
    return ids.stream().sorted().toList();
  }

  private static void addFiles(Hasher hasher, Path parent, List<String> names) {
    for (String name : names) {
      try {
        hasher.putBytes(Files.readAllBytes(parent.resolve(name)));
      } catch (IOException e) {
        hasher.putByte((byte) 0);
      }
    }
  }
}
