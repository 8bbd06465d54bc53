package io.froe.hdfs.client;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class DataFileLocatorTest {
  private static final LocatedBlocks BLOCKS = new LocatedBlocks();

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<List<String>> calls = new ArrayList<>();
  private final DataFileLocator locator =
      new DataFileLocator(this::answerCall, tasks::add, Duration.ofDays(1));

  @Test
  void combinesQueuedRequestsAndSendsOneCallAtATime() {
    List<CompletableFuture<Optional<LocatedBlocks>>> results =
        IntStream.range(0, 500).mapToObj(index -> locateFile(locator, "/" + index % 250)).toList();

    while (!tasks.isEmpty()) {
      assertThat(tasks).hasSize(1);
      tasks.remove().run();
    }

    assertThat(calls).extracting(List::size).containsExactly(100, 100, 50);
    assertThat(results.get(7).join()).containsSame(BLOCKS);
    assertThat(results.get(257).join()).containsSame(BLOCKS);
    assertThat(results.get(8).join()).isEmpty();
  }

  @Test
  void continuesAfterAFailedCall() {
    CompletableFuture<Optional<LocatedBlocks>> failed = locateFile(locator, "/failing");
    tasks.remove().run();
    CompletableFuture<Optional<LocatedBlocks>> next = locateFile(locator, "/7");
    tasks.remove().run();

    assertThatThrownBy(failed::join).hasCauseInstanceOf(IOException.class);
    assertThat(next.join()).containsSame(BLOCKS);
  }

  @Test
  void hangingCallDoesNotBlockALaterRequestForItsFile() {
    CountDownLatch firstCallStart = new CountDownLatch(1);
    CountDownLatch firstCallEnd = new CountDownLatch(1);
    DataFileLocator concurrentLocator =
        new DataFileLocator(
            paths -> {
              if (firstCallStart.getCount() > 0) {
                firstCallStart.countDown();
                awaitUninterruptibly(firstCallEnd);
              }
              return Map.of("/7", BLOCKS);
            },
            task -> new Thread(task).start(),
            Duration.ofMillis(10));
    CompletableFuture<Optional<LocatedBlocks>> first = locateFile(concurrentLocator, "/7");
    awaitUninterruptibly(firstCallStart);

    assertThat(locateFile(concurrentLocator, "/7").join()).containsSame(BLOCKS);
    assertThat(first).isNotDone();
    firstCallEnd.countDown();
  }

  private static CompletableFuture<Optional<LocatedBlocks>> locateFile(
      DataFileLocator locator, String path) {
    return locator.locateFiles(List.of(path)).get(0);
  }

  private Map<String, LocatedBlocks> answerCall(List<String> paths) throws IOException {
    calls.add(paths);
    if (paths.contains("/failing")) {
      throw new IOException("no NameNode is active");
    }
    return Map.of("/7", BLOCKS);
  }
}
