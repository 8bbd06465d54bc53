package io.froe.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class CancellableFuturesTest {
  @Test
  void cancelsTheSourceBeforeADependentStageRuns() {
    CompletableFuture<String> source = new CompletableFuture<>();
    CompletableFuture<Integer> result = CancellableFutures.convertResult(source, String::length);
    CompletableFuture<Boolean> wasSourceCancelled =
        result.handle((value, failure) -> source.isCancelled());

    assertThat(result.cancel(false)).isTrue();

    assertThat(result).isCancelled();
    assertThat(wasSourceCancelled).isCompletedWithValue(true);
  }

  @Test
  void cancelsTheFutureIfTheCancelActionThrows() {
    CompletableFuture<String> future =
        CancellableFutures.createFuture(
            () -> {
              throw new IllegalStateException("cancelAction failed");
            });

    assertThatIllegalStateException().isThrownBy(() -> future.cancel(false));

    assertThat(future).isCancelled();
  }

  @Test
  void keepsAResultThatPrecedesTheCancellation() {
    CompletableFuture<Integer> result =
        CancellableFutures.convertResult(CompletableFuture.completedFuture("abc"), String::length);

    assertThat(result.cancel(false)).isFalse();

    assertThat(result).isCompletedWithValue(3);
  }
}
