package io.froe.testing.simulation;

import com.google.protobuf.Message;
import io.froe.log.LogSettings;
import io.froe.protocol.AdminServiceGrpc;
import io.froe.protocol.version.PreviousSchema;
import io.froe.runtime.ClusterVersion;
import io.froe.runtime.filestore.FileStore;
import io.froe.simulation.FileOperation;
import io.froe.simulation.SimulatedProcess;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.regex.Pattern;

/** Fails a simulation in which anything of the newest version is stored or sent too early (I13). */
final class VersionChecker {
  private static final String MARKER_PATH = "/cluster-version/version-" + ClusterVersion.NEWEST;

  /** The new fields that do no harm if their receiver ignores them. */
  private static final Pattern IGNORABLE_FIELDS =
      Pattern.compile(
          String.join(
              "|",
              "froe.ScanRequest.returns_split_key",
              "froe.ScanPage.split_key",
              "froe.GetRoutesRequest.accepts_pages",
              "froe.AttemptValidity.sender_id"));

  /** Of snapshots, of the mirror and of SSTables. */
  private static final int MAX_PREVIOUS_FORMAT_VERSION = 3;

  private static final int SSTABLE_VERSION_OFFSET_FROM_END = 21;

  private final SimulatedCluster cluster;
  private final FileStore store;
  private boolean isFinalized;

  private VersionChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    store = cluster.getHdfs().connectDirectly();
  }

  static void startChecks(SimulatedCluster cluster) {
    VersionChecker checker = new VersionChecker(cluster);
    cluster.getNetwork().setMessageObserver(checker::checkMessage);
    cluster
        .getHdfs()
        .addFaultInjector(
            (process, operation, path) -> {
              if (operation == FileOperation.CLOSE) {
                checker.checkFile(process, path);
              } else if (operation == FileOperation.SYNC
                  && !cluster.getSettings().get(LogSettings.USE_SEGMENTS)) {
                checker.checkLogKind(process, path);
              }
              return null;
            });
  }

  private void checkMessage(
      SimulatedProcess sender, MethodDescriptor<?, ?> method, Object message) {
    String service = String.valueOf(method.getServiceName());
    // An operator's calls may be new: the previous release answers them with UNIMPLEMENTED.
    if (isFinalized || service.equals(AdminServiceGrpc.SERVICE_NAME)) {
      return;
    }
    if (sender.getClusterVersion().isFinalized()
        && cluster.getNodeNames().contains(sender.getName())) {
      requireFinalization(sender, "acts on the version");
    }
    // That service only stands in for sockets.
    if (!service.equals("froe.BulkStreams")
        && PreviousSchema.isNewMethod(service, String.valueOf(method.getBareMethodName()))) {
      requireFinalization(sender, "uses method=" + method.getFullMethodName());
    }
    if (message instanceof Message parsed) {
      PreviousSchema.findNewFields(parsed).stream()
          .filter(IGNORABLE_FIELDS.asMatchPredicate().negate())
          .forEach(field -> requireFinalization(sender, "sends field=" + field));
    }
  }

  private void checkFile(SimulatedProcess writer, String path) {
    boolean isSsTable = path.endsWith(".sst");
    // These files follow the record of the version, which precedes the marker.
    boolean isUnfinalizedCatalogFile =
        path.matches("/mirror/(state|records)-.*|/catalog/.*/snapshot-.*")
            && cluster.getSimulation().getProbeCount("version.appended") == 0;
    if (isFinalized || !(isSsTable || isUnfinalizedCatalogFile)) {
      return;
    }
    byte[] bytes;
    try {
      bytes = cluster.getHdfs().getFileBytes(path);
    } catch (IOException e) {
      return; // A takeover or a collector has removed it.
    }
    int formatVersion =
        isSsTable
            ? ByteBuffer.wrap(bytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt(bytes.length - SSTABLE_VERSION_OFFSET_FROM_END)
            : ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
    if (formatVersion > MAX_PREVIOUS_FORMAT_VERSION) {
      requireFinalization(writer, "stores file=" + path + " with formatVersion=" + formatVersion);
    }
  }

  private void checkLogKind(SimulatedProcess writer, String path) {
    if (!isFinalized && cluster.getHdfs().isSegment(path)) {
      requireFinalization(writer, "stores segment=" + path);
    }
  }

  private void requireFinalization(SimulatedProcess process, String action) {
    try {
      isFinalized |= store.exists(MARKER_PATH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!isFinalized) {
      cluster
          .getSimulation()
          .reportFailure(
              new AssertionError(
                  process + " " + action + " before the cluster version is finalized"));
    }
  }
}
