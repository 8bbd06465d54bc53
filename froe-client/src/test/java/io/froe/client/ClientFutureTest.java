package io.froe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.runtime.CancellableFutures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ClientFutureTest {
  private static final Executor DIRECT = Runnable::run;

  /** A write with an outstanding attempt. */
  private static final class Write {
    final CompletableFuture<Void> withdrawal = new CompletableFuture<>();
    final CompletableFuture<String> operation =
        CancellableFutures.createConditionallyCancellable(
            () -> {
              withdrawal.complete(null);
              return false;
            });
    final CompletableFuture<String> future = ClientFuture.wrapOperation(operation);
  }

  private record Completion(Consumer<CompletableFuture<String>> action, String expectedOutcome) {}

  private final Write write = new Write();
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();

  static Stream<Named<Completion>> listCompletions() {
    String timeout = "TimeoutException";
    return Stream.of(
        Named.of("cancel", new Completion(f -> f.cancel(true), "CancellationException")),
        Named.of("complete", new Completion(f -> f.complete("own"), "own")),
        Named.of("completeAsync", new Completion(f -> f.completeAsync(() -> "own", DIRECT), "own")),
        Named.of(
            "completeExceptionally",
            new Completion(f -> f.completeExceptionally(new TimeoutException()), timeout)),
        Named.of("orTimeout", new Completion(f -> f.orTimeout(1, TimeUnit.MILLISECONDS), timeout)),
        Named.of(
            "completeOnTimeout",
            new Completion(f -> f.completeOnTimeout("own", 1, TimeUnit.MILLISECONDS), "own")),
        Named.of("obtrudeValue", new Completion(f -> f.obtrudeValue("own"), "own")),
        Named.of(
            "obtrudeException",
            new Completion(f -> f.obtrudeException(new TimeoutException()), timeout)));
  }

  static Stream<Named<UnaryOperator<CompletableFuture<String>>>> listStages() {
    return Stream.of(
        Named.of("copy", CompletableFuture::copy),
        Named.of("handle", f -> f.thenApply(String::trim).handle((value, failure) -> "handled")),
        Named.of("thenApplyAsync", f -> f.thenApplyAsync(String::trim, DIRECT)),
        Named.of("thenCompose", f -> createCompleted().thenCompose(unused -> f)),
        Named.of("thenComposeAsync", f -> createCompleted().thenComposeAsync(unused -> f, DIRECT)),
        Named.of(
            "exceptionallyCompose",
            f ->
                createCompleted()
                    .thenApply(value -> value.substring(1))
                    .exceptionallyCompose(unused -> f)),
        Named.of("thenCombine", f -> createCompleted().thenCombine(f, String::concat)),
        Named.of(
            "thenAcceptBoth",
            f ->
                createCompleted()
                    .thenAcceptBoth(f, (first, second) -> {})
                    .thenApply(String::valueOf)),
        Named.of(
            "runAfterBoth",
            f -> createCompleted().runAfterBoth(f, () -> {}).thenApply(String::valueOf)));
  }

  @ParameterizedTest
  @MethodSource("listCompletions")
  void delaysTheCompletionOfTheProgramUntilTheOperationHasStopped(Completion completion)
      throws Exception {
    completion.action().accept(write.future);
    write.withdrawal.get(60, TimeUnit.SECONDS);
    assertThat(write.future).isNotDone();

    CancellableFutures.completeAsCancelled(write.operation);

    assertThat(describeOutcome(write.future)).isEqualTo(completion.expectedOutcome());
  }

  @ParameterizedTest
  @MethodSource("listStages")
  void withdrawsTheOperationOfADependentStage(UnaryOperator<CompletableFuture<String>> derivation) {
    CompletableFuture<String> stage = derivation.apply(write.future);

    assertThat(stage.completeExceptionally(new TimeoutException())).isFalse();
    assertThat(write.withdrawal).isDone();
    assertThat(stage).isNotDone();
    CancellableFutures.completeAsCancelled(write.operation);

    assertThat(describeOutcome(stage)).isEqualTo("TimeoutException");
    assertThat(write.future).isCancelled();
  }

  @Test
  void reportsTheOutcomeOfAnOperationThatWasApplied() {
    CompletableFuture<String> stage = write.future.thenApply(String::trim);
    stage.complete("own");

    write.operation.complete("applied");

    assertThat(stage).isCompletedWithValue("applied");
  }

  @Test
  void completesAtOnceIfTheOperationStopsAtOnce() {
    CompletableFuture<String> read = new CompletableFuture<>();

    assertThat(ClientFuture.wrapOperation(read).complete("own")).isTrue();

    assertThat(read).isCancelled();
  }

  @Test
  void startsNoFurtherOperationOfAWithdrawnStage() {
    List<Write> laterWrites = new ArrayList<>();
    CompletableFuture<String> stage =
        write
            .future
            .thenCompose(
                unused -> {
                  laterWrites.add(new Write());
                  return laterWrites.get(0).future;
                })
            .thenApply(String::trim);
    stage.complete("own");

    write.operation.complete("applied");

    assertThat(stage).isCompletedWithValue("own");
    assertThat(laterWrites).isEmpty();
  }

  @Test
  void withdrawsAnOperationThatARunningFunctionStarts() {
    Write laterWrite = new Write();
    List<Runnable> tasks = new ArrayList<>();
    AtomicReference<CompletableFuture<String>> stage = new AtomicReference<>();
    stage.set(
        createCompleted()
            .thenComposeAsync(
                unused -> {
                  stage.get().complete("own");
                  return laterWrite.future;
                },
                tasks::add));

    tasks.get(0).run();

    assertThat(laterWrite.withdrawal).isDone();
    assertThat(stage.get()).isNotDone();
    CancellableFutures.completeAsCancelled(laterWrite.operation);
    assertThat(stage.get()).isCompletedWithValue("own");
  }

  @Test
  void withdrawsThroughALongChainOfStages() {
    CompletableFuture<String> stage = write.future;
    for (int index = 0; index < 50_000; index++) {
      stage = stage.thenCompose(CompletableFuture::completedFuture);
    }

    stage.cancel(false);

    assertThat(write.withdrawal).isDone();
  }

  static Stream<Named<BiFunction<CompletableFuture<String>, Executor, CompletableFuture<String>>>>
      listAsynchronousStages() {
    return Stream.of(
        Named.of("thenApplyAsync", (f, executor) -> f.thenApplyAsync(String::trim, executor)),
        Named.of(
            "thenComposeAsync",
            (f, executor) -> f.thenComposeAsync(CompletableFuture::completedFuture, executor)),
        Named.of(
            "chain",
            (f, executor) ->
                f.thenApplyAsync(String::trim, executor)
                    .thenCompose(CompletableFuture::completedFuture)
                    .thenComposeAsync(CompletableFuture::completedFuture, executor)
                    .thenApplyAsync(String::trim, executor)),
        Named.of(
            "thenCombineAsync",
            (f, executor) ->
                f.thenCombineAsync(
                    CompletableFuture.completedFuture(""), String::concat, executor)));
  }

  @ParameterizedTest
  @MethodSource("listAsynchronousStages")
  void deliversAPageThroughQueuedStages(
      BiFunction<CompletableFuture<String>, Executor, CompletableFuture<String>> derivation) {
    CompletableFuture<String> read = new CompletableFuture<>();
    CompletableFuture<String> future = ClientFuture.wrapScannerRead(read);
    CompletableFuture<String> earlyStage = derivation.apply(future, queuedTasks::add);
    read.complete("page");
    CompletableFuture<String> lateStage = derivation.apply(future, queuedTasks::add);

    earlyStage.completeExceptionally(new TimeoutException());
    lateStage.completeExceptionally(new TimeoutException());
    runQueuedTasks();

    assertThat(earlyStage).isCompletedWithValue("page");
    assertThat(lateStage).isCompletedWithValue("page");
  }

  @Test
  void reportsAnAppliedWriteThroughAQueuedStage() {
    CompletableFuture<String> stage = write.future.thenApplyAsync(String::trim, queuedTasks::add);
    stage.completeExceptionally(new TimeoutException());

    write.operation.complete("applied");
    runQueuedTasks();

    assertThat(stage).isCompletedWithValue("applied");
  }

  @Test
  void completesAWithdrawnStageWhoseQueuedFunctionIsSkipped() {
    CompletableFuture<String> stage =
        write.future.thenComposeAsync(CompletableFuture::completedFuture, queuedTasks::add);
    stage.complete("own");

    write.operation.complete("applied");
    runQueuedTasks();

    assertThat(stage).isCompletedWithValue("own");
  }

  @Test
  void timesOutWhatAFunctionStartsAfterItHasReceivedThePage() {
    CompletableFuture<String> laterRead = new CompletableFuture<>();
    for (CompletableFuture<String> result :
        List.of(new CompletableFuture<String>(), ClientFuture.wrapScannerRead(laterRead))) {
      List<String> pages = new ArrayList<>();
      CompletableFuture<String> stage =
          ClientFuture.wrapScannerRead(CompletableFuture.completedFuture("page"))
              .thenComposeAsync(
                  page -> {
                    pages.add(page);
                    return result;
                  },
                  queuedTasks::add);

      stage.completeExceptionally(new TimeoutException());
      runQueuedTasks();

      assertThat(pages).containsExactly("page");
      assertThat(describeOutcome(stage)).isEqualTo("TimeoutException");
    }
    assertThat(laterRead).isCancelled();
  }

  @Test
  void timesOutAStageThatAlsoWaitsForAnExternalStage() {
    CompletableFuture<String> stage =
        write.future.thenCombine(new CompletableFuture<String>(), String::concat);
    stage.complete("own");

    write.operation.complete("applied");

    assertThat(stage).isCompletedWithValue("own");
  }

  @Test
  void stopsBothOperationsOfAnEitherStageBeforeItsTimeout() {
    Write other = new Write();
    CompletableFuture<String> stage = write.future.applyToEither(other.future, String::trim);

    stage.complete("own");
    assertThat(other.withdrawal).isDone();
    CancellableFutures.completeAsCancelled(write.operation);
    assertThat(stage).isNotDone();
    CancellableFutures.completeAsCancelled(other.operation);

    assertThat(stage).isCompletedWithValue("own");
  }

  @Test
  void deliversTheOutcomeOfTheOtherSideOfAnEitherStage() {
    Write other = new Write();
    CompletableFuture<String> stage =
        write.future.applyToEitherAsync(other.future, String::trim, queuedTasks::add);

    stage.complete("own");
    CancellableFutures.completeAsCancelled(write.operation);
    other.operation.complete("applied");
    runQueuedTasks();

    assertThat(stage).isCompletedWithValue("applied");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stage-timeout-drops-changes.md",
      withExceptions = AssertionError.class)
  void reportsAWriteThatCompletedBeforeTheTimeoutOfItsQueuedStage() {
    CompletableFuture<String> stage = write.future.thenApplyAsync(String::trim, queuedTasks::add);
    write.operation.complete("applied");

    stage.completeExceptionally(new TimeoutException());
    runQueuedTasks();

    assertThat(describeOutcome(stage)).isEqualTo("applied");
  }

  private void runQueuedTasks() {
    while (!queuedTasks.isEmpty()) {
      queuedTasks.remove().run();
    }
  }

  private static CompletableFuture<String> createCompleted() {
    return ClientFuture.wrapOperation(CompletableFuture.completedFuture(""));
  }

  private static String describeOutcome(CompletableFuture<String> future) {
    return future.exceptionally(failure -> failure.getClass().getSimpleName()).getNow("pending");
  }
}
