package io.froe.hdfs.journalnode;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriterNoteTest {
  private static final JournalState EARLIER_STATE =
      JournalState.newBuilder().setPromisedEpoch(2).build();

  @TempDir private Path directory;

  @Test
  void keepsTheLastSentEditThroughARestart() throws IOException {
    WriterNote note = openNote();
    note.recordEpoch(3);
    assertThat(openNote().findBound().orElseThrow().getIsRecovering()).isTrue();
    note.recordEdits(21, 25);

    openNote().restoreBound(List.of(EARLIER_STATE));

    WriterBound bound = openNote().findBound().orElseThrow();
    assertThat(bound.getIsRecovering()).isFalse();
    assertThat(bound.getLastSegment().getEpoch()).isEqualTo(3);
    assertThat(bound.getLastSegment().getLastTransactionId()).isEqualTo(25);
  }

  @Test
  void restoresAnAbsentNoteOnlyBeforeTheFirstRequest() throws IOException {
    WriterNote note = openNote();
    note.restoreBound(List.of(EARLIER_STATE));
    assertThat(note.findBound().orElseThrow().getEpoch()).isEqualTo(2);
    note.recordEpoch(3);
    FileUtils.cleanDirectory(directory.toFile());

    note.restoreBound(List.of(EARLIER_STATE));

    assertThat(note.findBound()).isEmpty();
  }

  private WriterNote openNote() throws IOException {
    return new WriterNote(directory, Path.of("/namenode"));
  }
}
