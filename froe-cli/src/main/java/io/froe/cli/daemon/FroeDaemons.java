package io.froe.cli.daemon;

import io.froe.runtime.Settings;

/** Runs a table server or a coordinator on the real file store, lock service and network. */
final class FroeDaemons {
  private FroeDaemons() {}

  static void runServer(Settings settings) {
    throw new UnsupportedOperationException("no table server in this build: " + settings);
  }

  static void runCoordinator(Settings settings) {
    throw new UnsupportedOperationException("no coordinator in this build: " + settings);
  }
}
