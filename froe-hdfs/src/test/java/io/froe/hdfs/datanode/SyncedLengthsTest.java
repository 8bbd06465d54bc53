package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedLengthsTest {
  private static final ExtendedBlockId BLOCK_ID = new ExtendedBlockId(1, "pool");

  @TempDir private Path parentDirectory;
  private SyncedLengths lengths;
  private Path file;

  @BeforeEach
  void storeFirstLength() throws IOException {
    lengths = new SyncedLengths(parentDirectory, "uuid");
    lengths.storeLength(BLOCK_ID, 512);
    file = Iterables.getOnlyElement(MoreFiles.listFiles(parentDirectory)).resolve("pool_1");
  }

  @Test
  void createsADeletedDirectoryAgain() throws IOException {
    MoreFiles.deleteDirectoryContents(parentDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    assertThat(lengths.findLength(BLOCK_ID)).isEmpty();

    lengths.storeLength(BLOCK_ID, 1024);
    assertThat(new SyncedLengths(parentDirectory, "uuid").findLength(BLOCK_ID)).hasValue(1024);
  }

  @Test
  void treatsAFileThatWasCreatedButNotWrittenAsAbsent() throws IOException {
    Files.write(file, new byte[0]);

    assertThat(lengths.findLength(BLOCK_ID)).isEmpty();
  }

  @Test
  void removesALengthThatItCannotReplace() throws IOException {
    Files.delete(file);
    Files.createDirectory(file);

    lengths.storeLength(BLOCK_ID, 1024);
    assertThat(lengths.findLength(BLOCK_ID)).isEmpty();
  }
}
