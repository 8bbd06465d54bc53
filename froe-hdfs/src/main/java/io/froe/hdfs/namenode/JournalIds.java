package io.froe.hdfs.namenode;

import com.google.common.io.MoreFiles;
import io.froe.hdfs.client.HdfsDefaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;

/** Selects the one journal that a JournalNode serves. */
public final class JournalIds {
  private static final String SHARED_EDITS_KEY = "dfs.namenode.shared.edits.dir";

  private JournalIds() {}

  /** Returns the configured ID, or throws if {@code parentDirectory} has only other journals. */
  public static String resolveId(Configuration configuration, Path parentDirectory)
      throws IOException {
    String uri = configuration.getTrimmed(SHARED_EDITS_KEY);
    String id =
        uri == null
            ? configuration.get("dfs.nameservices", HdfsDefaults.NAMESERVICE)
            : uri.substring(uri.lastIndexOf('/') + 1);
    List<String> storedIds =
        MoreFiles.listFiles(parentDirectory).stream()
            .filter(path -> Files.exists(path.resolve("current/VERSION")))
            .map(path -> path.getFileName().toString())
            .toList();
    if (!storedIds.isEmpty() && !storedIds.contains(id)) {
      throw new IOException(
          "directory=%s has journalIds=%s, expected %s: give JournalNodes and NameNodes the previous hdfs.%s"
              .formatted(parentDirectory, storedIds, id, SHARED_EDITS_KEY));
    }
    return id;
  }
}
