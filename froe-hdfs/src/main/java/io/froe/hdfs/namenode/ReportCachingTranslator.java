package io.froe.hdfs.namenode;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.froe.hdfs.client.BackgroundCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportResponseProto;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolPB;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolServerSideTranslatorPB;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.thirdparty.protobuf.RpcController;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * Builds one DataNode report for all {@link BackgroundCalls} within {@link #LIFETIME}. After a
 * rack's loss, about 40% of the servers ask for one at once. Thread-safe.
 */
final class ReportCachingTranslator extends ClientNamenodeProtocolServerSideTranslatorPB {
  static final Duration LIFETIME = Duration.ofSeconds(1);

  /** HDFS checks the user's rights only while it builds a report. */
  private record Key(String userName, GetDatanodeReportRequestProto request) {}

  private final Cache<Key, GetDatanodeReportResponseProto> reports;

  ReportCachingTranslator(ClientProtocol nameNode, Ticker ticker) throws IOException {
    super(nameNode);
    reports = CacheBuilder.newBuilder().expireAfterWrite(LIFETIME).ticker(ticker).build();
  }

  /** Replaces HDFS's own translator. */
  void registerProtocol(RPC.Server server) {
    server.addProtocol(
        RPC.RpcKind.RPC_PROTOCOL_BUFFER,
        ClientNamenodeProtocolPB.class,
        ClientNamenodeProtocol.newReflectiveBlockingService(this));
  }

  @Override
  public GetDatanodeReportResponseProto getDatanodeReport(
      @Nullable RpcController controller, GetDatanodeReportRequestProto request)
      throws ServiceException {
    if (!BackgroundCalls.isMarked(CallerContext.getCurrent())) {
      return super.getDatanodeReport(controller, request);
    }
    try {
      return reports.get(
          new Key(NameNode.getRemoteUser().getShortUserName(), request),
          () -> super.getDatanodeReport(controller, request));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ServiceException cause ? cause : new ServiceException(e);
    } catch (IOException e) {
      throw new ServiceException(e);
    }
  }
}
