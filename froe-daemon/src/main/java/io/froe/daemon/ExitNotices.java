package io.froe.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.io.PrintStream;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the coordinator of a server's exit before its sockets close. Linux frees the memory of a
 * process first, which takes most of a second for a large heap, and so a child process watches it.
 *
 * <p>A notice is one UDP datagram to the coordinator's port, with a random token that the server
 * has sent in its health reports. It says whether another process has killed the server. A lost
 * notice costs that second, and makes the server's work a suspect.
 */
final class ExitNotices {
  private static final Logger logger = LoggerFactory.getLogger(ExitNotices.class);
  private static final int MAX_TOKEN_BYTES = 64;
  private static final String KILL_SUFFIX = " killed";

  private ExitNotices() {}

  /** Starts the watcher of this process, and returns the receiver of each coordinator endpoint. */
  static Consumer<String> startWatcher(String token) throws IOException {
    String script =
        Resources.toString(Resources.getResource(ExitNotices.class, "exit-watcher.bash"), UTF_8);
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", "eval \"$FROE_EXIT_WATCHER\"")
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().putAll(Map.of("FROE_EXIT_WATCHER", script, "FROE_EXIT_TOKEN", token));
    PrintStream input =
        new PrintStream(builder.start().getOutputStream(), /* autoFlush= */ true, UTF_8);
    return endpoint -> {
      HostAndPort address = HostAndPort.fromString(endpoint);
      input.println(address.getHost() + "/" + address.getPort());
    };
  }

  /**
   * Passes the token of each notice, and whether it reports a kill, to {@code listener}, on a
   * thread of its own.
   */
  static void startReceiver(DatagramSocket socket, BiConsumer<String, Boolean> listener) {
    DaemonThreads.startThread(
        "froe-exit-notices",
        () -> {
          try {
            while (true) {
              DatagramPacket packet =
                  new DatagramPacket(new byte[MAX_TOKEN_BYTES], MAX_TOKEN_BYTES);
              socket.receive(packet);
              String notice = new String(packet.getData(), 0, packet.getLength(), UTF_8);
              listener.accept(notice.replace(KILL_SUFFIX, ""), notice.endsWith(KILL_SUFFIX));
            }
          } catch (IOException e) {
            logger.warn("Cannot receive exit notices any more: {}", e.toString());
          }
        });
  }
}
