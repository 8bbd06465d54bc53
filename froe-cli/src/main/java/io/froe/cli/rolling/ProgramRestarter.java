package io.froe.cli.rolling;

import io.froe.cli.cluster.Node;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs {@code PROGRAM HOST NODE [RELEASE]} for all nodes of a step at once, without a shell. */
record ProgramRestarter(String program, Optional<Path> releaseDirectory, Duration timeout)
    implements NodeRestarter {
  @Override
  public void restartNodes(List<Node> nodes) throws IOException {
    Map<List<String>, Process> processesByCommand = new LinkedHashMap<>();
    for (Node node : nodes) {
      List<String> command = new ArrayList<>(List.of(program, node.host(), node.name()));
      releaseDirectory.ifPresent(directory -> command.add(directory.toString()));
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(ProcessBuilder.Redirect.INHERIT)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      process.getOutputStream().close();
      processesByCommand.put(command, process);
    }
    Polling.waitUntil(
        program + " has restarted " + NodeSelection.listNames(nodes),
        timeout,
        () -> processesByCommand.values().stream().noneMatch(Process::isAlive));
    for (Map.Entry<List<String>, Process> entry : processesByCommand.entrySet()) {
      int exitCode = entry.getValue().exitValue();
      if (exitCode != 0) {
        throw new IOException(
            "`" + String.join(" ", entry.getKey()) + "` has exitCode=" + exitCode);
      }
    }
  }
}
