package io.froe.hdfs.namenode;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.hdfs.server.namenode.NameNodeRpcServer;
import org.apache.hadoop.metrics2.annotation.Metrics;

/** HDFS's NameNode, with a {@link ConfirmingRpcServer}. The constructor starts it. */
@Metrics(name = "NameNode", context = "dfs")
public final class GuardedNameNode extends NameNode {
  public GuardedNameNode(Configuration configuration) throws IOException {
    super(configuration);
  }

  @Override
  protected NameNodeRpcServer createRpcServer(Configuration configuration) throws IOException {
    return new ConfirmingRpcServer(configuration, this);
  }
}
