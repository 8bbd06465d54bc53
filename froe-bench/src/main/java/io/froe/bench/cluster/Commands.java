package io.froe.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/** Runs external programs. */
public final class Commands {
  private Commands() {}

  /** Waits for {@code command}, and throws with its output if it fails. */
  public static void runCommand(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(command + " failed with exitCode=" + exitCode + ": " + output.strip());
    }
  }
}
