package io.froe.cli.daemon;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** Starts the background threads that accompany an HDFS daemon. */
final class DaemonThreads {
  private DaemonThreads() {}

  @CanIgnoreReturnValue
  static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
