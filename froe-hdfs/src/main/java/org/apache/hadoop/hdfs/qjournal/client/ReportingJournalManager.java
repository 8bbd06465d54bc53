package org.apache.hadoop.hdfs.qjournal.client;

import static com.google.common.base.Preconditions.checkNotNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.NewEpochResponseProto;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.Futures;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.ListenableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A NameNode's client of the JournalNodes, which reports each epoch and edit before it sends it. It
 * is in Hadoop's package because the channels' interface is package-private.
 */
public final class ReportingJournalManager extends QuorumJournalManager {
  /** Is called once for each JournalNode. An exception fails the request to it. */
  public interface SendListener {
    void recordEpoch(long epoch) throws IOException;

    void recordEdits(long firstSegmentTransactionId, long lastTransactionId) throws IOException;
  }

  /** Static, because HDFS creates the instances by reflection. */
  private static volatile @Nullable SendListener listener;

  public ReportingJournalManager(
      Configuration configuration, URI uri, NamespaceInfo namespace, String nameService)
      throws IOException {
    super(configuration, uri, namespace, nameService);
  }

  /** Makes the NameNode of this process use this class. */
  public static void installListener(Configuration configuration, SendListener sendListener) {
    listener = sendListener;
    configuration.set(
        "dfs.namenode.edits.journal-plugin.qjournal", ReportingJournalManager.class.getName());
  }

  @Override
  protected List<AsyncLogger> createLoggers(AsyncLogger.Factory factory) throws IOException {
    return super.createLoggers(ReportingChannel::new);
  }

  private static final class ReportingChannel extends IPCLoggerChannel {
    ReportingChannel(
        Configuration configuration,
        NamespaceInfo namespace,
        String journalId,
        String nameService,
        InetSocketAddress address) {
      super(configuration, namespace, journalId, nameService, address);
    }

    @Override
    public ListenableFuture<NewEpochResponseProto> newEpoch(long epoch) {
      try {
        checkNotNull(listener).recordEpoch(epoch);
      } catch (IOException e) {
        return Futures.immediateFailedFuture(e);
      }
      return super.newEpoch(epoch);
    }

    @Override
    public ListenableFuture<Void> sendEdits(long segmentId, long firstId, int count, byte[] edits) {
      try {
        checkNotNull(listener).recordEdits(segmentId, firstId + count - 1);
      } catch (IOException e) {
        return Futures.immediateFailedFuture(e);
      }
      return super.sendEdits(segmentId, firstId, count, edits);
    }
  }
}
