package io.froe.runtime;

/** A handle on a timer or a subscription. */
public interface Cancellable {
  /** Prevents later executions. An execution that has started continues. */
  void cancel();
}
