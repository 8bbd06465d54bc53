package io.froe.cli.admin;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.command.ConfirmationOptions;
import io.froe.cli.command.ConnectionOptions;
import io.froe.cli.command.ExitCodes;
import io.froe.daemon.config.Role;
import io.froe.protocol.DeclareLostRequest;
import io.froe.protocol.LostHostReport;
import io.froe.protocol.LostNode;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code froe admin declare-lost}. */
@Command(
    name = "declare-lost",
    description = {
      "Declare that the disks of absent hosts are gone for good, so that nothing waits for them.",
      "It first prints what that affects. No coordinator or NameNode needs to be active."
    },
    footer = "  froe admin declare-lost worker-17 control-3")
final class DeclareLostCommand implements Callable<Integer> {
  /** Each call lists every open log file, which can take over a minute on 400 busy servers. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  @Mixin private ConnectionOptions connection = new ConnectionOptions();
  @Mixin private ConfirmationOptions confirmation = new ConfirmationOptions();

  @Parameters(
      paramLabel = "HOST",
      arity = "1..*",
      split = ",",
      description = "A host from `admin status`, or the HOST:PORT of one of its nodes.")
  private List<String> hosts = new ArrayList<>();

  /** The DataNodes are known only to a NameNode, which may need the JournalNodes' declaration. */
  @Override
  public Integer call() throws IOException {
    Duration timeout = connection.getTimeout(DEFAULT_TIMEOUT);
    DeclareLostRequest preview = DeclareLostRequest.newBuilder().addAllHosts(hosts).build();
    try (AdminClient client =
        AdminClient.create(connection.getEndpoints(), connection.readSettings())) {
      LostHostReport report = client.declareLost(preview, timeout);
      Stopwatch stopwatch = Stopwatch.createStarted();
      while (true) {
        List<LostNode> newNodes =
            report.getNodesList().stream().filter(node -> !node.getIsDeclared()).toList();
        if (!newNodes.isEmpty()) {
          confirmation.confirmRemoval(describeEffect(report, newNodes));
          report =
              client.declareLost(
                  preview.toBuilder()
                      .addAllConfirmedNodeIds(newNodes.stream().map(LostNode::getId).toList())
                      .build(),
                  timeout);
          stopwatch.reset().start();
        } else if (report.getDatanodeError().isEmpty()
            || stopwatch.elapsed().compareTo(timeout) >= 0) {
          return printOutcome(report);
        } else {
          Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
          report = client.declareLost(preview, timeout);
        }
      }
    }
  }

  private static String describeEffect(LostHostReport report, List<LostNode> newNodes) {
    List<String> lines = new ArrayList<>();
    lines.add("This declares these disks lost. If one returns, its node joins as an empty one.");
    for (LostNode node : newNodes) {
      lines.add(
          "  "
              + describeNode(node)
              + (node.getOpenLogFileCount() > 0
                  ? ", with replicas of " + node.getOpenLogFileCount() + " open log files"
                  : ""));
    }
    lines.add(
        "Recoveries then rely on the remaining disks. If those were restored from images, acknowledged writes can be lost.");
    if (newNodes.stream().anyMatch(node -> node.getRole().equals(Role.DATANODE.toString()))) {
      lines.add(
          "Only open log files were checked. A closed file whose replicas are all on declared disks stays unreadable even if they return; `admin check` lists such files.");
    }
    if (report.getEndangeredFilesCount() > 0) {
      lines.add(
          "These files have too few other replicas. Their ranges stay closed until `admin accept-loss`, and a catalog until `catalog restore`:");
      report.getEndangeredFilesList().forEach(path -> lines.add("  " + path));
    }
    if (!report.getDatanodeError().isEmpty()) {
      lines.add(
          "Any DataNodes of these hosts follow in a second step, because "
              + report.getDatanodeError()
              + ".");
    }
    return String.join("\n", lines);
  }

  private static int printOutcome(LostHostReport report) {
    report
        .getNodesList()
        .forEach(node -> System.out.println("The " + describeNode(node) + " is declared lost."));
    if (!report.getDatanodeError().isEmpty()) {
      throw Status.UNAVAILABLE
          .withDescription(
              "no DataNode is declared, because "
                  + report.getDatanodeError()
                  + ". See `admin status`, and repeat the command")
          .asRuntimeException();
    }
    if (report.getNodesCount() == 0) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "nothing is declared, because these nodes respond: "
                  + String.join(", ", report.getRunningNodesList())
                  + ". To declare a DataNode whose disk has failed for good, stop it first")
          .asRuntimeException();
    }
    report
        .getRunningNodesList()
        .forEach(node -> System.out.println("The " + node + " responds, and is not affected."));
    return ExitCodes.SUCCESS;
  }

  private static String describeNode(LostNode node) {
    return node.getRole()
        + " "
        + node.getAddress()
        + (node.getId().equals(node.getAddress()) ? "" : " with identity " + node.getId());
  }
}
