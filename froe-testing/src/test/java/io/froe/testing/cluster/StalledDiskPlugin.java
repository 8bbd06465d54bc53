package io.froe.testing.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.froe.cli.cluster.Node;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.datanode.FaultInjectorFileIoEvents;
import org.apache.hadoop.hdfs.server.datanode.FileIoProvider;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.apache.hadoop.util.ServicePlugin;

/**
 * A DataNode plugin that blocks each fsync of a block file or a segment while the node's marker
 * file exists.
 */
public final class StalledDiskPlugin implements ServicePlugin {
  private static final String MARKER_NAME = "stalled";

  public static Path getMarkerFile(Node node) {
    return node.dataDirectory().resolve(MARKER_NAME);
  }

  @Override
  public void start(Object service) {
    DataNode dataNode = (DataNode) service;
    Path markerFile =
        Path.of(DataNode.getStorageLocations(dataNode.getConf()).get(0).getUri())
            .resolveSibling(MARKER_NAME);
    FaultInjectorFileIoEvents hook =
        new FaultInjectorFileIoEvents(dataNode.getConf()) {
          @Override
          public void beforeFileIo(
              FsVolumeSpi volume, FileIoProvider.OPERATION operation, long length) {
            if (operation == FileIoProvider.OPERATION.SYNC) {
              awaitDeletion(markerFile);
            }
          }
        };
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            // HDFS also calls this hook for each packet of a block.
            if (Thread.currentThread().getName().startsWith("froe-")) {
              awaitDeletion(markerFile);
            }
          }
        });
    try {
      Field field = FileIoProvider.class.getDeclaredField("faultInjectorEventHook");
      field.setAccessible(true);
      field.set(dataNode.getFileIoProvider(), hook);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void stop() {}

  @Override
  public void close() {}

  private static void awaitDeletion(Path markerFile) {
    while (Files.exists(markerFile)) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }
}
