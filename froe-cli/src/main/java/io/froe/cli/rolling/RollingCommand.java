package io.froe.cli.rolling;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.admin.AdminClient;
import io.froe.cli.cluster.ClusterSpec;
import io.froe.cli.cluster.LocalCluster;
import io.froe.cli.cluster.Node;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.SettingsOptions;
import io.froe.daemon.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code froe rolling}. */
@Command(
    name = "rolling",
    description = "Upgrade, roll back or restart a cluster while it serves.",
    footer =
        "  froe rolling restart --dir site --exec deploy/restart-node --release /opt/froe-0.3.0")
public final class RollingCommand {
  static final class ClusterOptions {
    @Option(
        names = "--dir",
        paramLabel = "DIRECTORY",
        description = "Directory that `deploy` or `cluster up` wrote (default: froe-cluster).")
    Path directory = Path.of("froe-cluster");

    @Option(
        names = "--skip",
        paramLabel = "NAME",
        split = ",",
        description = "Servers, DataNodes, hosts or racks that are out of service.")
    List<String> skippedNames = new ArrayList<>();

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Timeout of each drain and each wait (default: 30m).")
    Duration timeout = Duration.ofMinutes(30);

    @Mixin SettingsOptions settings = new SettingsOptions();

    List<Node> readNodes() throws IOException {
      return NodeSelection.omitNodes(NodeSelection.readNodes(directory), skippedNames);
    }

    /** Calls only coordinators, because a server that forwards a call may itself restart. */
    AdminClient createAdminClient(List<Node> nodes) throws IOException {
      return AdminClient.create(
          Node.selectRole(nodes, Role.COORDINATOR).stream().map(Node::getEndpoint).toList(),
          settings.readSettings());
    }

    ReadinessCheck createCheck(List<Node> nodes, AdminClient admin) throws IOException {
      return new ReadinessCheck(
          nodes,
          admin,
          settings.readSettings(),
          timeout,
          NodeSelection.readMinFreeBytes(directory));
    }
  }

  static final class PlanOptions {
    @Parameters(
        paramLabel = "NAME",
        description = "Restart only these nodes, roles, hosts or racks (default: all).")
    List<String> selectors = new ArrayList<>();

    RestartPlan createPlan(List<Node> nodes) {
      return new RestartPlan(
          nodes, selectors.isEmpty() ? nodes : NodeSelection.selectNodes(nodes, selectors));
    }
  }

  static final class RestartOptions {
    @Option(
        names = "--release",
        paramLabel = "DIRECTORY",
        description =
            "Installation from which the nodes start (default: the same as before; in a local"
                + " cluster, that of this command).")
    Optional<Path> releaseDirectory = Optional.empty();

    @Option(
        names = "--exec",
        paramLabel = "PROGRAM",
        description =
            "Restart each node with `PROGRAM HOST NODE [RELEASE]`. A local cluster needs none.")
    Optional<String> program = Optional.empty();

    @Option(
        names = "--allow-outage",
        description = "Also restart a node without which requests wait or fail.")
    boolean allowsOutage;

    NodeRestarter createRestarter(ClusterOptions cluster) {
      if (program.isPresent()) {
        return new ProgramRestarter(program.get(), releaseDirectory, cluster.timeout);
      }
      checkArgument(
          ClusterSpec.isSavedIn(cluster.directory),
          "--dir %s is no local cluster, so --exec is required, such as deploy/restart-node",
          cluster.directory);
      releaseDirectory.ifPresent(LocalCluster::checkRelease);
      return node -> {
        try (LocalCluster localCluster = LocalCluster.openCluster(cluster.directory)) {
          localCluster.restartNodes(List.of(node.name()), releaseDirectory);
          if (!localCluster.awaitListening(node.name(), cluster.timeout)) {
            throw new IOException(node.name() + " does not listen at " + node.getEndpoint());
          }
        }
      };
    }
  }

  @Command(
      name = "restart",
      description = {
        "Restart the nodes in the steps of `rolling plan`, and drain servers first.",
        "Each step starts when `rolling wait` would return. A failed step ends the command."
      },
      footer = {
        "  froe rolling restart --dir site --exec deploy/restart-node --release /opt/froe-0.3.0",
        "  froe rolling restart --dir /tmp/froe server"
      })
  void restartCluster(
      @Mixin ClusterOptions cluster, @Mixin RestartOptions restart, @Mixin PlanOptions selection)
      throws IOException {
    List<Node> nodes = cluster.readNodes();
    RestartPlan plan = selection.createPlan(nodes);
    NodeRestarter restarter = restart.createRestarter(cluster);
    for (Role role : plan.listRoles()) {
      checkArgument(
          restart.allowsOutage || plan.hasRedundancy(role),
          "the cluster has no spare %s, so requests wait or fail during its restart; pass"
              + " --allow-outage to accept that",
          role);
    }
    try (AdminClient admin = cluster.createAdminClient(nodes)) {
      new RollingRestart(
              admin,
              cluster.createCheck(nodes, admin),
              restarter,
              cluster.timeout,
              restart.allowsOutage)
          .runPlan(plan);
    }
    System.out.printf("Restarted %d of %d nodes.%n", plan.selectedNodes().size(), nodes.size());
  }

  @Command(
      name = "plan",
      description = "Print the steps in their order: on each line, nodes that may stop together.",
      footer = "  froe rolling plan --dir site")
  void printPlan(
      @Mixin ClusterOptions cluster, @Mixin PlanOptions selection, @Mixin OutputOptions output)
      throws IOException {
    List<Node> nodes = cluster.readNodes();
    RestartPlan plan = selection.createPlan(nodes);
    List<List<String>> steps = new ArrayList<>();
    try (AdminClient admin = cluster.createAdminClient(nodes)) {
      ReadinessCheck readiness = cluster.createCheck(nodes, admin);
      for (Role role : plan.listRoles()) {
        for (List<Node> step : plan.listSteps(role, readiness.findLeader(role))) {
          steps.add(NodeSelection.listNames(step));
        }
      }
    }
    if (output.isJson()) {
      output.printReport(new Report().addJsonField("steps", steps));
    } else {
      steps.forEach(names -> System.out.println(String.join(" ", names)));
    }
  }

  @Command(
      name = "wait",
      description =
          "Wait until every node has rejoined, every range serves and every file has its replicas.",
      footer = "  froe rolling wait --dir site --timeout 10m datanode-0 datanode-3")
  void awaitCluster(
      @Mixin ClusterOptions cluster,
      @Parameters(
              paramLabel = "NAME",
              arity = "0..*",
              description = "The next step's nodes. Also wait until the cluster can spare them.")
          String @Nullable [] nextNames)
      throws IOException {
    List<Node> nodes = cluster.readNodes();
    List<Node> nextStep =
        nextNames == null ? List.of() : NodeSelection.selectNodes(nodes, List.of(nextNames));
    try (AdminClient admin = cluster.createAdminClient(nodes)) {
      ReadinessCheck readiness = cluster.createCheck(nodes, admin);
      readiness.awaitNodes(nodes.stream().filter(node -> !nextStep.contains(node)).toList());
      readiness.awaitReplicas();
      readiness.awaitRedundancy(nextStep);
    }
    System.out.println("The next step may start.");
  }
}
