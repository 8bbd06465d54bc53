package io.froe.bench.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static io.froe.bench.cluster.ClusterOptions.StoreSystem.FROE;

import io.froe.bench.recovery.RecoveryOptions.Fault;
import io.froe.runtime.Setting;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The {@code bench rack} command: {@code bench recovery} of the servers and DataNodes of a rack.
 */
@Command(
    name = "rack",
    description = "Measures the heal time of a whole rack: 20 of 60 servers, and its DataNodes.",
    showDefaultValues = true,
    defaultValueProvider = RackCommand.Defaults.class,
    footer = {
      "",
      "Example (a silent rack with the active control roles):",
      "  froe bench rack --servers 9 --fault cut_off --with-control"
    })
public final class RackCommand extends RecoveryCommand {
  static final class Defaults extends OptionDefaults {
    Defaults() {
      super(
          Map.of(
              "--base-port", "12000",
              "--servers", "60",
              "--fault", "rack",
              "--memory", "1200MB",
              "--backlog-writes", "1000000",
              "--survivor-writes", "200000",
              "--write-rate", "20000",
              "--read-rate", "1000"));
    }
  }

  @Option(
      names = "--with-control",
      description =
          "The rack has the active coordinator, the active NameNode and ZooKeeper's leader. Implies --ha.")
  private boolean hasControlRoles;

  @Option(
      names = "--namenode-delay",
      description =
          "Delay each response of the NameNodes by this much, from a second before the fault.")
  private String nameNodeDelay = "0";

  @Override
  public Integer call() throws IOException {
    checkArgument(clusterOptions.isSystem(FROE), "bench rack supports only --system froe");
    checkArgument(
        options.fault == Fault.RACK || options.fault == Fault.CUT_OFF,
        "--fault must be rack or cut_off, got %s",
        options.fault);
    options.nameNodeDelay = Setting.parseDuration(nameNodeDelay);
    if (!options.nameNodeDelay.isZero()) {
      checkArgument(options.fault == Fault.RACK, "--namenode-delay supports only --fault rack");
      clusterOptions.enableNameNodeProxies();
    }
    if (hasControlRoles) {
      clusterOptions.enableHighAvailability();
      options.failsControlRoles = true;
    }
    clusterOptions.setVictimRack(hasControlRoles ? ControlRoles.HOST_INDEX : 0);
    clusterOptions.addDefaultSetting(FROE, "log.file-size", "10MB");
    clusterOptions.addDefaultSetting(FROE, "log.max-files", "36");
    return super.call();
  }
}
