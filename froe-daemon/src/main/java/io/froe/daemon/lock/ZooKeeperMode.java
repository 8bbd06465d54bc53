package io.froe.daemon.lock;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.time.Duration;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.common.X509Exception;

/** The role of a ZooKeeper server in its ensemble. */
public enum ZooKeeperMode {
  /** It does not answer, or is outside the quorum. */
  UNAVAILABLE,
  /** It serves clients as a follower, as an observer or alone. */
  SERVING,
  LEADER;

  /** Sends the one command that ZooKeeper allows by default. */
  public static ZooKeeperMode fetchMode(HostAndPort endpoint, Duration timeout) {
    try {
      String report =
          FourLetterWordMain.send4LetterWord(
              endpoint.getHost(),
              endpoint.getPort(),
              "srvr",
              /* secure= */ false,
              (int) timeout.toMillis());
      if (report.contains("Mode: leader")) {
        return LEADER;
      }
      return report.contains("Mode: ") ? SERVING : UNAVAILABLE;
    } catch (IOException | X509Exception e) {
      return UNAVAILABLE;
    }
  }
}
