package io.froe.testing.controlplane;

import static io.froe.testing.controlplane.ControlPlane.getProcess;
import static io.froe.testing.controlplane.StubServer.getPath;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.DeleteTableRequest;
import io.froe.log.LogFileNames;
import io.froe.protocol.AcceptLossRequest;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.CommitRequest;
import io.froe.protocol.DataFile;
import io.froe.protocol.DeletedTableSelection;
import io.froe.protocol.FilesReleased;
import io.froe.protocol.LogTrimmed;
import io.froe.protocol.RangeCompacted;
import io.froe.protocol.ServerState;
import io.froe.protocol.SplitRangeRequest;
import io.froe.runtime.Cancellable;
import io.froe.runtime.filestore.StorePaths;
import io.froe.simulation.Breakpoint;
import io.froe.simulation.FileFault;
import io.froe.simulation.FileOperation;
import io.froe.testing.controlplane.StubServer.StubRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the coordinator deletes, and what it must keep, while its collector scans continuously. */
final class FileDeletionTest {
  private final ControlPlane cluster =
      ControlPlane.startCluster(
          3, 2, 2, Map.of("gc.scan-interval", "50ms", "gc.delete-delay", "0"));
  private final StubServer server = cluster.getServer(0);
  private final StubRange range = server.getRanges().iterator().next();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void deletesAttemptOnlyAfterItsAbortIsRecorded() {
    DataFile aborted = createFile();
    DataFile committed = flushFile();
    DataFile inFlight = createFile();
    assertDataFiles(aborted, committed, inFlight);

    server.fileWatermark = inFlight.getId().getNumber();

    assertDataFiles(committed, inFlight);
    assertThat(cluster.await(server.flushRange(range, List.of(aborted))).getIsAccepted()).isFalse();
    getProcess(server).crash();
    cluster.awaitServing();
    assertDataFiles(committed);
  }

  /** F35. */
  @Test
  void keepsSharedFileUntilBothChildrenAndTheirReadersAreDone() {
    DataFile shared = flushFile();
    server.fileWatermark = 2;
    cluster.callAdmin(
        AdminServiceGrpc.getSplitRangeMethod(),
        SplitRangeRequest.newBuilder()
            .setTable("t")
            .setSplitKey(ControlPlane.createKey(7))
            .build());
    cluster.assertConverged();
    Cancellable faults =
        cluster.hdfs.addFaultInjector(
            (process, operation, path) ->
                path.startsWith("/data") && cluster.simulation.drawBoolean(0.5)
                    ? FileFault.FAIL_BEFORE
                    : null);
    List<StubRange> children = List.copyOf(server.getRanges());

    compactAway(children.get(0), shared);
    releaseFile(shared);
    assertDataFiles(shared);
    compactAway(children.get(1), shared);
    assertDataFiles(shared);
    releaseFile(shared);

    faults.cancel();
    assertDataFiles();
  }

  @Test
  void deletesFilesOfPurgedTable() {
    flushFile();

    cluster.callAdmin(
        AdminServiceGrpc.getDeleteTableMethod(),
        DeleteTableRequest.newBuilder().setName("t").build());
    cluster.callAdmin(
        AdminServiceGrpc.getPurgeTablesMethod(),
        DeletedTableSelection.newBuilder().setTable("t").build());

    cluster.waitUntil(() -> server.getRanges().isEmpty());
    assertDataFiles();
  }

  /** F30. */
  @Test
  void sealsWholeLogDespiteTrimmingAndFailedListings() {
    cluster.writeLog(server, 5);
    Breakpoint deletion = cluster.hdfs.addBreakpoint(FileOperation.DELETE, "0000000002.log");
    cluster.await(
        server.commitChange(
            CommitRequest.newBuilder()
                .setLogTrimmed(LogTrimmed.newBuilder().setFirstFileNumber(3))));
    cluster.waitUntil(deletion::isReached);
    Cancellable faults =
        cluster.hdfs.addFaultInjector(
            (process, operation, path) ->
                operation == FileOperation.LIST && path.endsWith("-sealed")
                    ? FileFault.FAIL_BEFORE
                    : null);

    getProcess(server).crash();
    cluster.runSeconds(5);

    assertThat(cluster.getState(server)).isEqualTo(ServerState.FENCING);
    assertThat(cluster.getStatus().getBlockedRecoveryCount()).isOne();
    faults.cancel();
    deletion.resume();
    cluster.assertConverged();
    assertThat(cluster.listRecoveries().get(0).getLogBytes()).isGreaterThanOrEqualTo(300);
  }

  /** F31. */
  @Test
  void keepsSealedLogUntilEveryRangeHasFlushed() {
    cluster.behavior.flushesAfterReplay = false;
    String sealedLog = StorePaths.getSealedLogDirectory(server.getIncarnation());
    cluster.writeLog(server, 2);
    getProcess(server).crash();
    cluster.awaitServing();
    getProcess(cluster.getServer(1)).crash();
    cluster.awaitActiveCoordinator().crash();
    cluster.runSeconds(8);
    StubServer owner = cluster.startServers(2, 1).get(0);
    cluster.assertConverged();

    List<StubRange> ranges = List.copyOf(owner.getRanges());
    assertThat(ranges)
        .map(each -> each.descriptor.getPendingLogsCount())
        .containsExactlyInAnyOrder(1, 2);
    assertThat(cluster.hdfs.listFiles(sealedLog)).isNotEmpty();
    ranges.forEach(each -> cluster.await(owner.flushRange(each, List.of())));

    cluster.waitUntil(() -> cluster.hdfs.listFiles("/logs").isEmpty());
  }

  @Test
  void reportsMissingFile() throws IOException {
    DataFile file = flushFile();
    cluster.hdfs.connectDirectly().delete(getPath(file));

    assertThat(
            cluster
                .callAdmin(
                    AdminServiceGrpc.getCheckCatalogMethod(), CheckRequest.getDefaultInstance())
                .getProblemsList())
        .containsExactly("file=" + getPath(file) + " is missing");
  }

  @Test
  void listsLossBeforeAcceptingIt() throws IOException {
    cluster.behavior.flushesAfterReplay = false;
    cluster.writeLog(server, 3);
    getProcess(server).crash();
    cluster.awaitServing();
    AcceptLossRequest.Builder request =
        AcceptLossRequest.newBuilder().setIncarnation(server.getIncarnation()).setIsConfirmed(true);
    var method = AdminServiceGrpc.getAcceptLossMethod();
    assertThat(cluster.callAdmin(method, request.build()).getIsAccepted()).isFalse();
    String path =
        LogFileNames.getPath(StorePaths.getSealedLogDirectory(server.getIncarnation()), 2);
    cluster.hdfs.connectDirectly().delete(path);

    var preview = cluster.callAdmin(method, request.clone().setIsConfirmed(false).build());

    assertThat(preview.getIsAccepted()).isFalse();
    assertThat(preview.getFilesList())
        .map(file -> file.getExtent().getPath())
        .containsExactly(path);
    assertThat(preview.getRangesCount()).isOne();
    assertThat(cluster.callAdmin(method, request.build()).getIsAccepted()).isTrue();
    cluster.awaitActiveCoordinator().crash();
    cluster.assertConverged();
  }

  private DataFile createFile() {
    return cluster.await(getProcess(server).startTask(server::createFile));
  }

  private DataFile flushFile() {
    DataFile file = createFile();
    assertThat(cluster.await(server.flushRange(range, List.of(file))).getIsAccepted()).isTrue();
    return file;
  }

  private void compactAway(StubRange child, DataFile input) {
    RangeCompacted.Builder compaction =
        RangeCompacted.newBuilder()
            .setRangeId(child.descriptor.getId())
            .setEpoch(child.descriptor.getEpoch())
            .addInputs(input.getId());
    assertThat(
            cluster
                .await(
                    server.commitChange(CommitRequest.newBuilder().setRangeCompacted(compaction)))
                .getIsAccepted())
        .isTrue();
  }

  private void releaseFile(DataFile file) {
    cluster.await(
        server.commitChange(
            CommitRequest.newBuilder()
                .setFilesReleased(FilesReleased.newBuilder().addFiles(file.getId()))));
  }

  private void assertDataFiles(DataFile... expectedFiles) {
    cluster.runSeconds(1.5);
    assertThat(cluster.hdfs.listFiles("/data"))
        .containsExactlyInAnyOrderElementsOf(
            List.of(expectedFiles).stream().map(StubServer::getPath).toList());
  }
}
