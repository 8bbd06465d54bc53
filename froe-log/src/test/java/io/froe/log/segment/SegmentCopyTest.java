package io.froe.log.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.log.LogFixture;
import io.froe.log.LogKind;
import io.froe.log.copy.PrefixCopier;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replacement of a closed segment by an HDFS file. */
final class SegmentCopyTest {
  private static final String PATH = LogFixture.getPath(1);

  private final LogFixture log = new LogFixture(LogKind.THREE_OF_FOUR, 1);
  private PrefixCopier copier;

  @BeforeEach
  void closeSegment() throws IOException {
    log.startWriter();
    log.writeRecords(10, 100);
    log.simulation.await(log.writer.roll());
    log.simulation.runFor(Duration.ofSeconds(1));
    SimulatedProcess process = log.simulation.createProcess("copier");
    copier = new PrefixCopier(process, log.hdfs.connect(process));
  }

  @AfterEach
  void closeLog() {
    log.close();
  }

  @Test
  void leavesNoFileIfTheSegmentIsTrimmedDuringItsCopy() throws IOException {
    Breakpoint rename = log.hdfs.addBreakpoint(FileOperation.RENAME, PATH);
    CompletableFuture<Boolean> replacement = copier.replaceSegment(PATH, () -> true);
    log.simulation.runUntil(rename::isReached, Duration.ofSeconds(5));

    log.directStore.delete(PATH);
    rename.resume();
    log.simulation.runUntil(replacement::isDone, Duration.ofSeconds(5));

    assertThat(log.hdfs.listFiles(PATH)).isEmpty();
  }

  @Test
  void skipsAQueuedCopyThatIsNoLongerNeeded() throws IOException {
    assertThat(log.simulation.await(copier.replaceSegment(PATH, () -> false))).isFalse();
    assertThat(log.directStore.isSegment(PATH)).isTrue();
  }
}
