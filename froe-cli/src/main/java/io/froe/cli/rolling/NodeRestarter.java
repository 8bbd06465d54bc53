package io.froe.cli.rolling;

import io.froe.cli.cluster.Node;
import java.io.IOException;
import java.util.List;

/** Replaces the processes of one step. */
interface NodeRestarter {
  /** Sends SIGTERM, and returns when the old processes have exited and the new ones exist. */
  void restartNodes(List<Node> nodes) throws IOException;
}
