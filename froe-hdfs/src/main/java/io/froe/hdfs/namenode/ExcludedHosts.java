package io.froe.hdfs.namenode;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decommissions the DataNodes that an operator adds to the NameNode's exclude file. Hadoop's {@code
 * dfsadmin -refreshNodes} cannot: it looks for the file's name only in the class path's XML files.
 */
public record ExcludedHosts(Configuration configuration) {
  public static final String FILE_KEY = "dfs.hosts.exclude";

  private static final Logger logger = LoggerFactory.getLogger(ExcludedHosts.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** Creates the file if it is missing, because the NameNode reads it at its start. */
  public String readContent() throws IOException {
    Path file = Path.of(configuration.get(FILE_KEY));
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    return Files.readString(file);
  }

  public void startWatching(NameNode nameNode, String initialContent) {
    DaemonThreads.startThread("froe-excluded-hosts", () -> watchFile(nameNode, initialContent));
  }

  private void watchFile(NameNode nameNode, String initialContent) {
    String appliedContent = initialContent;
    while (true) {
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      try {
        String content = readContent();
        if (!content.equals(appliedContent)) {
          nameNode
              .getNamesystem()
              .getBlockManager()
              .getDatanodeManager()
              .refreshNodes(configuration);
          logger.info("Excluded DataNodes: {}", content.lines().toList());
          appliedContent = content;
        }
      } catch (IOException | RuntimeException e) {
        logger.warn("Cannot apply {}; retrying: {}", configuration.get(FILE_KEY), e.toString());
      }
    }
  }
}
