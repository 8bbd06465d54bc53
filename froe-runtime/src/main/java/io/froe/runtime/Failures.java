package io.froe.runtime;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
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

  /** Returns a message without a stack trace, unless {@code failure} is a defect. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof NoSuchFileException) {
      return cause.getMessage() + ": no such file or directory";
    }
    if (cause instanceof AccessDeniedException) {
      return cause.getMessage() + ": permission denied";
    }
    boolean isDefect =
        cause instanceof NullPointerException
            || cause instanceof IndexOutOfBoundsException
            || cause instanceof ClassCastException;
    if (isDefect) {
      return Throwables.getStackTraceAsString(cause);
    }
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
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
