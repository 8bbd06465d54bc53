package io.froe.hdfs.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import io.froe.logservice.client.SegmentLogStore;
import io.froe.rpc.server.frames.NettyFrameClient;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.memory.MemoryPlan;
import java.io.Closeable;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * The file store of a real cluster: HDFS's files, and the segments of its DataNodes. Thread-safe.
 */
public final class HdfsFileStore extends SegmentLogStore implements Closeable {
  /** The HDFS directory whose modification time is the result of {@link #getRestoreId}. */
  public static final String RESTORE_MARKER_PATH = "/.froe-restored";

  public static final long CATALOG_BLOCK_SIZE = 4 << 20;

  private static final int MAX_READ_THREAD_COUNT = 4;

  private final PlainHdfsStore files;
  private final Closer closer;

  private HdfsFileStore(
      SystemEnvironment environment, PlainHdfsStore files, Network network, Closer closer) {
    super(environment, files, files.createSegmentMetadata(), network);
    this.files = closer.register(files);
    this.closer = closer;
    closer.register(environment::close);
  }

  /** Creates the clients. The first call that needs the NameNode connects to it. */
  public static HdfsFileStore connect(Settings settings) throws IOException {
    NodeCredentials credentials = new NodeCredentials(settings);
    PlainHdfsStore files = new PlainHdfsStore(settings);
    SystemEnvironment environment = SystemEnvironment.createEmbedded();
    int readThreadCount = Math.min(MAX_READ_THREAD_COUNT, environment.getProcessorCount());
    Closer closer = Closer.create();
    Network network =
        new Network(
            closer.register(
                new NettyFrameClient(credentials, "segment-sync", /* threadCount= */ 1)),
            closer.register(new NettyFrameClient(credentials, "segment-read", readThreadCount)),
            settings.get(RuntimeSettings.NODE_HOST),
            settings.get(HdfsSettings.DATANODE_RESPONSE_TIMEOUT),
            MemoryPlan.createFrom(settings).getLogLagBytes());
    return new HdfsFileStore(environment, files, network, closer);
  }

  /** Hadoop logs in again from the keytab before the ticket expires. */
  public static void logInToKerberos(Configuration configuration, Settings settings)
      throws IOException {
    String keytab = settings.get(HdfsSettings.KERBEROS_KEYTAB);
    String principal = settings.get(HdfsSettings.KERBEROS_PRINCIPAL);
    checkArgument(
        keytab.isEmpty() == principal.isEmpty(),
        "set both %s and %s, or neither",
        HdfsSettings.KERBEROS_KEYTAB.key(),
        HdfsSettings.KERBEROS_PRINCIPAL.key());
    UserGroupInformation.setConfiguration(configuration);
    if (!keytab.isEmpty()) {
      UserGroupInformation.loginUserFromKeytab(
          SecurityUtil.getServerPrincipal(principal, settings.get(RuntimeSettings.NODE_HOST)),
          keytab);
    }
  }

  public StockDaemonDetector getStockDaemonDetector() {
    return files.getStockDaemonDetector();
  }

  public DataNodeRegistry getRegistry() {
    return files.getRegistry();
  }

  /** Asks the active NameNode for its mode, its space and its DataNodes. */
  public HdfsStatus fetchStatus(long logFileLength) throws IOException {
    return files.fetchStatus(logFileLength);
  }

  /** Releases the clients. Files that are still open are closed first, which may block. */
  @Override
  public void close() throws IOException {
    closer.close();
  }
}
