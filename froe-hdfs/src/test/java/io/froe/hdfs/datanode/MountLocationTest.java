package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MountLocationTest {
  private static final String ROOT_ENTRY = "1 1 8:1 / / rw - ext4 /dev/sda1 rw\n";

  @TempDir private Path root;
  private Path disk;

  @BeforeEach
  void createMountPoint() throws IOException {
    disk = Files.createDirectory(root.toRealPath().resolve("disk 1"));
  }

  @Test
  void distinguishesAnUnmountedDiskFromAReplacedOne() throws IOException {
    Path directory = disk.resolve("datanode/blocks");
    MountLocation former = locateDirectory(directory, formatEntry("8:16", "/", disk));

    assertThat(former).isEqualTo(new MountLocation(disk, Path.of("/datanode/blocks")));
    assertThat(MountLocation.parseLocation(former.formatLocation())).contains(former);
    assertThat(locateDirectory(directory, "").isBeneathMountOf(former)).isTrue();
    assertThat(locateDirectory(directory, formatEntry("8:32", "/", disk)).isBeneathMountOf(former))
        .isFalse();
  }

  @Test
  void detectsAnUnmountedDiskBehindABindMount() throws IOException {
    MountLocation former = locateDirectory(disk, formatEntry("8:16", "/", disk));

    assertThat(locateDirectory(disk, formatEntry("8:1", "/mnt/a", disk)).isBeneathMountOf(former))
        .isTrue();
  }

  @Test
  void acceptsAnotherVolumeOfAContainer() throws IOException {
    MountLocation former = locateDirectory(disk, formatEntry("8:1", "/volumes/a", disk));

    assertThat(
            locateDirectory(disk, formatEntry("8:1", "/volumes/b", disk)).isBeneathMountOf(former))
        .isFalse();
  }

  @Test
  void acceptsAFirstDiskAndALinkToAnotherOne() throws IOException {
    Path link = Files.createSymbolicLink(root.resolve("link"), disk);
    MountLocation withoutDisk = locateDirectory(link, "");
    MountLocation former = locateDirectory(link, formatEntry("8:16", "/", disk));
    Path otherDisk = Files.createDirectory(disk.resolveSibling("disk 10"));
    Files.delete(link);
    Files.createSymbolicLink(link, otherDisk);
    String entries = formatEntry("8:32", "/", otherDisk) + formatEntry("8:16", "/", disk);

    assertThat(former.isBeneathMountOf(withoutDisk)).isFalse();
    assertThat(locateDirectory(link, entries).mountPoint()).isEqualTo(otherDisk);
    assertThat(locateDirectory(link, entries).isBeneathMountOf(former)).isFalse();
  }

  private static String formatEntry(String device, String source, Path mountPoint) {
    return "2 1 %s %s %s rw - ext4 disk rw\n"
        .formatted(device, source, mountPoint.toString().replace(" ", "\\040"));
  }

  private MountLocation locateDirectory(Path directory, String entries) throws IOException {
    return MountLocation.locateDirectory(
        Files.writeString(root.resolve("mountinfo"), ROOT_ENTRY + entries), directory);
  }
}
