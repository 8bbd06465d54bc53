package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataNodeDiskTest {
  @Test
  void advancesNoCounterWhileAnotherDirectoryHasItsPath(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("data"));
    DataNodeDisk disk = DataNodeDisk.openDirectory(directory);
    disk.advanceCounter();
    Path movedDirectory = Files.move(directory, parent.resolve("moved"));
    Files.createDirectory(directory);

    assertThatIOException().isThrownBy(disk::advanceCounter);
    assertThat(disk.getCounter()).isEqualTo(1);

    Files.delete(directory);
    Files.move(movedDirectory, directory);
    disk.advanceCounter();
    assertThat(DataNodeDisk.openDirectory(directory).getCounter()).isEqualTo(2);
  }
}
