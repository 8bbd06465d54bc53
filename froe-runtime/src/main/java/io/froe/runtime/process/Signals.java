package io.froe.runtime.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Kills, pauses and resumes processes. A signal may take effect after its method has returned. */
public final class Signals {
  private Signals() {}

  /** Sends SIGKILL. A process that has exited is not an error. */
  public static void killProcess(long pid) {
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
  }

  /** Sends SIGSTOP to all of {@code pids} with one command. */
  public static void pauseProcesses(List<Long> pids) throws IOException {
    sendSignal("STOP", pids);
  }

  /** Sends SIGCONT to all of {@code pids} with one command. */
  public static void resumeProcesses(List<Long> pids) throws IOException {
    sendSignal("CONT", pids);
  }

  private static void sendSignal(String signal, List<Long> pids) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("sh", "-c", "kill \"$@\"", "froe", "-" + signal));
    pids.forEach(pid -> command.add(pid.toString()));
    Process shell = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    if (shell.onExit().join().exitValue() != 0) {
      throw new IOException(
          "cannot send SIG%s to pids=%s: %s".formatted(signal, pids, output.strip()));
    }
  }
}
