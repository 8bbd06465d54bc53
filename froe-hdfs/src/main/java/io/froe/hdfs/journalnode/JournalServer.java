package io.froe.hdfs.journalnode;

import static org.apache.hadoop.fs.CommonConfigurationKeys.SECURITY_QJOURNAL_SERVICE_PROTOCOL_ACL;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import io.froe.hdfs.extension.ExtensionService;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.hdfs.version.StoredVersion;
import io.froe.protocol.CommitReport;
import io.froe.protocol.DaemonVersionRequest;
import io.froe.protocol.HeartbeatCount;
import io.froe.protocol.JournalChunkRequest;
import io.froe.protocol.JournalDeclaration;
import io.froe.protocol.JournalDeclarations;
import io.froe.protocol.JournalState;
import io.froe.protocol.VersionInterval;
import io.froe.protocol.WriterReport;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.qjournal.client.AcknowledgmentLimit;
import org.apache.hadoop.hdfs.qjournal.server.GatedJournalNode;
import org.apache.hadoop.hdfs.qjournal.server.Journal;
import org.apache.hadoop.ipc.RetriableException;
import org.apache.hadoop.ipc.Server;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a JournalNode, which votes only after its {@link JournalNote} or its {@link JournalRepairer}
 * has shown that its disk is current. Thread-safe.
 */
public final class JournalServer {
  private static final Logger logger = LoggerFactory.getLogger(JournalServer.class);
  private static final long RETRY_DELAY_MILLIS = 250;
  private static final Duration DECLARATION_INTERVAL = Duration.ofMillis(500);
  private static final int DOWNLOAD_TIMEOUT_MILLIS = 6000;
  private static final double WARNINGS_PER_SECOND = 0.1;

  private final GatedJournalNode node = new GatedJournalNode();
  private final String processId = UUID.randomUUID().toString();
  private final Cache<String, HeartbeatCount> countsByNameNodeId =
      CacheBuilder.newBuilder().maximumSize(16).expireAfterWrite(Duration.ofSeconds(3)).build();
  private final String journalId;
  private final StoredVersion version;
  private final JournalDirectory directory;
  private final DeclarationFile declarationFile;
  private final List<JournalNodeClient> members;
  private final JournalNote note;
  private final JournalRepairer repairer;
  private volatile @Nullable Journal journal;

  /** The journal is the child {@code journalId} of {@code parentDirectory}. */
  public JournalServer(
      Configuration configuration,
      StoredVersion version,
      Path parentDirectory,
      String journalId,
      Path noteDirectory,
      List<JournalNodeClient> members,
      boolean trustsMajority)
      throws IOException {
    this.journalId = journalId;
    this.version = version;
    node.setConf(configuration);
    setDownloadTimeout(DOWNLOAD_TIMEOUT_MILLIS);
    directory = new JournalDirectory(parentDirectory.resolve(journalId));
    note = new JournalNote(noteDirectory, directory);
    declarationFile = new DeclarationFile(directory);
    this.members = members;
    repairer =
        new JournalRepairer(
            directory,
            declarationFile,
            members,
            // Delete in the next release.
            trustsMajority && !version.isFinalized(),
            /* awaitsNameNodes= */ version.isFinalized(),
            AcknowledgmentLimit.MAX,
            Ticker.systemTicker());
  }

  /**
   * Starts to listen, and returns when the JournalNode votes.
   *
   * @param allowedUsers the short names of the Kerberos principals of Froe's nodes
   */
  public void startVoting(Set<String> allowedUsers) throws IOException, InterruptedException {
    declarationFile.setAsideDeclaredJournal();
    if (note.isDiskCurrent()) {
      openJournal();
    }
    node.start();
    node.getIpcServer().addSuppressedLoggingExceptions(RetriableException.class);
    new ExtensionService(
            allowedUsers,
            ImmutableMap.of(
                "exchangeVersions",
                request ->
                    version.exchangeVersions(DaemonVersionRequest.parseFrom(request)).build(),
                "getStatus",
                requireVersion(request -> getStatus()),
                "readState",
                requireVersion(
                    request ->
                        readState().toBuilder()
                            .addAllDeclarations(declarationFile.listDeclarations())
                            .build()),
                "addDeclarations",
                request -> {
                  declarationFile.addDeclarations(JournalDeclarations.parseFrom(request));
                  return Empty.getDefaultInstance();
                },
                "exchangeCounts",
                request -> exchangeCounts(HeartbeatCount.parseFrom(request)),
                "reportWriter",
                request -> acceptReport(WriterReport.parseFrom(request)),
                "reportCommit",
                request -> acceptCommitReport(CommitReport.parseFrom(request)),
                "echoPayload",
                BytesValue::parseFrom,
                "readChunk",
                request -> readChunk(JournalChunkRequest.parseFrom(request))))
        .registerProtocol(
            node.getConf(),
            node.getIpcServer(),
            JournalNodeExtensionProtocol.class,
            SECURITY_QJOURNAL_SERVICE_PROTOCOL_ACL);
    members.forEach(
        member -> DaemonThreads.startThread("froe-declarations", () -> sendDeclarations(member)));
    if (journal == null) {
      awaitRepair();
      openJournal();
    }
    node.startSegmentSyncer(journalId);
  }

  /** Returns whether the process must end. The next one sets a declared journal aside. */
  public boolean isStopped() {
    return node.isStopped() || declarationFile.isOwnDiskDeclared();
  }

  /** A recovery downloads a segment under the journal's monitor, and no property bounds that. */
  static void setDownloadTimeout(int timeoutMillis) {
    HadoopInternals.IMAGE_TRANSFER_TIMEOUT.writeStaticValue(timeoutMillis);
  }

  private synchronized void openJournal() throws IOException {
    journal = node.openJournal(directory.getRoot().toFile(), journalId, note);
  }

  private void awaitRepair() throws InterruptedException {
    RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    // Peers that start at the same time need no warning.
    warnings.acquire();
    while (true) {
      try {
        repairer.repairJournal();
        logger.info("directory={} has caught up with the other JournalNodes", directory.getRoot());
        return;
      } catch (IOException e) {
        if (warnings.tryAcquire()) {
          logger.warn(
              "This JournalNode does not vote yet, because its disk may be old or empty: {}."
                  + " See docs/runbook.md",
              e.toString());
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Repeats them for the life of the process, because the member's disk can change at any time. */
  private void sendDeclarations(JournalNodeClient member) {
    while (true) {
      List<JournalDeclaration> declarations = declarationFile.listDeclarations();
      try {
        if (!declarations.isEmpty()) {
          member.addDeclarations(declarations);
        }
      } catch (IOException e) {
        logger.debug("Cannot send the declarations to journalNode={}", member, e);
      }
      Uninterruptibles.sleepUninterruptibly(DECLARATION_INTERVAL);
    }
  }

  /** Guards the calls without which no NameNode starts, and no JournalNode copies the journal. */
  private ExtensionService.Handler requireVersion(ExtensionService.Handler handler) {
    return request -> {
      Optional<String> refusal =
          version.findRefusal(
              "the node at " + Server.getRemoteAddress(), VersionInterval.parseFrom(request));
      if (refusal.isPresent()) {
        throw new RetriableException(refusal.get());
      }
      return handler.handleRequest(request);
    };
  }

  private HeartbeatCount exchangeCounts(HeartbeatCount count) {
    countsByNameNodeId.put(count.getNamenodeId(), count);
    return countsByNameNodeId.asMap().values().stream()
        .filter(
            other -> other.getIsActive() && !other.getNamenodeId().equals(count.getNamenodeId()))
        .findAny()
        .orElse(HeartbeatCount.getDefaultInstance());
  }

  private Empty acceptReport(WriterReport report) {
    if (report.getProcessId().equals(processId)) {
      repairer.addWriterReport(report);
    }
    return Empty.getDefaultInstance();
  }

  private Empty acceptCommitReport(CommitReport report) {
    if (report.getProcessId().equals(processId)) {
      repairer.addCommitReport(report);
    }
    return Empty.getDefaultInstance();
  }

  private JournalState getStatus() {
    Journal openJournal = journal;
    return JournalState.newBuilder()
        .setProcessId(processId)
        .setIsVoting(openJournal != null)
        .setClusterId(openJournal == null ? "" : GatedJournalNode.getClusterId(openJournal))
        .setPromisedEpoch(note.getPromisedEpoch())
        .addSegments(note.getLastSegment())
        .addAllDeclarations(declarationFile.listDeclarations())
        .build();
  }

  private synchronized JournalState readState() throws IOException {
    Journal openJournal = journal;
    if (openJournal == null) {
      return directory.readState();
    }
    synchronized (openJournal) {
      return directory.readState().toBuilder()
          .setIsVoting(true)
          .setHasWriter(node.hasAcceptedEdits())
          .build();
    }
  }

  private BytesValue readChunk(JournalChunkRequest request) throws IOException {
    return BytesValue.of(directory.readChunk(request.getSegment(), request.getOffset()));
  }
}
