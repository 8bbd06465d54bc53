package io.froe.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.protocol.CheckReport;
import io.froe.protocol.CheckRequest;
import io.froe.protocol.DurabilityReport;
import io.froe.protocol.VerificationReport;
import io.froe.protocol.VerificationRequest;
import io.froe.runtime.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code froe admin check}. */
@Command(
    name = "check",
    description = "Check that every needed file exists with three replicas. Exits with 1 if not.",
    footer = {
      "  froe admin check",
      "  froe admin check --verify --table telemetry",
      "  froe admin check --verify --host worker-17"
    })
final class CheckCommand implements Callable<Integer> {
  /** The last files of a page may be large, and share the rate of one DataNode. */
  private static final Duration PAGE_TIMEOUT = Duration.ofHours(12);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--verify",
      description =
          "First read the replicas of closed files from disk, and verify their checksums. Corrupt ones are replaced.")
  private boolean shouldVerify;

  @Option(names = "--table", description = "Verify only the SSTables of this table.")
  private String table = "";

  @Option(
      names = "--host",
      description = "Verify only the replicas on this host, or on one DataNode's IP:PORT.")
  private String host = "";

  @Option(
      names = "--rate",
      paramLabel = "SIZE",
      description = "Bytes a second that each DataNode verifies (default: 64MB).")
  private String rate = "";

  @Override
  public Integer call() throws IOException {
    checkArgument(
        shouldVerify || (table + host + rate).isEmpty(),
        "--table, --host and --rate need --verify");
    try (AdminClient client =
        AdminClient.create(connection.getEndpoints(), connection.readSettings())) {
      VerificationReport verification =
          shouldVerify ? verifyReplicas(client) : VerificationReport.getDefaultInstance();
      Duration timeout = connection.getTimeout(AdminCommand.OPERATION_TIMEOUT);
      CheckRequest request = CheckRequest.getDefaultInstance();
      return printReport(
          client.callAdmin(timeout, stub -> stub.checkCatalog(request)),
          client.callAdmin(timeout, stub -> stub.checkReplicas(request)),
          verification);
    }
  }

  private VerificationReport verifyReplicas(AdminClient client) {
    VerificationRequest.Builder request =
        VerificationRequest.newBuilder()
            .setTable(table)
            .setHost(host)
            .setBytesPerSecond(Setting.parseSize(rate.isEmpty() ? "64MB" : rate));
    VerificationReport.Builder total = VerificationReport.newBuilder();
    while (true) {
      VerificationReport page =
          client.callAdmin(
              connection.getTimeout(PAGE_TIMEOUT), stub -> stub.verifyReplicas(request.build()));
      total
          .setIntactReplicaCount(total.getIntactReplicaCount() + page.getIntactReplicaCount())
          .addAllProblems(page.getProblemsList());
      // The report can be hours away, and a later call can fail.
      page.getProblemsList().forEach(problem -> System.err.println("Found: " + problem));
      if (page.getRemainingFileCount() == 0) {
        return total.build();
      }
      System.err.printf(
          "Verifying: remainingFileCount=%d, problemCount=%d%n",
          page.getRemainingFileCount(), total.getProblemsCount());
      request.setPageToken(page.getNextPageToken());
    }
  }

  private int printReport(
      CheckReport catalog, DurabilityReport durability, VerificationReport verification) {
    long problemCount =
        catalog.getProblemCount() + verification.getProblemsCount() + durability.getDeficitCount();
    List<String> problems = new ArrayList<>(catalog.getProblemsList());
    problems.addAll(verification.getProblemsList());
    durability
        .getDeficitsList()
        .forEach(deficit -> problems.add(ReplicaWaiter.describeDeficit(deficit)));
    Report report =
        new Report()
            .addField("range_count", catalog.getRangeCount())
            .addField("file_count", catalog.getFileCount())
            .addField("unreferenced_file_count", catalog.getUnreferencedFileCount())
            .addField("replica_deficit_count", durability.getDeficitCount())
            .addField("replica_deficit_age_seconds", durability.getMaxDeficitAgeSeconds())
            .addField(
                "oldest_verification_age_seconds",
                durability.hasMaxVerificationAgeSeconds()
                    ? durability.getMaxVerificationAgeSeconds()
                    : null);
    addNodes(
        report, "verification_overdue_datanodes", durability.getVerificationOverdueNodesList());
    addNodes(
        report, "verification_unknown_datanodes", durability.getVerificationUnknownNodesList());
    if (shouldVerify) {
      report.addField("intact_replica_count", verification.getIntactReplicaCount());
    }
    output.printReport(
        report.addField("problem_count", problemCount).addJsonField("problems", problems));
    if (!output.isJson()) {
      problems.forEach(System.out::println);
    }
    return problemCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private static void addNodes(Report report, String name, List<String> nodes) {
    report.addJsonField(name, List.copyOf(nodes));
    if (!nodes.isEmpty()) {
      report.addTextField(name, String.join(",", nodes));
    }
  }
}
