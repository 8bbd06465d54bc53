package io.froe.hdfs.namenode;

import static org.apache.hadoop.hdfs.server.namenode.FileJournalManager.getLogFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.hdfs.server.namenode.NNStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleSegmentsTest {
  @Test
  void renamesOnlyASegmentThatHasAFinalizedCopy(@TempDir Path directory) throws IOException {
    Files.createFile(directory.resolve(NNStorage.getInProgressEditsFileName(5)));
    Files.createFile(directory.resolve(NNStorage.getFinalizedEditsFileName(5, 9)));
    Files.createFile(directory.resolve(NNStorage.getInProgressEditsFileName(10)));
    assertThatThrownBy(() -> getLogFile(directory.toFile(), 5))
        .isInstanceOf(IllegalStateException.class);

    StaleSegments.renameSegments(directory.toFile());

    assertThat(getLogFile(directory.toFile(), 5).isInProgress()).isFalse();
    assertThat(getLogFile(directory.toFile(), 10).isInProgress()).isTrue();
  }
}
