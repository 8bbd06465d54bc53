package io.froe.hdfs.journalnode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.froe.hdfs.namenode.NameDirectories;
import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitBarrierTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);

  @TempDir private Path directory;
  private final Queue<Runnable> stores = new ArrayDeque<>();

  @Test
  void delaysTheQuorumUntilTheRecordIsStored() throws IOException {
    CommitBarrier barrier = createBarrier(LONG_TIMEOUT);
    assertThat(acknowledgeBatch(barrier, 7)).isDone();
    assertThat(stores).isEmpty();

    CompletableFuture<?> quorum = acknowledgeBatch(barrier, 7);
    assertThat(quorum).isNotDone();
    stores.remove().run();

    assertThat(quorum).isDone();
    CommitRecord restarted = openRecord();
    restarted.checkJournalEnd(7);
    assertThatIOException()
        .isThrownBy(() -> restarted.checkJournalEnd(6))
        .withMessageContaining("committedTransactionId=7");
  }

  @Test
  void needsNoRecordOnceEveryJournalNodeHasTheBatch() throws IOException {
    CommitBarrier barrier = createBarrier(LONG_TIMEOUT);

    assertThat(
            List.of(
                acknowledgeBatch(barrier, 7),
                acknowledgeBatch(barrier, 7),
                acknowledgeBatch(barrier, 7)))
        .allMatch(CompletableFuture::isDone);
  }

  @Test
  void waitsOnlyOnceForAStalledDisk() throws IOException {
    CommitBarrier barrier = createBarrier(Duration.ofMillis(1));
    assertThat(acknowledgeBatch(barrier, 7)).isDone();
    assertThat(acknowledgeBatch(barrier, 7)).succeedsWithin(LONG_TIMEOUT);

    assertThat(List.of(acknowledgeBatch(barrier, 8), acknowledgeBatch(barrier, 8)))
        .allMatch(CompletableFuture::isDone);
    assertThat(stores).hasSize(1);
  }

  @Test
  void recordsOnlyWhatAMajorityHasFromOneWriter() throws IOException {
    CommitRecord record = openRecord();
    JournalState silent = JournalState.getDefaultInstance();

    record.addMajorityCommit(List.of(createStatus(1, 9), createStatus(2, 8), silent));
    assertThat(record.getLastCommit().getLastTransactionId()).isZero();
    record.addMajorityCommit(List.of(createStatus(2, 9), createStatus(2, 8), createStatus(2, 3)));
    assertThat(record.getLastCommit()).isEqualTo(createSegment(2, 8));
  }

  @Test
  void ignoresADamagedRecord() throws IOException {
    Files.write(directory.resolve("froe-last-commit-1"), new byte[] {9, 8});

    assertThat(openRecord().getLastCommit().getLastTransactionId()).isZero();
  }

  @Test
  void ignoresARecordWithAnyFlippedBit() throws IOException {
    storeCommit(7);
    Path file = directory.resolve("froe-last-commit-1");
    byte[] bytes = Files.readAllBytes(file);

    for (int bitIndex = 0; bitIndex < 8 * bytes.length; bitIndex++) {
      byte[] damaged = bytes.clone();
      damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
      Files.write(file, damaged);

      assertThat(openRecord().getLastCommit().getLastTransactionId()).isZero();
    }
  }

  @Test
  void ignoresTheCommitsOfAnotherCluster() throws IOException {
    formatNamespace("first");
    storeCommit(7);
    assertThat(openRecord().getLastCommit().getLastTransactionId()).isEqualTo(7);
    formatNamespace("second");

    CommitRecord record = openRecord();
    JournalState status = createStatus(1, 9).toBuilder().setClusterId("first").build();
    record.addMajorityCommit(List.of(status, status, status));

    assertThat(record.getLastCommit().getLastTransactionId()).isZero();
  }

  private void formatNamespace(String clusterId) throws IOException {
    Path current = Files.createDirectories(directory.resolve("name/current"));
    Files.writeString(current.resolve("VERSION"), "clusterID=" + clusterId);
  }

  private void storeCommit(long lastId) throws IOException {
    CommitRecord record = openRecord();
    record.addCommit(createSegment(1, lastId));
    record.storeRecord();
  }

  private CommitRecord openRecord() throws IOException {
    return new CommitRecord(
        directory, new NameDirectories(List.of(directory.resolve("name")))::readClusterId);
  }

  private CommitBarrier createBarrier(Duration storeTimeout) throws IOException {
    return new CommitBarrier(openRecord(), 3, stores::add, storeTimeout);
  }

  private static CompletableFuture<?> acknowledgeBatch(CommitBarrier barrier, long lastId) {
    return barrier.getBatch(createSegment(1, lastId)).addAcknowledgment();
  }

  private static JournalState createStatus(long epoch, long lastId) {
    return JournalState.newBuilder().addSegments(createSegment(epoch, lastId)).build();
  }

  private static JournalSegment createSegment(long epoch, long lastId) {
    return JournalSegment.newBuilder()
        .setEpoch(epoch)
        .setFirstTransactionId(1)
        .setLastTransactionId(lastId)
        .build();
  }
}
