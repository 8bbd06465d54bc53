package io.froe.hdfs.journalnode;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.froe.protocol.CommitReport;
import io.froe.protocol.JournalDeclaration;
import io.froe.protocol.JournalSegment;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterReport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a journal that may be old or empty all that its JournalNode can have acknowledged.
 *
 * <p>A committed edit or epoch is on a majority, of which one disk may be old. So an intact one has
 * it among all members, among any formatted ones that share two with every majority (four of five),
 * and among any voting ones that share one. Any majority suffices if it has all that each NameNode
 * reports to have sent, or if the others are declared lost. Without a majority of formatted
 * journals, the {@link CommitRecord} of every NameNode must show that the others lack no edit. This
 * is the rule of model J. Only the methods that add reports are thread-safe.
 */
final class JournalRepairer {
  private static final int MAX_OLD_DISK_COUNT = 1;

  /** The wait for the other NameNodes' commit reports, from the first one. */
  static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  private record Replica(JournalSource source, JournalSegment segment) {}

  private final JournalDirectory directory;
  private final DeclarationFile declarationFile;
  private final List<? extends JournalSource> members;
  private final boolean trustsMajority;
  private final boolean awaitsNameNodes;
  private final Duration writeTimeout;
  private final Stopwatch uptime;
  private final Map<Integer, WriterReport> reportsByNameNodeIndex = new ConcurrentHashMap<>();
  private final Map<Integer, CommitReport> commitsByNameNodeIndex = new ConcurrentHashMap<>();
  private @Nullable JournalState initialState;
  private @Nullable Duration firstReportUptime;

  /**
   * Creates a repairer at the start of the process.
   *
   * @param members all JournalNodes, including this one
   * @param trustsMajority whether the answers of any majority suffice, which can lose edits
   * @param awaitsNameNodes whether each NameNode's release sends commit reports
   * @param writeTimeout the time for which a NameNode collects the acknowledgments of an edit
   */
  JournalRepairer(
      JournalDirectory directory,
      DeclarationFile declarationFile,
      List<? extends JournalSource> members,
      boolean trustsMajority,
      boolean awaitsNameNodes,
      Duration writeTimeout,
      Ticker ticker) {
    this.directory = directory;
    this.declarationFile = declarationFile;
    this.members = members;
    this.trustsMajority = trustsMajority;
    this.awaitsNameNodes = awaitsNameNodes;
    this.writeTimeout = writeTimeout;
    uptime = Stopwatch.createStarted(ticker);
  }

  /** The bound of {@code report} must have been read after the start of this process. */
  void addWriterReport(WriterReport report) {
    reportsByNameNodeIndex.put(report.getNamenodeIndex(), report);
  }

  /** The commit of {@code report} must have been read after the start of this process. */
  void addCommitReport(CommitReport report) {
    commitsByNameNodeIndex.put(report.getNamenodeIndex(), report);
  }

  /** Returns if the JournalNode may vote. An exception gives the reason for another attempt. */
  void repairJournal() throws IOException {
    List<WriterReport> reports = List.copyOf(reportsByNameNodeIndex.values());
    List<CommitReport> commits = new ArrayList<>(commitsByNameNodeIndex.values());
    declarationFile.setAsideDeclaredJournal();
    List<JournalDeclaration> declarations = declarationFile.listDeclarations();
    Map<JournalSource, JournalState> states = fetchStates(reports, declarations);
    checkDeclarationsKnown(states.values(), declarations);
    String clusterId = chooseClusterId(states.values());
    if (clusterId.isEmpty()) {
      return;
    }
    states.values().removeIf(state -> !state.getClusterId().equals(clusterId));
    commits.removeIf(report -> JournalStates.isOtherCluster(report.getClusterId(), clusterId));
    Map.Entry<JournalSource, JournalState> newest =
        Collections.max(
            states.entrySet(), Map.Entry.comparingByValue(JournalStates.RECOVERY_ORDER));
    boolean reliesOnReports = hasAllSentEdits(states.values(), reports);
    checkCommitsCovered(newest.getValue(), commits);
    boolean isMajorityLost = states.size() < getMajority();
    if (isMajorityLost && !trustsMajority) {
      if (!reliesOnReports) {
        checkAllCommitsKnown(states.keySet(), newest.getValue(), commits);
      }
      // Writer reports reveal no gap before the first segment. Earlier releases report no image.
      if (awaitsNameNodes || !commits.isEmpty()) {
        checkNoGapAfterCheckpoint(states.values(), newest.getValue(), commits);
      }
    }
    if (!reliesOnReports) {
      checkReportsAwaited(states.values(), commits);
      checkNoEditInTransit(states.values(), newest.getValue());
    }

    String ownClusterId = directory.readState().getClusterId();
    if (ownClusterId.isEmpty()) {
      directory.writeVersionFile(newest.getValue().getVersionFile());
    } else if (!ownClusterId.equals(clusterId)) {
      throw new IOException(
          "directory=%s has clusterId=%s, expected %s: replace it with an empty one"
              .formatted(directory.getRoot(), ownClusterId, clusterId));
    }
    for (JournalState state : states.values()) {
      directory.raisePromisedEpoch(state.getPromisedEpoch());
    }
    if (reliesOnReports || isMajorityLost) {
      for (WriterReport report : reports) {
        directory.raisePromisedEpoch(report.getBound().getEpoch());
      }
    }
    copyFinalizedSegments(states);
    if (JournalStates.isAhead(newest.getValue(), directory.readState())) {
      directory.copySegment(newest.getKey(), JournalStates.getLastSegment(newest.getValue()));
    }
  }

  private Map<JournalSource, JournalState> fetchStates(
      List<WriterReport> reports, List<JournalDeclaration> declarations) throws IOException {
    Set<String> lostEndpoints = DeclarationFile.getLostEndpoints(declarations);
    Map<JournalSource, JournalState> states = new LinkedHashMap<>();
    List<String> failures = new ArrayList<>();
    for (JournalSource member : members) {
      try {
        if (!lostEndpoints.contains(member.getEndpoint())) {
          states.put(member, member.readState());
        }
      } catch (IOException e) {
        failures.add(member + " (" + e.getMessage() + ")");
      }
    }
    int majority = getMajority();
    long votingCount = states.values().stream().filter(JournalState::getIsVoting).count();
    long formattedCount =
        states.values().stream().filter(state -> !state.getClusterId().isEmpty()).count();
    if (votingCount + majority > members.size()
        || formattedCount + majority > members.size() + MAX_OLD_DISK_COUNT
        || (states.size() >= majority
            && (failures.isEmpty()
                || trustsMajority
                || hasAllSentEdits(states.values(), reports)))) {
      return states;
    }
    throw new IOException(
        "JournalNodes that may have newer edits do not answer: %s, with lostEndpoints=%s. If their disks are gone for good, run `froe admin declare-lost HOST...`"
            .formatted(failures, lostEndpoints));
  }

  /**
   * An old disk can have a declaration that has since ended. So a replaced JournalNode votes only
   * after a majority of others knows of its replacement, and each repair learns what its peers
   * know.
   */
  private void checkDeclarationsKnown(
      Collection<JournalState> states, List<JournalDeclaration> declarations) throws IOException {
    if (!states.stream()
        .allMatch(
            state -> DeclarationFile.includesAll(declarations, state.getDeclarationsList()))) {
      throw new IOException("waiting for the peers' declarations of lost JournalNodes");
    }
    List<JournalDeclaration> replacements =
        declarations.stream().filter(DeclarationFile::isReplaced).toList();
    // One of the states is this JournalNode's own.
    long informedCount =
        states.stream()
                .filter(
                    state -> DeclarationFile.includesAll(state.getDeclarationsList(), replacements))
                .count()
            - 1;
    if (!replacements.isEmpty()
        && informedCount < getMajority()
        && directory.readState().getClusterId().isEmpty()) {
      throw new IOException(
          "only informedCount=%d other JournalNodes know of the replaced disks, expected %d"
              .formatted(informedCount, getMajority()));
    }
  }

  private static void checkCommitsCovered(JournalState newest, List<CommitReport> commits)
      throws IOException {
    for (CommitReport report : commits) {
      if (!JournalStates.coversSegment(newest, report.getLastCommit())) {
        throw new IOException(
            "the JournalNodes have lost edits: they end at transactionId=%d, but nameNodeIndex=%d records committedTransactionId=%d. Start them on their current disks"
                .formatted(
                    JournalStates.getLastSegment(newest).getLastTransactionId(),
                    report.getNamenodeIndex(),
                    report.getLastCommit().getLastTransactionId()));
      }
    }
  }

  /** A NameNode without a record may have lost it, unless the cluster has never had an edit. */
  private static void checkAllCommitsKnown(
      Set<JournalSource> formattedMembers, JournalState newest, List<CommitReport> commits)
      throws IOException {
    List<Integer> informedIndexes =
        commits.stream()
            .filter(
                report ->
                    report.getLastCommit().getLastTransactionId() > 0
                        || newest.getSegmentsCount() == 0)
            .map(CommitReport::getNamenodeIndex)
            .toList();
    if (commits.isEmpty() || informedIndexes.size() < commits.get(0).getNamenodeCount()) {
      throw new IOException(
          "only journalNodes=%s have a journal, which may lack edits, and only nameNodeIndexes=%s have reported their last commit. Start every NameNode on its disk, or a majority of the JournalNodes on theirs"
              .formatted(formattedMembers, informedIndexes));
    }
  }

  /** A JournalNode that rejoins skips the segments that it has missed, and fetches them later. */
  private static void checkNoGapAfterCheckpoint(
      Collection<JournalState> states, JournalState newest, List<CommitReport> commits)
      throws IOException {
    long checkpointId =
        commits.stream().mapToLong(CommitReport::getCheckpointTransactionId).max().orElse(0);
    long lastId =
        Math.max(checkpointId, JournalStates.getLastSegment(newest).getLastTransactionId());
    RangeSet<Long> missingIds =
        findMissingIds(states, Range.closedOpen(checkpointId + 1, lastId + 1));
    if (!missingIds.isEmpty()) {
      throw new IOException(
          "the JournalNodes have lost edits: none has transactionIds=%s, which follow checkpointTransactionId=%d. Start them on their current disks"
              .formatted(missingIds, checkpointId));
    }
  }

  /**
   * Only the record of the last active NameNode may reveal old images on a majority. So the first
   * JournalNode that votes after a power loss gives every NameNode time to report.
   */
  private void checkReportsAwaited(Collection<JournalState> states, List<CommitReport> commits)
      throws IOException {
    if (!awaitsNameNodes || states.stream().anyMatch(JournalState::getIsVoting)) {
      return;
    }
    if (commits.isEmpty()) {
      throw new IOException("waiting for the commit report of a NameNode");
    }
    if (firstReportUptime == null) {
      firstReportUptime = uptime.elapsed();
    }
    if (commits.size() < commits.get(0).getNamenodeCount()
        && uptime.elapsed().minus(firstReportUptime).compareTo(REPORT_TIMEOUT) < 0) {
      throw new IOException(
          "waiting for the commit report of every NameNode, at most for timeout=" + REPORT_TIMEOUT);
    }
  }

  private static RangeSet<Long> findMissingIds(
      Collection<JournalState> states, Range<Long> transactionIds) {
    RangeSet<Long> missingIds = TreeRangeSet.create(List.of(transactionIds));
    states.stream()
        .flatMap(state -> state.getSegmentsList().stream())
        .forEach(
            segment ->
                missingIds.remove(getTransactionIds(segment).canonical(DiscreteDomain.longs())));
    return missingIds;
  }

  private int getMajority() {
    return members.size() / 2 + 1;
  }

  /** Returns whether every NameNode has reported, and {@code states} lack none of their edits. */
  private static boolean hasAllSentEdits(
      Collection<JournalState> states, List<WriterReport> reports) {
    JournalState newest = Collections.max(states, JournalStates.RECOVERY_ORDER);
    if (reports.isEmpty() || newest.getSegmentsCount() == 0) {
      return false;
    }
    Range<Long> transactionIds =
        getTransactionIds(newest.getSegments(0))
            .span(getTransactionIds(JournalStates.getLastSegment(newest)));
    return findMissingIds(states, transactionIds).isEmpty()
        && states.stream()
            .map(JournalState::getClusterId)
            .allMatch(id -> id.isEmpty() || id.equals(newest.getClusterId()))
        && reports.stream()
            .allMatch(
                report ->
                    report.getNamenodeCount() == reports.size()
                        && JournalStates.coversBound(newest, report.getBound()));
  }

  /** Returns the ID of most formatted journals, or an empty one if none is formatted. */
  private static String chooseClusterId(Collection<JournalState> states) throws IOException {
    Multiset<String> ids = HashMultiset.create();
    states.stream().map(JournalState::getClusterId).filter(id -> !id.isEmpty()).forEach(ids::add);
    return ids.isEmpty()
        ? ""
        : ids.stream()
            .filter(id -> 2 * ids.count(id) > ids.size())
            .findFirst()
            .orElseThrow(
                () -> new IOException("the JournalNodes have different clusterIds=" + ids));
  }

  /**
   * An edit that the previous process acknowledged can still reach a peer, and so be committed. A
   * NameNode has one batch in transit, so any progress since the first attempt includes that edit.
   */
  private void checkNoEditInTransit(Collection<JournalState> states, JournalState newest)
      throws IOException {
    if (initialState == null) {
      initialState = newest;
    }
    if (states.stream().anyMatch(JournalState::getHasWriter)
        && !JournalStates.isAhead(newest, initialState)
        && uptime.elapsed().compareTo(writeTimeout) < 0) {
      throw new IOException(
          "waiting for the NameNode's next edit, at most for writeTimeout=" + writeTimeout);
    }
  }

  /** Copies in transaction order, so that an interrupted repair leaves no gap. */
  private void copyFinalizedSegments(Map<JournalSource, JournalState> states) throws IOException {
    RangeSet<Long> storedIds = TreeRangeSet.create();
    directory.readState().getSegmentsList().stream()
        .filter(JournalSegment::getIsFinalized)
        .forEach(segment -> storedIds.add(getTransactionIds(segment)));
    ListMultimap<Long, Replica> replicasByFirstId =
        MultimapBuilder.treeKeys().arrayListValues().build();
    states.forEach(
        (source, state) -> {
          for (JournalSegment segment : state.getSegmentsList()) {
            if (segment.getIsFinalized() && !storedIds.intersects(getTransactionIds(segment))) {
              replicasByFirstId.put(segment.getFirstTransactionId(), new Replica(source, segment));
            }
          }
        });
    for (Collection<Replica> replicas : replicasByFirstId.asMap().values()) {
      copyAnyReplica(replicas);
    }
  }

  private void copyAnyReplica(Collection<Replica> replicas) throws IOException {
    List<String> failures = new ArrayList<>();
    for (Replica replica : replicas) {
      try {
        directory.copySegment(replica.source(), replica.segment());
        return;
      } catch (IOException e) {
        failures.add(e.toString());
      }
    }
    throw new IOException("cannot copy a segment: " + failures);
  }

  private static Range<Long> getTransactionIds(JournalSegment segment) {
    return Range.closed(segment.getFirstTransactionId(), segment.getLastTransactionId());
  }
}
