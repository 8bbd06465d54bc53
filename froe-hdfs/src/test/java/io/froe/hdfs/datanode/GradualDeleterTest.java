package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualDeleterTest {
  private static final int FILE_BYTES = 5 << 20;

  private final GradualDeleter deleter = new GradualDeleter(Duration.ofSeconds(1));
  @TempDir private Path volume;
  private Path blockFile;

  @BeforeEach
  void addBlockFile() throws IOException {
    blockFile = Files.write(volume.resolve("blk_1"), new byte[FILE_BYTES]);
    deleter.addFile(volume, blockFile);
    assertThat(volume.resolve("froe-deleted")).isNotEmptyDirectory();
  }

  @Test
  void truncatesFileThatHdfsDeleted() throws IOException {
    try (FileChannel channel = FileChannel.open(blockFile)) {
      Files.delete(blockFile);

      deleter.deleteNextFile();

      assertThat(channel.size()).isZero();
      assertThat(volume.resolve("froe-deleted")).isEmptyDirectory();
    }
  }

  @Test
  void leavesFileIntactThatHdfsMovedInstead() throws IOException {
    Path movedFile = Files.move(blockFile, volume.resolve("trash"));

    deleter.deleteNextFile();

    assertThat(movedFile).hasSize(FILE_BYTES);
    assertThat(volume.resolve("froe-deleted")).isEmptyDirectory();
  }

  @Test
  void removesLinksOfEarlierProcess() throws IOException {
    GradualDeleter.deleteRemainingFiles(volume);

    assertThat(blockFile).hasSize(FILE_BYTES);
    assertThat(volume.resolve("froe-deleted")).isEmptyDirectory();
  }
}
