package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;

final class ReplicaLengthClientTest {
  private static final int TIMEOUT_MILLIS = 30_000;

  @Test
  void sleepsWhileADataNodeDoesNotAnswer() throws Exception {
    ReplicaLengthClient client =
        new ReplicaLengthClient(
            HdfsDefaults.createConfiguration(Settings.DEFAULTS), TIMEOUT_MILLIS, false);
    LocatedBlock block = new LocatedBlock(new ExtendedBlock("pool", 1), new DatanodeInfo[0]);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = listener.getLocalPort();
      String host = listener.getInetAddress().getHostAddress();
      DatanodeID node = new DatanodeID(host, host, "uuid", port, port, port, port);
      FutureTask<Long> call = new FutureTask<>(() -> client.requestVisibleLength(node, block));
      new Thread(call).start();

      try (Socket connection = listener.accept()) {
        while (!call.isDone() && !isSenderThreadSleeping(port)) {
          Thread.sleep(10);
        }
        assertThat(call).as("a call whose sender thread never slept").isNotDone();
        connection.shutdownOutput();
      }

      assertThatThrownBy(call::get).hasCauseInstanceOf(IOException.class);
    }
  }

  private static boolean isSenderThreadSleeping(int port) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("IPC Parameter Sending Thread .*:" + port))
        .anyMatch(thread -> thread.getState() == Thread.State.TIMED_WAITING);
  }
}
