package io.froe.cli.replication;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.rpc.Code;
import io.froe.cli.command.ConfirmationOptions;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.StandardOutput;
import io.froe.cli.command.TableName;
import io.froe.cli.data.ChangeFormats;
import io.froe.cli.data.TableConnection;
import io.froe.cli.transfer.ProgressBar;
import io.froe.client.FroeClient;
import io.froe.client.status.FroeException;
import io.froe.protocol.CreateReplicaRequest;
import io.froe.protocol.Replication;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.ReplicationSummary;
import io.froe.protocol.replication.ReplicatedTables;
import io.froe.protocol.replication.ReplicationStates;
import io.froe.protocol.replication.ReplicationStates.PairState;
import io.froe.runtime.Failures;
import io.froe.runtime.Setting;
import io.froe.runtime.SystemEnvironment;
import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe replication}. */
@Command(
    name = "replication",
    description = "Replicate a table to a second site, compare the sites, and switch their roles.",
    footer = "  froe replication status")
public final class ReplicationCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_THREAD_COUNT = 1024;

  /** A client of the site that the command line names. */
  private record Site(SystemEnvironment environment, FroeClient client) implements AutoCloseable {
    static Site connect(ConnectionOptions connection, List<String> endpoints) throws IOException {
      FroeClient client = TableConnection.createClient(connection, endpoints);
      return new Site(SystemEnvironment.createEmbedded(), client);
    }

    static Site connect(ConnectionOptions connection) throws IOException {
      return connect(connection, connection.getEndpoints());
    }

    ReplicatedTable openTable(String name) {
      return new ReplicatedTable(environment, client, name);
    }

    @Override
    public void close() {
      client.close();
      environment.close();
    }
  }

  @Command(
      name = "create",
      description = {
        "Copy a table of the source to the cluster at --endpoint, which then follows it.",
        "The copy continues if this command ends. Repeat it to see the progress, or to change an option."
      },
      footer = "  froe replication create telemetry --source east-1:8086 --endpoint west-1:8086")
  void createReplica(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Option(
              names = "--source",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Table servers of the source, separated by commas.")
          String sourceEndpoints,
      @Option(
              names = "--advertise",
              paramLabel = "HOST:PORT",
              defaultValue = "",
              description = "Table servers that the source calls (default: up to eight live ones).")
          String targetEndpoints,
      @Option(
              names = "--rate",
              paramLabel = "SIZE",
              defaultValue = "100MB",
              description =
                  "What each server of the target copies per second; 0 is unlimited (default: 100MB).")
          String rate,
      @Option(names = "--restart", description = "Discard the replica's rows, and copy them again.")
          boolean restartsCopy,
      @Option(names = "--no-wait", description = "Return once the copy has started.")
          boolean returnsEarly,
      @Mixin ConfirmationOptions confirmation,
      @Mixin OutputOptions output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    CreateReplicaRequest.Builder request =
        CreateReplicaRequest.newBuilder()
            .addAllSourceEndpoints(parseEndpoints(sourceEndpoints))
            .addAllTargetEndpoints(parseEndpoints(targetEndpoints))
            .setCopyBytesPerSecond(Setting.parseSize(rate))
            .setRestartsCopy(restartsCopy);
    checkArgument(request.getSourceEndpointsCount() > 0, "--source is empty, expected HOST:PORT");
    try (Site site = Site.connect(connection)) {
      if (restartsCopy) {
        confirmation.confirmRemoval(
            "The replica of " + name + " will serve no read until it has been copied again.");
      }
      ReplicatedTable table = site.openTable(name);
      ReplicationStatus status = table.createReplica(request);
      output.printReport(
          ReplicationReports.describeTable(returnsEarly ? status : awaitStreaming(table, null)));
    }
  }

  @Command(
      name = "status",
      description = "Print the role, the state and the lag of one replicated table, or of all.",
      footer = "  froe replication status telemetry --await-lag 2s")
  void printStatus(
      @Parameters(arity = "0..1", paramLabel = "TABLE", description = TableName.DESCRIPTION)
          @Nullable String name,
      @Option(names = "--ranges", description = "Also print each range of this site.")
          boolean listsRanges,
      @Option(
              names = "--await-lag",
              paramLabel = "DURATION",
              description =
                  "First wait until this site is a streaming replica with at most this lag.")
          @Nullable Duration maxLag,
      @Mixin OutputOptions output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    checkArgument(
        name != null || (!listsRanges && maxLag == null), "--ranges and --await-lag need a TABLE");
    checkArgument(maxLag == null || !maxLag.isZero(), "--await-lag is 0, which no replica reaches");
    try (Site site = Site.connect(connection)) {
      if (name == null) {
        output.printList(
            "replicated_tables",
            ReplicatedTable.listTables(site.environment, site.client).stream()
                .map(ReplicationReports::describeTable)
                .toList());
        return;
      }
      ReplicatedTable table = site.openTable(name);
      ReplicationStatus status =
          maxLag == null ? table.fetchListedStatus() : awaitStreaming(table, maxLag);
      if (listsRanges) {
        printWithRanges(output, table.fetchStatus());
      } else {
        output.printReport(ReplicationReports.describeTable(status));
      }
    }
  }

  @Command(
      name = "promote",
      description =
          "Make the replica at --endpoint the primary. Without --force, no write is lost, and the"
              + " former primary becomes the replica.",
      footer = "  froe replication promote telemetry --endpoint west-1:8086")
  void promoteReplica(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Option(
              names = "--force",
              description = "Promote without the primary, and print how far each range had come.")
          boolean isForced,
      @Mixin ConfirmationOptions confirmation,
      @Mixin OutputOptions output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (Site site = Site.connect(connection)) {
      ReplicatedTable table = site.openTable(name);
      ReplicationStatus before = table.fetchListedStatus();
      if (ReplicatedTables.acceptsWrites(before.getTable())) {
        System.err.println(connection.getEndpoints().get(0) + " already has the primary.");
      } else if (isForced || ReplicatedTables.isReplica(before.getTable())) {
        confirmation.confirmRemoval(describePromotion(before, isForced));
      }
      ReplicationStatus status = table.promoteReplica(isForced);
      if (isForced) {
        printWithRanges(output, status);
      } else {
        output.printReport(ReplicationReports.describeTable(status));
      }
    }
  }

  @Command(
      name = "verify",
      description = {
        "Compare the rows and the families of both sites by checksums, also under writes.",
        "Exits with 1 if they differ, and otherwise with 3 if a row is undecided."
      },
      footer = "  froe replication verify telemetry")
  int verifyReplica(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Option(
              names = "--peer",
              paramLabel = "HOST:PORT",
              defaultValue = "",
              description = "Table servers of the other site (default: those that this one calls).")
          String peerEndpoints,
      @Option(
              names = "--threads",
              defaultValue = "8",
              description = "Ranges that are compared at once (default: 8).")
          int threadCount,
      @Mixin OutputOptions output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    checkArgument(
        threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
        "--threads=%s, expected 1 to %s",
        threadCount,
        MAX_THREAD_COUNT);
    List<String> endpoints = parseEndpoints(peerEndpoints);
    try (Site site = Site.connect(connection)) {
      ReplicatedTable table = site.openTable(name);
      ReplicationStatus status = table.fetchListedStatus();
      if (endpoints.isEmpty()) {
        endpoints = status.getTable().getReplication().getPeerEndpointsList();
      }
      try (Site peer = Site.connect(connection, endpoints)) {
        Verification result =
            runVerifier(
                new ReplicaVerifier(
                    site.environment, table, peer.openTable(status.getTable().getName())),
                threadCount);
        List<Report> rows = ReplicationReports.describeListedRows(result);
        printWithList(output, ReplicationReports.describeVerification(result), "listed_rows", rows);
        if (result.getUndecidedRowCount() > 0) {
          System.err.printf(
              "%d rows changed too often to be compared. Repeat the command, or pause their writes.%n",
              result.getUndecidedRowCount());
        }
        return result.getExitCode();
      }
    }
  }

  @Command(
      name = "export",
      description =
          "Print the writes that the site at --endpoint had not replicated when the other was last"
              + " promoted by force, in the form of `froe changes`. After `stop`, name the table"
              + " that has them, TABLE-unreplicated-GENERATION.",
      footer = "  froe replication export telemetry --json > unreplicated.jsonl")
  void exportUnreplicatedWrites(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Mixin OutputOptions output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (Site site = Site.connect(connection);
        Writer writer = StandardOutput.openWriter()) {
      long changeCount =
          UnreplicatedWrites.readChanges(
              site.openTable(name),
              change ->
                  writer.write(
                      output.isJson()
                          ? ChangeFormats.formatJson(change)
                          : ChangeFormats.formatText(change)));
      writer.flush();
      System.err.printf("Exported %d unreplicated writes.%n", changeCount);
    }
  }

  @Command(
      name = "stop",
      description =
          "Make the table at --endpoint an ordinary one, which accepts writes. The other site stays"
              + " as it is.",
      footer = "  froe replication stop telemetry")
  void stopReplication(
      @Parameters(paramLabel = "TABLE", description = TableName.DESCRIPTION) String name,
      @Mixin ConfirmationOptions confirmation,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (Site site = Site.connect(connection)) {
      ReplicatedTable table = site.openTable(name);
      ReplicationStatus status = table.fetchListedStatus();
      if (ReplicationStates.isRejoining(status.getTable().getReplication())) {
        confirmation.confirmRemoval(describeInterruptedRejoin(status));
      }
      confirmation.confirmRemoval(
          "%s will no longer be the %s of a pair. A new replica needs a full copy."
              .formatted(
                  status.getTable().getName(),
                  ReplicationStates.isPrimary(status.getTable().getReplication())
                      ? "primary"
                      : "replica"));
      table.detachTable();
    }
  }

  private static String describeInterruptedRejoin(ReplicationStatus status) {
    Replication replication = status.getTable().getReplication();
    return "%s has not finished its rejoin. A row may combine writes of both sites, or be incomplete if it was being replaced. Each unreplicated write that the rejoin has overwritten is in %s: run `froe replication export` first, which fails afterwards."
        .formatted(status.getTable().getName(), replication.getUnreplicatedTable());
  }

  private static String describePromotion(ReplicationStatus status, boolean isForced) {
    String name = status.getTable().getName();
    if (ReplicatedTables.isPrimary(status.getTable())) {
      return "%s is DRAINING, so the other site may have been promoted. This one will lack its writes, so stop its clients."
          .formatted(name);
    }
    if (ReplicationStates.hasFamilyConflict(status.getTable().getReplication())) {
      return "%s has not rejoined, so it lacks every write of its successor. Stop that site's clients."
          .formatted(name);
    }
    if (isForced && status.getTable().getReplication().getHasLostEdits()) {
      return "%s has an accepted loss, so it may lack writes of any age. If its primary runs, it accepts writes until it reaches this site, so stop its clients."
          .formatted(name);
    }
    return isForced
        ? "%s will lack up to %.1f s of its primary's writes. If that site runs, it accepts writes until it reaches this one, so stop its clients."
            .formatted(
                name, ReplicationReports.convertToSeconds(status.getSummary().getLagMicros()))
        : "The other site will refuse writes to %s, and this one will accept them.".formatted(name);
  }

  /**
   * Shows the progress until this site streams. Errors of the copy are retried, so they are shown.
   */
  private static ReplicationStatus awaitStreaming(ReplicatedTable table, @Nullable Duration maxLag)
      throws IOException {
    try (ProgressBar progress = new ProgressBar("Replicating")) {
      while (true) {
        ReplicationStatus status = table.fetchListedStatus();
        ReplicationSummary summary = status.getSummary();
        PairState state = ReplicationStates.findPairState(status);
        boolean isPrimary = ReplicationStates.isPrimary(status.getTable().getReplication());
        if (state == PairState.BROKEN) {
          throw new FroeException(
              Code.FAILED_PRECONDITION,
              "the replica cannot continue: %s. Unless that names another remedy, run `froe replication create --restart` on it"
                  .formatted(summary.getError()));
        }
        if (!isPrimary
            && state == PairState.STREAMING
            && summary.getReplicatedMicros() > 0
            && (maxLag == null || summary.getLagMicros() <= maxLag.toNanos() / 1000)) {
          return status;
        }
        progress.showProgress(
            () -> (double) summary.getCompleteRangeCount() / Math.max(1, summary.getRangeCount()),
            () ->
                isPrimary
                    ? "this site is still the primary. " + summary.getError()
                    : "%s copied, lag %.1f s. %s"
                        .formatted(
                            Report.formatSize(summary.getCopiedBytes()),
                            ReplicationReports.convertToSeconds(summary.getLagMicros()),
                            summary.getError()));
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
  }

  private static Verification runVerifier(ReplicaVerifier verifier, int threadCount)
      throws IOException {
    Verification result = verifier.getResult();
    CompletableFuture<Void> end = verifier.compareRanges(threadCount);
    try (ProgressBar progress = new ProgressBar("Verifying")) {
      while (!end.isDone()) {
        progress.showProgress(result.getRowCount(), result::getFraction);
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
    }
    Failures.joinFuture(end);
    return result;
  }

  private static void printWithRanges(OutputOptions output, ReplicationStatus status) {
    printWithList(
        output,
        ReplicationReports.describeTable(status),
        "ranges",
        ReplicationReports.describeRanges(status));
  }

  private static void printWithList(
      OutputOptions output, Report summary, String name, List<Report> list) {
    output.printReport(summary.addJsonList(name, list));
    if (!output.isJson() && !list.isEmpty()) {
      System.out.println();
      output.printList(name, list);
    }
  }

  private static List<String> parseEndpoints(String text) {
    return Setting.parseEndpoints(text).stream().map(HostAndPort::toString).toList();
  }
}
