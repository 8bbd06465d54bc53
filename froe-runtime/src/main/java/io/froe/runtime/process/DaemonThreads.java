package io.froe.runtime.process;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** Starts the background threads that accompany a daemon. */
public final class DaemonThreads {
  private DaemonThreads() {}

  @CanIgnoreReturnValue
  public static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
