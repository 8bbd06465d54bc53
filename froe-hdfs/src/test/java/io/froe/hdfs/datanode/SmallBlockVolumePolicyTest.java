package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import io.froe.hdfs.client.HdfsFileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallBlockVolumePolicyTest {
  /** With 0, open replicas have reserved all of the disk's free space. */
  @ParameterizedTest
  @ValueSource(longs = {150L << 20, 0})
  void admitsOnlySmallBlocksToANearlyFullVolume(long availableBytes, @TempDir Path directory)
      throws IOException {
    Map<String, Object> resultsByMethodName =
        Map.of(
            "getAvailable",
            availableBytes,
            "getBaseURI",
            directory.toUri(),
            "getStorageType",
            StorageType.DISK);
    List<FsVolumeSpi> volumes =
        List.of(
            Reflection.newProxy(
                FsVolumeSpi.class,
                (proxy, method, arguments) -> resultsByMethodName.get(method.getName())));
    SmallBlockVolumePolicy<FsVolumeSpi> policy = new SmallBlockVolumePolicy<>();
    policy.setConf(new Configuration(/* loadDefaults= */ false));

    assertThatIOException()
        .as("the result for an empty mount point")
        .isThrownBy(() -> policy.chooseVolume(volumes, HdfsFileStore.CATALOG_BLOCK_SIZE, ""));
    Files.createFile(Files.createDirectory(directory.resolve("current")).resolve("VERSION"));
    assertThat(policy.chooseVolume(volumes, HdfsFileStore.CATALOG_BLOCK_SIZE, ""))
        .isSameAs(volumes.get(0));
    assertThatIOException().isThrownBy(() -> policy.chooseVolume(volumes, 64 << 20, ""));
  }
}
