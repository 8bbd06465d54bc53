package io.froe.simulation;

/** Unwinds the stack of a task whose process has crashed. */
public final class ProcessKilledError extends Error {
  private static final long serialVersionUID = 1;

  ProcessKilledError(String processName) {
    super("process=" + processName + " has crashed", null, false, false);
  }
}
