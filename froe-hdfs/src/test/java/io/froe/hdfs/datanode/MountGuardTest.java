package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.util.DiskChecker.DiskErrorException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class MountGuardTest {
  private static final String ROOT_ENTRY = "1 1 8:1 / / rw - ext4 /dev/sda1 rw\n";

  @TempDir private Path root;
  private Path directory;
  private Path mountTable;
  private String publishedLocation = "";
  private long publishedCounter;

  @BeforeEach
  void createDirectory() throws IOException {
    directory = Files.createDirectories(root.toRealPath().resolve("disk/blocks"));
    mountTable = root.resolve("mountinfo");
  }

  @Test
  void acceptsAnEmptyOrOutdatedDiskAtTheSameLocation() throws IOException {
    mountDisk("/@data");
    startGuard();
    startGuard();
    formatDirectory();
    publishedCounter = 2;

    assertThat(startGuard().isPublished()).isTrue();
  }

  @Test
  void acceptsAnotherLocationOnceForEachMarker() throws IOException {
    mountDisk("/");
    startGuard();
    unmountDisk();
    assertRefused();

    Files.createFile(directory.resolve(MountGuard.MARKER_FILE_NAME));
    startGuard();
    startGuard();

    mountDisk("/");
    startGuard();
    unmountDisk();
    assertRefused();
  }

  @Test
  void refusesAnUnmountedSubvolumeBehindABindMount() throws IOException {
    mountDisk("/@data");
    startGuard();

    mountDisk("/mnt/data");
    assertRefused();
    mountDisk("/data");
    assertRefused();
  }

  @Test
  @ExpectedToFail("The mount table shows the same for a recreated container's new volume")
  void refusesAnUnmountedSubvolumeWhosePathDiffersInOneName() throws IOException {
    mountDisk("/srv/subvolume");
    startGuard();

    mountDisk("/srv/data");
    assertRefused();
  }

  @Test
  void acceptsAFormattedMountPointOnlyWithTheLatestCounter() throws IOException {
    formatDirectory();
    mountDisk("/");
    startGuard();
    unmountDisk();

    publishedCounter = 2;
    assertRefused();
    publishedCounter = 1;
    assertThat(startGuard().isPublished()).isTrue();
  }

  @Test
  void detectsAnUnmountAfterTheFirstCheck() throws IOException {
    mountDisk("/");
    MountGuard guard = startGuard();
    guard.checkLocationsUnchanged();

    unmountDisk();

    assertThatThrownBy(guard::checkLocationsUnchanged).hasMessageContaining("has moved");
  }

  private void assertRefused() {
    assertThatThrownBy(this::startGuard)
        .isInstanceOf(DiskErrorException.class)
        .hasMessageContaining(directory.resolve(MountGuard.MARKER_FILE_NAME).toString());
  }

  private void formatDirectory() throws IOException {
    Files.createFile(Files.createDirectory(directory.resolve("current")).resolve("VERSION"));
    DataNodeDisk.openDirectory(directory).advanceCounter();
  }

  private void mountDisk(String source) throws IOException {
    Files.writeString(
        mountTable,
        ROOT_ENTRY + "2 1 8:16 %s %s rw - ext4 disk rw\n".formatted(source, directory.getParent()));
  }

  private void unmountDisk() throws IOException {
    Files.writeString(mountTable, ROOT_ENTRY);
  }

  private MountGuard startGuard() throws IOException {
    MountGuard guard = new MountGuard(new FakeStore(), mountTable);
    guard.checkMounted(directory);
    guard.publishLocations();
    return guard;
  }

  private final class FakeStore implements MountGuard.Store {
    @Override
    public String getLocation(Path dataDirectory) {
      return publishedLocation;
    }

    @Override
    public void storeLocation(Path dataDirectory, String location) {
      publishedLocation = location;
    }

    @Override
    public long getCounter(String diskId) {
      return publishedCounter;
    }
  }
}
