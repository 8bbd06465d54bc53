package io.froe.cli.daemon;

import io.froe.cli.command.ExitCodes;
import io.froe.daemon.DaemonMain;
import io.froe.daemon.JavaCommand;
import io.froe.daemon.config.Role;
import io.froe.runtime.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code froe ROLE --config FILE}: runs one role in the foreground. */
@Command
public final class DaemonCommand implements Callable<Integer> {
  private final Role role;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Settings, one key=value a line. Without it every setting has its default.")
  private @Nullable Path configFile;

  @Option(
      names = DaemonMain.INSECURE_OPTION,
      description = "Listen on an address other than loopback without TLS and authentication.")
  private boolean isInsecure;

  /** Makes the command print the daemon's command line, which {@code bin/froe} then executes. */
  @Option(names = "--print-command", hidden = true)
  private boolean printsCommand;

  private DaemonCommand(Role role) {
    this.role = role;
  }

  public static CommandLine createCommand(Role role) {
    CommandLine command = new CommandLine(new DaemonCommand(role));
    command
        .getCommandSpec()
        .name(role.toString())
        .usageMessage()
        .description("Run one " + role + " process in the foreground.")
        .footer("  froe " + role + " --config /etc/froe/" + role + "-0.properties");
    return command;
  }

  @Override
  public Integer call() throws Exception {
    List<String> arguments = new ArrayList<>();
    if (isInsecure) {
      arguments.add(DaemonMain.INSECURE_OPTION);
    }
    if (configFile != null) {
      arguments.add(configFile.toRealPath().toString());
    }
    Settings settings = DaemonMain.loadSettings(role, arguments);
    if (!printsCommand) {
      DaemonMain.runDaemon(role, settings);
      return ExitCodes.FAILURE;
    }
    DaemonMain.checkListenAddress(role, settings);
    JavaCommand.buildCommand(role, settings).forEach(System.out::println);
    arguments.forEach(System.out::println);
    return ExitCodes.SUCCESS;
  }
}
