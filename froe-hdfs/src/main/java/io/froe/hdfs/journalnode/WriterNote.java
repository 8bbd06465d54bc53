package io.froe.hdfs.journalnode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.froe.hdfs.extension.VolatileNotes;
import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.hdfs.qjournal.client.ReportingJournalManager;

/**
 * The {@link WriterBound} of a NameNode. It outlives the process, which exits when it loses its
 * journal quorum, but not a reboot. Thread-safe.
 */
public final class WriterNote implements ReportingJournalManager.SendListener {
  private static final String NOTE_NAME = "bound";

  private final VolatileNotes notes;

  /** Has epoch 0 until this process sends something. */
  private WriterBound sentBound = WriterBound.getDefaultInstance();

  public WriterNote(Path noteDirectory, Path nodeDirectory) throws IOException {
    UUID pathId = UUID.nameUUIDFromBytes(nodeDirectory.toString().getBytes(UTF_8));
    notes = new VolatileNotes(noteDirectory, "namenode-" + pathId);
  }

  @Override
  public synchronized void recordEpoch(long epoch) throws IOException {
    recordBound(WriterBound.newBuilder().setEpoch(epoch).setIsRecovering(true).build());
  }

  @Override
  public synchronized void recordEdits(long firstSegmentTransactionId, long lastTransactionId)
      throws IOException {
    JournalSegment.Builder segment =
        JournalSegment.newBuilder()
            .setEpoch(sentBound.getEpoch())
            .setFirstTransactionId(firstSegmentTransactionId)
            .setLastTransactionId(lastTransactionId);
    recordBound(sentBound.toBuilder().setIsRecovering(false).setLastSegment(segment).build());
  }

  synchronized Optional<WriterBound> findBound() throws IOException {
    return Optional.ofNullable(
        WriterBound.parseDelimitedFrom(new ByteArrayInputStream(notes.readNote(NOTE_NAME))));
  }

  /** Replaces an absent note. A voting majority has all that was committed before the reboot. */
  synchronized void restoreBound(List<JournalState> majorityStates) throws IOException {
    if (sentBound.getEpoch() == 0 && findBound().isEmpty()) {
      JournalState newest = Collections.max(majorityStates, JournalStates.RECOVERY_ORDER);
      storeBound(
          WriterBound.newBuilder()
              .setEpoch(
                  majorityStates.stream().mapToLong(JournalState::getPromisedEpoch).max().orElse(0))
              .setLastSegment(JournalStates.getLastSegment(newest))
              .build());
    }
  }

  private void recordBound(WriterBound bound) throws IOException {
    if (!bound.equals(sentBound)) {
      storeBound(bound);
      sentBound = bound;
    }
  }

  private void storeBound(WriterBound bound) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bound.writeDelimitedTo(bytes);
    notes.storeNote(NOTE_NAME, bytes.toByteArray());
  }
}
