package io.froe.testing.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.runtime.process.DaemonThreads;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.util.ServicePlugin;

/**
 * Like {@link StalledEditLogPlugin}, for a single NameNode. It deletes the marker file once all
 * later writes of the edit log block.
 */
public final class StalledLocalEditLogPlugin implements ServicePlugin {
  @Override
  public void start(Object service) {
    NameNode nameNode = (NameNode) service;
    Path markerFile = Path.of(nameNode.getConf().get(StalledEditLogPlugin.MARKER_KEY));
    DaemonThreads.startThread(
        "stalled-edit-log",
        () -> {
          StalledEditLogPlugin.awaitFile(markerFile);
          try {
            blockWrites(nameNode);
            Files.delete(markerFile);
          } catch (IOException | IllegalAccessException e) {
            throw new IllegalStateException("cannot stall the edit log", e);
          }
        });
  }

  @Override
  public void stop() {}

  @Override
  public void close() {}

  private static void blockWrites(NameNode nameNode) throws IllegalAccessException {
    FileOutputStream blockedOutput =
        new FileOutputStream(new FileDescriptor()) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofDays(1));
          }
        };
    Object journalSet = nameNode.getNamesystem().getEditLog().getJournalSet();
    for (Object journal : (List<?>) FieldUtils.readField(journalSet, "journals", true)) {
      Object stream = FieldUtils.readField(journal, "stream", true);
      FieldUtils.writeField(stream, "fp", blockedOutput, true);
    }
  }
}
