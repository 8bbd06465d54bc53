package io.froe.cli.command;

import io.froe.client.status.FroeException;
import io.froe.runtime.Failures;
import io.grpc.Status;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;

/** The exit codes of all commands, and the translation of a failure into a code and a message. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int INVALID_INPUT = 2;
  public static final int UNAVAILABLE = 3;
  public static final int NOT_FOUND = 4;

  /** What a shell reports for a program that SIGPIPE has ended. */
  public static final int CLOSED_PIPE = 141;

  private ExitCodes() {}

  public static int classifyFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof StandardOutput.ClosedPipeException) {
      return CLOSED_PIPE;
    }
    if (cause instanceof IllegalArgumentException || cause instanceof NoSuchFileException) {
      return INVALID_INPUT;
    }
    Status status =
        cause instanceof FroeException exception
            ? Status.fromCodeValue(exception.getCode().getNumber())
            : Status.fromThrowable(cause);
    return switch (status.getCode()) {
      case INVALID_ARGUMENT -> INVALID_INPUT;
      case UNAVAILABLE, DEADLINE_EXCEEDED -> UNAVAILABLE;
      case NOT_FOUND -> NOT_FOUND;
      default -> FAILURE;
    };
  }

  /** Returns a message without a stack trace, unless {@code failure} is a defect. */
  public static String describeFailure(Throwable failure) {
    String message = Failures.describeFailure(unwrapFailure(failure));
    // This is how gRPC reports that a TLS server has closed a plaintext connection.
    return message.contains("Network closed for unknown reason")
        ? message + ". If the cluster uses TLS, pass --config with security.ca-file"
        : message;
  }

  private static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = Failures.unwrapFailure(failure);
    return cause instanceof UncheckedIOException && cause.getCause() != null
        ? cause.getCause()
        : cause;
  }
}
