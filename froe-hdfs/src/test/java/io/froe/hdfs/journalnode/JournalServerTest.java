package io.froe.hdfs.journalnode;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URL;
import org.apache.hadoop.hdfs.server.namenode.TransferFsImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class JournalServerTest {
  /** Hadoop's own timeout is 60 s. */
  @Test
  @Timeout(45)
  void boundsTheDownloadFromASilentPeer() throws IOException {
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URL url = URI.create("http://localhost:" + peer.getLocalPort()).toURL();
      JournalServer.setDownloadTimeout(100);

      assertThatThrownBy(() -> TransferFsImage.doGetUrl(url, null, null, false))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }
}
