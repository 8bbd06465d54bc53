package io.froe.cli.daemon;

import io.froe.cli.command.ExitCodes;
import io.froe.cli.config.ConfigFiles;
import io.froe.cli.config.DaemonSettings;
import io.froe.cli.config.Role;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.log4j.Appender;
import org.apache.log4j.Level;
import org.apache.log4j.LogManager;
import org.apache.log4j.RollingFileAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The main class of every daemon: {@code DaemonMain ROLE [CONFIG_FILE]}. A daemon has no orderly
 * shutdown, because every role must survive a crash anyway.
 */
public final class DaemonMain {
  private static final Logger logger = LoggerFactory.getLogger(DaemonMain.class);
  private static final int OLD_LOG_FILE_COUNT = 4;

  private DaemonMain() {}

  public static void main(String[] arguments) {
    Role role = Role.parseName(arguments[0]);
    try {
      Settings settings =
          arguments.length > 1
              ? ConfigFiles.readSettings(Path.of(arguments[1]))
              : Settings.DEFAULTS;
      runDaemon(role, settings);
      logger.error("The {} has stopped", role);
    } catch (Exception | Error e) {
      logger.error("The {} failed: {}", role, ExitCodes.describeFailure(e), e);
    }
    Runtime.getRuntime().halt(ExitCodes.FAILURE);
  }

  /** Blocks for as long as the daemon runs. */
  static void runDaemon(Role role, Settings explicitSettings) throws Exception {
    Settings settings = role.applyDefaults(explicitSettings);
    configureLogging(settings);
    checkPortsFree(role, settings);
    logger.info(
        "Starting {} name={} endpoint={} pid={}",
        role,
        RuntimeSettings.getNodeName(settings),
        RuntimeSettings.getEndpoint(settings),
        ProcessHandle.current().pid());
    switch (role) {
      case SERVER -> FroeDaemons.runServer(settings);
      case COORDINATOR -> FroeDaemons.runCoordinator(settings);
      case DATANODE -> HdfsDaemons.runDataNode(settings);
      case NAMENODE -> HdfsDaemons.runNameNode(settings);
      case JOURNALNODE -> HdfsDaemons.runJournalNode(settings);
      case ZOOKEEPER -> ZooKeeperDaemon.runServer(settings);
    }
  }

  static void checkPortsFree(Role role, Settings settings) throws IOException {
    Ports.checkPortsFree(
        "the " + role,
        settings.get(RuntimeSettings.NODE_HOST),
        settings.get(RuntimeSettings.NODE_PORT),
        role.getPortCount());
  }

  private static void configureLogging(Settings settings) throws IOException {
    org.apache.log4j.Logger root = LogManager.getRootLogger();
    root.setLevel(Level.toLevel(settings.get(DaemonSettings.LIBRARY_LOGGING_LEVEL).name()));
    LogManager.getLogger("io.froe")
        .setLevel(Level.toLevel(settings.get(DaemonSettings.LOGGING_LEVEL).name()));
    String file = settings.get(DaemonSettings.LOGGING_FILE);
    Appender console = root.getAppender("console");
    if (!file.isEmpty() && console != null) {
      RollingFileAppender appender = new RollingFileAppender(console.getLayout(), file);
      appender.setMaximumFileSize(settings.get(DaemonSettings.LOGGING_FILE_SIZE));
      appender.setMaxBackupIndex(OLD_LOG_FILE_COUNT);
      root.removeAppender(console);
      root.addAppender(appender);
    }
  }
}
