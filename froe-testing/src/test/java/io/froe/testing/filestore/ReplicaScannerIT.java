package io.froe.testing.filestore;

import static io.froe.testing.filestore.HdfsFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.froe.runtime.filestore.WritableFile;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class ReplicaScannerIT {
  @Test
  void replacesDamagedReplicasThatNothingReads(@TempDir Path directory) throws IOException {
    try (HdfsFixture hdfs =
        new HdfsFixture(
            directory,
            3,
            /* isHighlyAvailable= */ false,
            Map.of("datanode.verification-period", "3s"))) {
      byte[] content = FileStoreContract.createBytes((5 << 20) + 100);
      hdfs.store.createDirectories("/data");
      List<Path> blockFiles = new ArrayList<>();
      for (String path : List.of("/data/corrupt", "/data/missing")) {
        WritableFile file = hdfs.store.createDataFile(path);
        file.write(content, 0, content.length);
        file.close();
        Polling.waitUntil(
            "the replicas are reported", TIMEOUT, () -> hdfs.findReplicaNodes(path).size() == 3);
        blockFiles.add(hdfs.findBlockFile(hdfs.findReplicaNodes(path).get(0), path));
      }

      Files.write(blockFiles.get(0), new byte[content.length]);
      Files.delete(blockFiles.get(1));

      for (int expectedCount : List.of(2, 3)) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(
                () -> assertThat(hdfs.countReplicas("/data").values()).containsOnly(expectedCount));
      }
      assertThat(blockFiles).allSatisfy(file -> assertThat(file).hasBinaryContent(content));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(hdfs.store.listVerificationAges().values())
                      .hasSize(3)
                      .allMatch(age -> age.isPresent() && !age.get().isOverdue()));
    }
  }
}
