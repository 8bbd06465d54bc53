package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameDirectoriesTest {
  @TempDir Path directory;
  private Path current;
  private NameDirectories directories;

  @BeforeEach
  void formatDirectory() throws IOException {
    current = Files.createDirectories(directory.resolve("name/current"));
    Files.createFile(current.resolve("VERSION"));
    directories = new NameDirectories(List.of(current.getParent()));
  }

  @Test
  void fallsBackToNewestIntactImage() throws IOException {
    Path intact = writeImage(5);
    Path emptied = Files.write(writeImage(20), new byte[0]);
    Path withoutDigest = Files.writeString(current.resolve(formatName(30)), "image");

    directories.discardDamagedImages(/* hasJournalNodes= */ false);

    assertThat(intact).exists();
    assertThat(List.of(emptied, withoutDigest)).noneMatch(Files::exists);
    assertThat(directories.isFormatted()).isTrue();
  }

  @Test
  void repeatsInterruptedFormat() throws IOException {
    Files.write(writeImage(0), new byte[0]);

    directories.discardDamagedImages(/* hasJournalNodes= */ false);

    assertThat(directory.resolve("name")).isEmptyDirectory();
  }

  @Test
  void keepsTheOnlyCopyOfEdits() throws IOException {
    Path emptied = Files.write(writeImage(0), new byte[0]);
    Path edits = Files.createFile(current.resolve("edits_inprogress_1"));

    directories.discardDamagedImages(/* hasJournalNodes= */ false);

    assertThat(List.of(emptied, edits)).allMatch(Files::exists);
    assertThat(directories.isFormatted()).isTrue();
  }

  @Test
  void refusesToRunWithoutTheJournalNodesThatHaveItsEdits() throws IOException {
    directories.checkLocalEdits(/* acceptsLoss= */ false);

    directories.markSharedEdits();

    assertThatIOException()
        .isThrownBy(() -> directories.checkLocalEdits(/* acceptsLoss= */ false))
        .withMessageContaining("store.namenodes");
  }

  private Path writeImage(long transactionId) throws IOException {
    Path image = Files.writeString(current.resolve(formatName(transactionId)), "image");
    MD5FileUtils.saveMD5File(image.toFile(), MD5FileUtils.computeMd5ForFile(image.toFile()));
    return image;
  }

  private static String formatName(long transactionId) {
    return String.format("fsimage_%019d", transactionId);
  }
}
