package io.froe.hdfs.journalnode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Ticker;
import io.froe.protocol.CommitReport;
import io.froe.protocol.JournalDeclaration;
import io.froe.protocol.JournalState;
import io.froe.protocol.WriterBound;
import io.froe.protocol.WriterReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.server.namenode.NNStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class JournalRepairerTest {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(20);

  @TempDir private Path root;
  private final List<JournalFiles> members = new ArrayList<>();
  private JournalFiles local;
  private JournalFiles currentPeer;
  private JournalFiles stalePeer;
  private long nowNanos;
  private boolean awaitsNameNodes;

  @BeforeEach
  void createMembers() throws IOException {
    local = addMember();
    stalePeer = addMember();
    stalePeer.formatJournal("cluster", 1);
    stalePeer.writeFinalizedSegment(1, 10);
    stalePeer.writeOpenSegment(11, 12);
    currentPeer = addMember();
    currentPeer.formatJournal("cluster", 3);
    currentPeer.writeFinalizedSegment(1, 10);
    currentPeer.writeFinalizedSegment(11, 20);
    currentPeer.writeOpenSegment(21, 25);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForEveryPeerAndCopiesTheNewestJournal(boolean isEmpty) throws IOException {
    if (!isEmpty) {
      local.formatJournal("cluster", 1);
      local.writeOpenSegment(1, 5);
    }
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    stalePeer.isVoting = true;
    currentPeer.isRunning = false;
    assertRefused(repairer, "do not answer");

    currentPeer.isRunning = true;
    repairer.repairJournal();

    assertSameState(currentPeer);
    assertThat(local.getFile(NNStorage.getInProgressEditsFileName(1))).doesNotExist();
  }

  @Test
  void replacesALongerOpenSegmentOfAnEarlierEpoch() throws IOException {
    local.formatJournal("cluster", 2);
    local.writeOpenSegment(21, 40);

    createRepairer(/* trustsMajority= */ false).repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void votesWithOneIntactPeerAfterAPowerLossOnceTheOtherIsDeclaredLost() throws IOException {
    local.formatJournal("cluster", 3);
    local.writeOpenSegment(21, 25);
    stalePeer.isRunning = false;
    assertRefused(createRepairer(/* trustsMajority= */ false), "admin declare-lost");

    declareLost(stalePeer, local);
    createRepairer(/* trustsMajority= */ false).repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void needsAMajorityDespiteDeclarations() throws IOException {
    declareLost(stalePeer, local);
    declareLost(currentPeer, local);

    assertRefused(createRepairer(/* trustsMajority= */ false), "do not answer");
  }

  @Test
  void votesWithFourRebootedNodesOfFiveAlthoughOneIsOld() throws IOException {
    local.formatJournal("cluster", 1);
    local.writeOpenSegment(1, 5);
    addMember().isRunning = false;
    JournalFiles fourth = addMember();
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    // An empty disk is a second one that lacks edits.
    assertRefused(repairer, "do not answer");
    fourth.formatJournal("cluster", 1);
    currentPeer.isRunning = false;
    assertRefused(repairer, "do not answer");

    currentPeer.isRunning = true;
    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void setsADeclaredJournalAsideAndVotesOnceBothPeersKnowThat() throws IOException {
    local.formatJournal("cluster", 9);
    local.writeOpenSegment(21, 99);
    declareLost(local, currentPeer);
    currentPeer.sendDeclarations(stalePeer);
    assertRefused(createRepairer(/* trustsMajority= */ false), "the peers' declarations");

    currentPeer.sendDeclarations(local);
    assertThat(local.openDeclarations().isOwnDiskDeclared()).isTrue();
    local.openDeclarations().setAsideDeclaredJournal();
    local.sendDeclarations(currentPeer);
    assertRefused(createRepairer(/* trustsMajority= */ false), "informedCount=1");
    local.sendDeclarations(stalePeer);
    createRepairer(/* trustsMajority= */ false).repairJournal();

    assertSameState(currentPeer);
    assertThat(local.directory.getRoot())
        .isDirectoryRecursivelyContaining("glob:**/declared-lost-*/edits_inprogress_*21");
    stalePeer.sendDeclarations(local);
    assertThat(local.openDeclarations().isOwnDiskDeclared()).isFalse();
  }

  @Test
  void waitsForAReplacedNodeAlthoughAnOldDiskHasItsDeclaration() throws IOException {
    local.formatJournal("cluster", 1);
    declareLost(currentPeer, local);
    local.sendDeclarations(currentPeer);
    currentPeer.openDeclarations().setAsideDeclaredJournal();
    currentPeer.sendDeclarations(stalePeer);
    currentPeer.isRunning = false;

    assertRefused(createRepairer(/* trustsMajority= */ false), "the peers' declarations");
    stalePeer.sendDeclarations(local);
    assertRefused(createRepairer(/* trustsMajority= */ false), "do not answer");
  }

  @Test
  void votesWithOnePeerThatHasAllEditsOfEveryNameNode() throws IOException {
    stalePeer.isRunning = false;
    currentPeer.hasWriter = true;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addWriterReport(createReport(0, createBound(3, 21, 25)));
    assertRefused(repairer, "do not answer");

    repairer.addWriterReport(createReport(1, createBound(2, 21, 40)));
    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void waitsForThePeerThatMayHaveALaterRequestOfANameNode() throws IOException {
    stalePeer.isRunning = false;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addWriterReport(createReport(0, createBound(1, 11, 12)));

    for (WriterBound bound :
        List.of(
            createBound(3, 21, 26),
            createBound(4, 21, 21),
            createBound(3, 26, 26),
            WriterBound.newBuilder().setEpoch(3).setIsRecovering(true).build())) {
      repairer.addWriterReport(createReport(1, bound));
      assertRefused(repairer, "do not answer");
    }
  }

  @Test
  void waitsForThePeerThatHasAMissingSegment() throws IOException {
    stalePeer.isRunning = false;
    Files.delete(currentPeer.getFile(NNStorage.getFinalizedEditsFileName(11, 20)));
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addWriterReport(createReport(0, createBound(3, 21, 25)));
    repairer.addWriterReport(createReport(1, createBound(1, 11, 12)));

    assertRefused(repairer, "do not answer");
  }

  @Test
  void keepsItsOwnNewerSegment() throws IOException {
    local.formatJournal("cluster", 3);
    local.writeOpenSegment(21, 26);

    createRepairer(/* trustsMajority= */ false).repairJournal();

    currentPeer.writeOpenSegment(21, 26);
    assertSameState(currentPeer);
  }

  @Test
  void copiesADamagedSegmentFromAnotherPeer() throws IOException {
    Files.write(stalePeer.getFile(NNStorage.getFinalizedEditsFileName(1, 10)), new byte[1]);

    createRepairer(/* trustsMajority= */ false).repairJournal();

    assertSameState(currentPeer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForAnEditInTransit(boolean arrives) throws IOException {
    currentPeer.hasWriter = true;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    assertRefused(repairer, "next edit");

    if (arrives) {
      currentPeer.writeOpenSegment(21, 26);
    } else {
      nowNanos += WRITE_TIMEOUT.toNanos();
    }
    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void needsThreeVotingPeersOfFourWhileOneIsDown() throws IOException {
    JournalFiles thirdPeer = addMember();
    thirdPeer.formatJournal("cluster", 1);
    addMember().isRunning = false;
    stalePeer.isVoting = true;
    currentPeer.isVoting = true;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    assertRefused(repairer, "do not answer");

    thirdPeer.isVoting = true;
    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void acceptsAMajorityThatTheOperatorTrusts() throws IOException {
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ true);
    stalePeer.isRunning = false;
    currentPeer.isRunning = false;
    assertRefused(repairer, "do not answer");

    currentPeer.isRunning = true;
    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  @Test
  void refusesTheDiskOfAnotherCluster() throws IOException {
    local.formatJournal("other", 9);
    local.writeOpenSegment(100, 101);

    assertRefused(createRepairer(/* trustsMajority= */ true), "clusterId=other, expected cluster");
  }

  @ParameterizedTest
  @CsvSource({"3,false", "3,true", "5,false", "5,true"})
  void refillsALostMajorityOnlyFromAJournalWithEveryCommit(int memberCount, boolean isDeclared)
      throws IOException {
    if (isDeclared) {
      currentPeer.isRunning = false;
      declareLost(currentPeer, local);
    } else {
      currentPeer.directory.setAside("lost");
    }
    if (memberCount == 5) {
      addMember();
      addMember().formatJournal("cluster", 1);
    }
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    assertRefused(repairer, "Start every NameNode");
    repairer.addCommitReport(createCommitReport(0, createBound(1, 11, 12)));
    assertRefused(repairer, "nameNodeIndexes=[0]");
    repairer.addCommitReport(createCommitReport(1, WriterBound.getDefaultInstance()));
    assertRefused(repairer, "nameNodeIndexes=[0]");
    repairer.addCommitReport(createCommitReport(1, createBound(1, 11, 13)));
    assertRefused(repairer, "committedTransactionId=13");

    stalePeer.writeOpenSegment(11, 13);
    repairer.repairJournal();

    assertThat(local.directory.readState()).isEqualTo(stalePeer.directory.readState());
  }

  @Test
  void refusesToRefillALostMajorityFromAJournalWithAGap() throws IOException {
    currentPeer.directory.setAside("lost");
    stalePeer.directory.setAside("lost");
    stalePeer.formatJournal("cluster", 1);
    stalePeer.writeFinalizedSegment(1, 10);
    stalePeer.writeOpenSegment(21, 25);
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addCommitReport(createCommitReport(0, createBound(1, 21, 25)));
    repairer.addCommitReport(createCommitReport(1, createBound(1, 21, 25)));

    assertRefused(repairer, "lost edits");

    repairer.addCommitReport(
        createCommitReport(1, createBound(1, 21, 25)).toBuilder()
            .setCheckpointTransactionId(20)
            .build());
    repairer.repairJournal();
    assertThat(local.directory.readState()).isEqualTo(stalePeer.directory.readState());
  }

  @Test
  void refusesAGapBeforeTheFirstSegmentAlthoughItHasTheLastSentEdit() throws IOException {
    currentPeer.directory.setAside("lost");
    stalePeer.directory.setAside("lost");
    stalePeer.formatJournal("cluster", 1);
    stalePeer.writeOpenSegment(21, 25);
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    for (int index = 0; index < 2; index++) {
      repairer.addWriterReport(createReport(index, createBound(1, 21, 25)));
      repairer.addCommitReport(createCommitReport(index, createBound(1, 21, 25)));
    }

    assertRefused(repairer, "none has transactionIds");
  }

  @Test
  void awaitsTheRecordOfTheLaterNameNodeAfterAPowerLoss() throws IOException {
    local.formatJournal("cluster", 1);
    awaitsNameNodes = true;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertRefused(repairer, "report of a NameNode");
    repairer.addCommitReport(createCommitReport(0, createBound(3, 21, 25)));
    assertRefused(repairer, "report of every NameNode");

    repairer.addCommitReport(createCommitReport(1, createBound(3, 21, 26)));

    assertRefused(repairer, "have lost edits");
  }

  @Test
  void votesWithoutAnAbsentNameNodeAfterTheTimeout() throws IOException {
    createRepairerAfterReportTimeout().repairJournal();

    assertSameState(currentPeer);
  }

  /**
   * The absent NameNode has recorded transaction 26. The repairer's input is that of a current
   * journal.
   */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-empty-journals-roll-back.md",
      withExceptions = AssertionError.class)
  void refusesOldImagesWhoseLastCommitOnlyAnAbsentNameNodeRecords() throws IOException {
    assertThatIOException().isThrownBy(createRepairerAfterReportTimeout()::repairJournal);
  }

  @Test
  void ignoresTheCommitOfAnotherCluster() throws IOException {
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addCommitReport(
        createCommitReport(0, createBound(9, 90, 99)).toBuilder().setClusterId("other").build());

    repairer.repairJournal();

    assertSameState(currentPeer);
  }

  private JournalRepairer createRepairerAfterReportTimeout() throws IOException {
    local.formatJournal("cluster", 1);
    awaitsNameNodes = true;
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addCommitReport(createCommitReport(0, createBound(3, 21, 25)));
    assertRefused(repairer, "report of every NameNode");
    nowNanos += JournalRepairer.REPORT_TIMEOUT.toNanos();
    return repairer;
  }

  @Test
  void refusesOldImagesThatLackACommitOfANameNode() throws IOException {
    local.formatJournal("cluster", 1);
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addCommitReport(createCommitReport(1, createBound(4, 21, 23)));

    assertRefused(repairer, "have lost edits");
  }

  @Test
  void completesTheInterruptedFormatOfANewCluster() throws IOException {
    stalePeer.directory.setAside("lost");
    currentPeer.directory.setAside("lost");
    currentPeer.formatJournal("cluster", 0);
    JournalRepairer repairer = createRepairer(/* trustsMajority= */ false);
    repairer.addCommitReport(createCommitReport(0, WriterBound.getDefaultInstance()));
    repairer.addCommitReport(createCommitReport(1, WriterBound.getDefaultInstance()));

    repairer.repairJournal();

    assertThat(local.directory.readState().getClusterId()).isEqualTo("cluster");
  }

  private static CommitReport createCommitReport(int nameNodeIndex, WriterBound lastCommit) {
    return CommitReport.newBuilder()
        .setNamenodeIndex(nameNodeIndex)
        .setNamenodeCount(2)
        .setLastCommit(lastCommit.getLastSegment())
        .build();
  }

  private static WriterBound createBound(long epoch, long firstId, long lastId) {
    WriterBound.Builder bound = WriterBound.newBuilder().setEpoch(epoch);
    bound
        .getLastSegmentBuilder()
        .setEpoch(epoch)
        .setFirstTransactionId(firstId)
        .setLastTransactionId(lastId);
    return bound.build();
  }

  private static WriterReport createReport(int nameNodeIndex, WriterBound bound) {
    return WriterReport.newBuilder()
        .setNamenodeIndex(nameNodeIndex)
        .setNamenodeCount(2)
        .setBound(bound)
        .build();
  }

  private void declareLost(JournalFiles lostMember, JournalFiles recipient) throws IOException {
    recipient.addDeclarations(
        List.of(
            JournalDeclaration.newBuilder()
                .setId(members.indexOf(lostMember))
                .setEndpoint(lostMember.getEndpoint())
                .build()));
  }

  private JournalFiles addMember() {
    JournalFiles member = new JournalFiles(root.resolve("journal-" + members.size()));
    members.add(member);
    return member;
  }

  private JournalRepairer createRepairer(boolean trustsMajority) throws IOException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    return new JournalRepairer(
        local.directory,
        local.openDeclarations(),
        members,
        trustsMajority,
        awaitsNameNodes,
        WRITE_TIMEOUT,
        ticker);
  }

  private void assertRefused(JournalRepairer repairer, String reason) throws IOException {
    JournalState initialState = local.directory.readState();
    assertThatIOException().isThrownBy(repairer::repairJournal).withMessageContaining(reason);
    assertThat(local.directory.readState()).isEqualTo(initialState);
  }

  private void assertSameState(JournalFiles expected) throws IOException {
    assertThat(local.directory.readState().getSegmentsList()).hasSize(3);
    assertThat(local.directory.readState()).isEqualTo(expected.directory.readState());
  }
}
