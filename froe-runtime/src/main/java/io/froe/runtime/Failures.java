package io.froe.runtime;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Extracts the original failure from the wrappers that futures add. */
public final class Failures {
  private Failures() {}

  public static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && failure.getCause() != null ? unwrapFailure(failure.getCause()) : failure;
  }

  /** Waits on the calling thread. For implementations of {@link Environment#await} and tools. */
  public static <T extends @Nullable Object> T joinFuture(CompletableFuture<T> future)
      throws IOException {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwable cause = unwrapFailure(e);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause.getMessage(), cause);
    }
  }
}
