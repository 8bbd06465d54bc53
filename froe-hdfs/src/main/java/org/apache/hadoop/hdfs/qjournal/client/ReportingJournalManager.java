package org.apache.hadoop.hdfs.qjournal.client;

import static com.google.common.base.Preconditions.checkNotNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.hdfs.journalnode.CommitBarrier;
import io.froe.hdfs.journalnode.JournalNodeClient;
import io.froe.protocol.JournalSegment;
import io.froe.runtime.process.DaemonThreads;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.GetJournalStateResponseProto;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.NewEpochResponseProto;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.PrepareRecoveryResponseProto;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.SegmentStateProto;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.Futures;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.ListenableFuture;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.SettableFuture;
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

  private static volatile @Nullable CommitBarrier barrier;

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

  /** Makes the NameNode record its commits, and refuse to continue a journal that lacks one. */
  public static void installBarrier(CommitBarrier commitBarrier) {
    barrier = commitBarrier;
  }

  @Override
  protected List<AsyncLogger> createLoggers(AsyncLogger.Factory factory) throws IOException {
    // The superclass's constructor calls this, before this class can set a field.
    Configuration configuration =
        (Configuration) HadoopInternals.JOURNAL_CONFIGURATION.readValue(this);
    URI uri = (URI) HadoopInternals.JOURNAL_URI.readValue(this);
    NamespaceInfo namespace = (NamespaceInfo) HadoopInternals.JOURNAL_NAMESPACE.readValue(this);
    String nameService = (String) HadoopInternals.JOURNAL_NAME_SERVICE.readValue(this);
    String journalId = parseJournalId(uri);
    return JournalAddresses.parseAddresses(uri, configuration).stream()
        .<AsyncLogger>map(
            address ->
                new ReportingChannel(
                    configuration,
                    namespace,
                    journalId,
                    nameService,
                    address,
                    Ticker.systemTicker()))
        .toList();
  }

  static class ReportingChannel extends IPCLoggerChannel {
    private final JournalNodeClient extensionClient;
    private final Ticker ticker;
    private volatile long writerEpoch;

    ReportingChannel(
        Configuration configuration,
        NamespaceInfo namespace,
        String journalId,
        String nameService,
        InetSocketAddress address,
        Ticker ticker) {
      super(configuration, namespace, journalId, nameService, address);
      this.ticker = ticker;
      extensionClient =
          new JournalNodeClient(
              HostAndPort.fromParts(address.getHostString(), address.getPort()), configuration);
    }

    /**
     * HDFS only derives the unique name of the channel's metrics from this, and requires an IP
     * address. An unresolved host gets one in the discard prefix 100::/64.
     */
    @Override
    public InetSocketAddress getRemoteAddress() {
      if (!addr.isUnresolved()) {
        return addr;
      }
      byte[] hash =
          Hashing.farmHashFingerprint64().hashUnencodedChars(addr.getHostString()).asBytes();
      BigInteger placeholder = BigInteger.ONE.shiftLeft(120).or(new BigInteger(1, hash));
      return new InetSocketAddress(InetAddresses.fromIPv6BigInteger(placeholder), addr.getPort());
    }

    @Override
    public String toString() {
      return addr.isUnresolved() ? addr.getHostString() + ":" + addr.getPort() : super.toString();
    }

    /**
     * This first call of a failover can get the idle connection to a JournalNode's earlier process.
     * It changes nothing, and its failure on a majority would end the NameNode.
     */
    @Override
    public ListenableFuture<GetJournalStateResponseProto> getJournalState() {
      return Futures.catchingAsync(
          super.getJournalState(),
          IOException.class,
          failure ->
              failure instanceof EOFException || failure instanceof SocketException
                  ? super.getJournalState()
                  : Futures.immediateFailedFuture(failure),
          MoreExecutors.directExecutor());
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

    /**
     * The first majority of responses selects the JournalNode from which the others download the
     * segment. One that cannot send large packets therefore responds after its echo's timeout. The
     * response still counts, because the majority may need it.
     */
    @Override
    public ListenableFuture<PrepareRecoveryResponseProto> prepareRecovery(long segmentId) {
      return Futures.transform(
          super.prepareRecovery(segmentId),
          response -> {
            var unused = extensionClient.echoesLargePayload();
            return response;
          },
          task -> DaemonThreads.startThread("froe-recovery-echo", task));
    }

    @Override
    public ListenableFuture<Void> sendEdits(long segmentId, long firstId, int count, byte[] edits) {
      try {
        checkNotNull(listener).recordEdits(segmentId, firstId + count - 1);
      } catch (IOException e) {
        return Futures.immediateFailedFuture(e);
      }
      Stopwatch sinceSend = Stopwatch.createStarted(ticker);
      ListenableFuture<Void> acknowledgment =
          AcknowledgmentLimit.rejectIfLate(
              super.sendEdits(segmentId, firstId, count, edits), sinceSend);
      CommitBarrier commitBarrier = barrier;
      if (commitBarrier == null || count == 0) {
        return acknowledgment;
      }
      CommitBarrier.Batch batch =
          commitBarrier.getBatch(
              JournalSegment.newBuilder()
                  .setEpoch(writerEpoch)
                  .setFirstTransactionId(segmentId)
                  .setLastTransactionId(firstId + count - 1)
                  .build());
      return Futures.transformAsync(
          acknowledgment,
          unused -> {
            SettableFuture<Void> result = SettableFuture.create();
            batch.addAcknowledgment().thenRun(() -> result.set(null));
            return result;
          },
          MoreExecutors.directExecutor());
    }

    @Override
    public synchronized void setEpoch(long epoch) {
      super.setEpoch(epoch);
      writerEpoch = epoch;
    }

    /** A finalized segment would rank above the complete one of a disk that returns. */
    @Override
    public ListenableFuture<Void> acceptRecovery(SegmentStateProto segment, URL source) {
      return callIfComplete(segment.getEndTxId(), () -> super.acceptRecovery(segment, source));
    }

    @Override
    public ListenableFuture<Void> startLogSegment(long firstId, int layoutVersion) {
      return callIfComplete(firstId - 1, () -> super.startLogSegment(firstId, layoutVersion));
    }

    private static ListenableFuture<Void> callIfComplete(
        long lastTransactionId, Supplier<ListenableFuture<Void>> call) {
      CommitBarrier commitBarrier = barrier;
      try {
        if (commitBarrier != null) {
          commitBarrier.getRecord().checkJournalEnd(lastTransactionId);
        }
      } catch (IOException e) {
        return Futures.immediateFailedFuture(e);
      }
      return call.get();
    }
  }
}
