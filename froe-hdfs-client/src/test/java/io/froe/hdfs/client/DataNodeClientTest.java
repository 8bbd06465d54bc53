package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Settings;
import io.froe.runtime.filestore.ReplicaReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class DataNodeClientTest {
  @Test
  @Timeout(60)
  void failsConcurrentFencesOfASilentNodeWithAnIoException() throws IOException {
    Configuration configuration = HdfsDefaults.createClientConfiguration(Settings.DEFAULTS);
    configuration.setInt("dfs.client.socket-timeout", 500);
    LocatedBlock block = new LocatedBlock(new ExtendedBlock("pool", 1), new DatanodeInfo[0]);
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        DataNodeClient client =
            new DataNodeClient(new DfsClientConf(configuration), configuration)) {
      int port = listener.getLocalPort();
      String host = listener.getInetAddress().getHostAddress();
      DatanodeInfo node =
          new DatanodeInfo.DatanodeInfoBuilder()
              .setNodeID(new DatanodeID(host, host, "uuid", port, port, port, port))
              .build();
      List<FutureTask<ReplicaReport>> calls =
          Stream.generate(() -> new FutureTask<>(() -> client.fenceReplica(node, block)))
              .limit(16)
              .toList();
      calls.forEach(call -> new Thread(call).start());

      for (FutureTask<ReplicaReport> call : calls) {
        assertThatThrownBy(call::get).hasCauseInstanceOf(IOException.class);
      }
    }
  }
}
