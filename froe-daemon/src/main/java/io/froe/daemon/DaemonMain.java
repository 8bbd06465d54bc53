package io.froe.daemon;

import io.froe.daemon.config.ConfigFiles;
import io.froe.daemon.config.DaemonSettings;
import io.froe.daemon.config.Role;
import io.froe.hdfs.HdfsDaemons;
import io.froe.runtime.Failures;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.process.DirectoryLocks;
import io.froe.runtime.process.Ports;
import io.froe.transport.security.SecuritySettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.apache.log4j.Appender;
import org.apache.log4j.Level;
import org.apache.log4j.LogManager;
import org.apache.log4j.RollingFileAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The main class of every daemon: {@code DaemonMain ROLE [--insecure] [CONFIG_FILE]}. A daemon
 * saves nothing at its exit, because every role must survive a crash anyway.
 */
public final class DaemonMain {
  public static final String INSECURE_OPTION = "--insecure";
  private static final Logger logger = LoggerFactory.getLogger(DaemonMain.class);
  private static final int OLD_LOG_FILE_COUNT = 4;

  private DaemonMain() {}

  public static void main(String[] arguments) {
    Role role = Role.parseName(arguments[0]);
    try {
      runDaemon(role, loadSettings(role, List.of(arguments).subList(1, arguments.length)));
      logger.error("The {} has stopped", role);
    } catch (Exception | Error e) {
      logger.error("The {} failed: {}", role, Failures.describeFailure(e), e);
    }
    Runtime.getRuntime().halt(1);
  }

  /** Blocks for as long as the daemon runs. */
  public static void runDaemon(Role role, Settings settings) throws Exception {
    configureLogging(settings);
    checkListenAddress(role, settings);
    DirectoryLocks.lockDirectory(
        Path.of(settings.get(RuntimeSettings.NODE_DIRECTORY)), role.toString());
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

  public static Settings loadSettings(Role role, List<String> arguments) throws IOException {
    Settings settings = Settings.DEFAULTS;
    for (String argument : arguments) {
      if (!argument.equals(INSECURE_OPTION)) {
        settings = ConfigFiles.readSettings(Path.of(argument));
      }
    }
    if (arguments.contains(INSECURE_OPTION)) {
      settings = settings.withValue(SecuritySettings.INSECURE, "true");
    }
    return role.applyDefaults(settings);
  }

  /** Throws unless the role may listen at its address, and its ports are free. */
  public static void checkListenAddress(Role role, Settings settings) throws IOException {
    String host = settings.get(RuntimeSettings.NODE_HOST);
    int port = settings.get(RuntimeSettings.NODE_PORT);
    InetSocketAddress address = new InetSocketAddress(host, port);
    if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
      role.checkProtected(settings);
    }
    Ports.checkPortsFree("the " + role, host, port, role.getPortCount());
  }

  private static void configureLogging(Settings settings) throws IOException {
    org.apache.log4j.Logger root = LogManager.getRootLogger();
    root.setLevel(Level.toLevel(settings.get(DaemonSettings.LIBRARY_LOGGING_LEVEL).name()));
    LogManager.getLogger("io.froe")
        .setLevel(Level.toLevel(settings.get(DaemonSettings.LOGGING_LEVEL).name()));
    String file = settings.get(DaemonSettings.LOGGING_FILE);
    Appender console = root.getAppender("console");
    if (console == null) {
      return;
    }
    console.addFilter(new FenceErrorFilter());
    if (!file.isEmpty()) {
      RollingFileAppender appender = new RollingFileAppender(console.getLayout(), file);
      appender.setMaximumFileSize(settings.get(DaemonSettings.LOGGING_FILE_SIZE));
      appender.setMaxBackupIndex(OLD_LOG_FILE_COUNT);
      appender.addFilter(console.getFilter());
      root.removeAppender(console);
      root.addAppender(appender);
    }
  }
}
