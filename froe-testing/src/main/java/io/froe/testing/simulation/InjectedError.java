package io.froe.testing.simulation;

/** A defect that a test throws from a probe. Unlike a real one, it may halt a process. */
public final class InjectedError extends Error {
  private static final long serialVersionUID = 1;

  public InjectedError(String probe) {
    super("injected at probe=" + probe);
  }
}
