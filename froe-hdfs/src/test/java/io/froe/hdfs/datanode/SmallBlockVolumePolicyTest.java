package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import io.froe.hdfs.client.HdfsFileStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.junit.jupiter.api.Test;

class SmallBlockVolumePolicyTest {
  @Test
  void admitsOnlySmallBlocksToANearlyFullVolume() throws IOException {
    Map<String, Object> resultsByMethodName =
        Map.of("getAvailable", 150L << 20, "getStorageType", StorageType.DISK);
    List<FsVolumeSpi> volumes =
        List.of(
            Reflection.newProxy(
                FsVolumeSpi.class,
                (proxy, method, arguments) -> resultsByMethodName.get(method.getName())));
    SmallBlockVolumePolicy<FsVolumeSpi> policy = new SmallBlockVolumePolicy<>();
    policy.setConf(new Configuration(/* loadDefaults= */ false));

    assertThat(policy.chooseVolume(volumes, HdfsFileStore.CATALOG_BLOCK_SIZE, ""))
        .isSameAs(volumes.get(0));
    assertThatIOException().isThrownBy(() -> policy.chooseVolume(volumes, 64 << 20, ""));
  }
}
