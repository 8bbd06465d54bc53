package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.froe.hdfs.client.HdfsDefaults;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.hdfs.client.HdfsSegmentMetadata;
import io.froe.hdfs.client.HdfsSettings;
import io.froe.log.LogFileNames;
import io.froe.log.seal.LogSealer;
import io.froe.protocol.SealedLog;
import io.froe.runtime.filestore.ListedFile;
import io.froe.runtime.process.Polling;
import io.froe.testing.filestore.HdfsFixture.CountingLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The RPCs that the HDFS client sends to a real NameNode during a seal. */
@Tag("full")
class SealCallsIT {
  private static final int CLOSED_FILE_COUNT = 20;

  private static HdfsFixture hdfs;

  @BeforeAll
  static void startHdfs(@TempDir Path directory) throws IOException {
    hdfs = new HdfsFixture(directory, 4, /* isHighlyAvailable= */ false);
  }

  @AfterAll
  static void stopHdfs() throws IOException {
    hdfs.close();
  }

  @Test
  void readsAllDescriptorsInOneCall() throws IOException {
    assertThat(recordSealCalls("/current", UnaryOperator.identity())).containsExactly("getXAttrs");
  }

  @Test
  void readsEachDescriptorFromANameNodeWithoutTheListing() throws IOException {
    String attribute = HdfsSegmentMetadata.LISTING_ATTRIBUTE.substring("user.".length());

    List<String> methodNames =
        recordSealCalls(
            "/earlier", request -> request.replace(attribute, "x".repeat(attribute.length())));

    assertThat(methodNames).filteredOn("getXAttrs"::equals).hasSizeGreaterThan(CLOSED_FILE_COUNT);
  }

  /**
   * Returns the calls after the rename. The log's files are all closed, so that no timeout can make
   * the sealer copy a tail.
   */
  private static List<String> recordSealCalls(String directory, UnaryOperator<String> requestEditor)
      throws IOException {
    CountingLog log = hdfs.startLog(directory);
    for (int index = 0; index < CLOSED_FILE_COUNT; index++) {
      log.writeRecords(10);
      assertThat(log.writer.roll()).succeedsWithin(TIMEOUT);
    }
    log.writer.close();
    Polling.waitUntil(
        "the writer has closed its files",
        TIMEOUT,
        () -> hdfs.store.listLogFiles(directory).stream().allMatch(ListedFile::isClosed));
    log.stopWriterTasks();
    hdfs.store.rename(directory, directory + "-sealed");

    HostAndPort nameNode =
        HostAndPort.fromString(HdfsDefaults.getNameNodeAddresses(hdfs.settings).get(0));
    try (NameNodeCallRecorder recorder = new NameNodeCallRecorder(nameNode, requestEditor);
        HdfsFileStore store =
            HdfsFileStore.connect(
                hdfs.settings.withValue(HdfsSettings.NAMENODES, recorder.getEndpoint()))) {
      SealedLog sealedLog =
          new LogSealer(hdfs.environment, store, hdfs.settings)
              .sealRenamed(directory + "-sealed", LogFileNames.FIRST_FILE_NUMBER, extent -> {});
      log.assertRecovered(CompletableFuture.completedFuture(sealedLog));
      return recorder.takeMethodNames();
    }
  }
}
