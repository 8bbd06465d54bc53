package io.froe.hdfs.journalnode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JournalNoteTest {
  @TempDir private Path root;

  @ParameterizedTest
  @CsvSource({
    "cluster, 2, 10, true",
    "cluster, 2, 11, true",
    "cluster, 2, 9, false",
    "cluster, 1, 11, false",
    "other, 2, 10, false"
  })
  void acceptsOnlyADiskWithAllAcknowledgedEdits(
      String clusterId, long epoch, long lastTransactionId, boolean isCurrent) throws IOException {
    JournalFiles files = new JournalFiles(root.resolve("journal"));
    files.formatJournal("cluster", 2);
    JournalNote note = new JournalNote(root, files.directory);
    note.recordChange();
    note.recordAppend(2, 1, 10);

    files.formatJournal(clusterId, epoch);
    files.writeOpenSegment(1, lastTransactionId);

    assertThat(new JournalNote(root, files.directory).isDiskCurrent()).isEqualTo(isCurrent);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "9, true", "10, false", "11, false"})
  void detectsAnOpenSegmentWithoutAnAcknowledgedEdit(long lastTransactionId, boolean isCorrupt)
      throws IOException {
    JournalFiles files = new JournalFiles(root.resolve("journal"));
    files.formatJournal("cluster", 2);
    JournalNote note = new JournalNote(root, files.directory);
    note.recordChange();
    assertThat(note.isOpenSegmentCorrupt()).isFalse();
    note.recordAppend(2, 1, 10);

    files.writeOpenSegment(1, lastTransactionId);

    assertThat(note.isOpenSegmentCorrupt()).isEqualTo(isCorrupt);
  }

  @Test
  void acceptsNoDiskWithoutANote() throws IOException {
    JournalFiles files = new JournalFiles(root.resolve("journal"));
    files.formatJournal("cluster", 2);

    assertThat(new JournalNote(root, files.directory).isDiskCurrent()).isFalse();
  }
}
