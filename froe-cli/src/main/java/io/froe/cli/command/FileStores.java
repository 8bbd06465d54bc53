package io.froe.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.runtime.Settings;
import java.io.IOException;
import java.util.stream.Stream;

/** Connects the commands that change or copy a cluster's files. */
public final class FileStores {
  private FileStores() {}

  /** Refuses the default settings, which would select whatever HDFS runs on this machine. */
  public static HdfsFileStore connectToCluster(Settings settings) throws IOException {
    checkArgument(
        Stream.of(HdfsSettings.NAMENODES, HdfsSettings.HADOOP_CONF_DIRECTORY)
            .anyMatch(setting -> settings.getExplicitValues().containsKey(setting.key())),
        "this command reads the file store, and %s is not set: pass a server's settings with --config",
        HdfsSettings.NAMENODES.key());
    return HdfsFileStore.connect(settings);
  }
}
