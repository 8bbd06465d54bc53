package org.apache.hadoop.hdfs.qjournal.server;

import com.google.common.base.Strings;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.util.List;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.qjournal.client.JournalAddresses;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.NewEpochResponseProto;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.PrepareRecoveryResponseProto;
import org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocolProtos.SegmentStateProto;
import org.apache.hadoop.hdfs.qjournal.protocol.RequestInfo;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.StartupOption;
import org.apache.hadoop.hdfs.server.protocol.NamespaceInfo;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * A JournalNode with one journal, which answers no call of HDFS before {@link #openJournal}, and
 * reports each change before it acknowledges it. It is in Hadoop's package because the methods that
 * it overrides are package-private. Thread-safe.
 */
public final class GatedJournalNode extends JournalNode {
  /** Is called under the journal's monitor. An exception withholds the acknowledgment. */
  public interface ChangeListener {
    /** Follows an append to the open segment. */
    void recordAppend(long epoch, long firstSegmentTransactionId, long lastTransactionId)
        throws IOException;

    /** Follows every other change of the journal's files. */
    void recordChange() throws IOException;

    /** Returns whether an acknowledged edit of the open segment has become unreadable. */
    boolean isOpenSegmentCorrupt();
  }

  private volatile @Nullable Journal journal;
  private volatile boolean isStopped;

  /** Starts to answer NameNodes. HDFS changes the files under the monitor of the result. */
  public Journal openJournal(File directory, String journalId, ChangeListener listener)
      throws IOException {
    Journal opened = new ReportingJournal(directory, journalId, listener);
    listener.recordChange();
    journal = opened;
    return opened;
  }

  /** Starts the periodic download of missed segments. Needs {@link #start} and an open journal. */
  public void startSegmentSyncer(String journalId) {
    if (getConf().getBoolean(DFSConfigKeys.DFS_JOURNALNODE_ENABLE_SYNC_KEY, true)) {
      new JournalNodeSyncer(this, journal, journalId, getConf(), journalId) {
        @Override
        protected List<InetSocketAddress> getJournalAddrList(String uri)
            throws URISyntaxException, IOException {
          return JournalAddresses.parseAddresses(new URI(uri), getConf()).stream()
              .filter(address -> !address.equals(getBoundIpcAddress()))
              .toList();
        }
      }.start(journalId);
    }
  }

  public static String getClusterId(Journal journal) {
    return Strings.nullToEmpty(journal.getStorage().getClusterID());
  }

  public boolean hasAcceptedEdits() {
    Journal opened = journal;
    return opened != null && opened.getLastJournalTimestamp() != 0;
  }

  public RPC.Server getIpcServer() {
    return getRpcServer().getRpcServer();
  }

  /** HDFS's {@link #isStarted} stays true after a disk error has stopped the node. */
  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public void stop(int exitCode) {
    isStopped = true;
    super.stop(exitCode);
  }

  @Override
  synchronized Journal getOrCreateJournal(
      String journalId, String nameService, StartupOption option) throws IOException {
    Journal opened = journal;
    if (opened == null) {
      throw new RetriableException("this JournalNode has not verified its disk yet");
    }
    if (!opened.getJournalId().equals(journalId)) {
      throw new IOException(
          "unknown journalId=" + journalId + ", expected " + opened.getJournalId());
    }
    return opened;
  }

  private void handleDiskError(File file) {
    LOG.error("Cannot write file={}, so the JournalNode stops", file);
    stop(1);
  }

  private final class ReportingJournal extends Journal {
    private final ChangeListener listener;

    ReportingJournal(File directory, String journalId, ChangeListener listener) throws IOException {
      super(
          getConf(),
          directory,
          journalId,
          StartupOption.REGULAR,
          GatedJournalNode.this::handleDiskError);
      this.listener = listener;
    }

    @Override
    synchronized void format(NamespaceInfo namespace, boolean isForced) throws IOException {
      super.format(namespace, isForced);
      listener.recordChange();
    }

    @Override
    synchronized NewEpochResponseProto newEpoch(NamespaceInfo namespace, long epoch)
        throws IOException {
      checkOpenSegment();
      NewEpochResponseProto response = super.newEpoch(namespace, epoch);
      listener.recordChange();
      return response;
    }

    @Override
    synchronized void journal(
        RequestInfo request, long segmentId, long firstId, int count, byte[] records)
        throws IOException {
      super.journal(request, segmentId, firstId, count, records);
      if (count > 0) {
        listener.recordAppend(request.getEpoch(), segmentId, firstId + count - 1);
      }
    }

    @Override
    public synchronized void startLogSegment(RequestInfo request, long firstId, int layoutVersion)
        throws IOException {
      super.startLogSegment(request, firstId, layoutVersion);
      listener.recordChange();
    }

    @Override
    public synchronized void finalizeLogSegment(RequestInfo request, long firstId, long lastId)
        throws IOException {
      super.finalizeLogSegment(request, firstId, lastId);
      listener.recordChange();
    }

    @Override
    public synchronized PrepareRecoveryResponseProto prepareRecovery(
        RequestInfo request, long segmentId) throws IOException {
      checkOpenSegment();
      PrepareRecoveryResponseProto response = super.prepareRecovery(request, segmentId);
      listener.recordChange();
      return response;
    }

    @Override
    public synchronized void acceptRecovery(
        RequestInfo request, SegmentStateProto segment, URL source) throws IOException {
      super.acceptRecovery(request, segment, source);
      listener.recordChange();
    }

    /** HDFS would report the readable edits as all. The next start copies a peer's segment. */
    private void checkOpenSegment() throws IOException {
      if (listener.isOpenSegmentCorrupt()) {
        String message = "an acknowledged edit in the open segment is unreadable";
        LOG.error("The JournalNode stops, because {}; a restart repairs it", message);
        GatedJournalNode.this.stop(1);
        throw new IOException(message);
      }
    }
  }
}
