package io.froe.cli.rolling;

import io.froe.cli.cluster.Node;
import java.io.IOException;

/** Replaces the process of a node. Thread-safe. */
interface NodeRestarter {
  /** Sends SIGTERM, and returns when the old process has exited and the new one exists. */
  void restartNode(Node node) throws IOException;
}
