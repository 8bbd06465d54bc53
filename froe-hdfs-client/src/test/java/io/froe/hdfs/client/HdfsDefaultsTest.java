package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.froe.runtime.Settings;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.client.impl.DfsClientConf;
import org.apache.hadoop.hdfs.util.ByteArrayManager;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HdfsDefaultsTest {
  /** Each failed stream keeps one buffer, and Hadoop's default pool blocks after 2,048. */
  @Test
  @Timeout(60)
  void allocatesPacketBuffersAfterManyWereNeverReturned() throws InterruptedException {
    DfsClientConf client =
        new DfsClientConf(HdfsDefaults.createClientConfiguration(Settings.DEFAULTS));
    ByteArrayManager pool = ByteArrayManager.newInstance(client.getWriteByteArrayManagerConf());

    for (int leakedCount = 0; leakedCount < 100_000; leakedCount++) {
      assertThat(pool.newByteArray(64)).hasSize(64);
    }
    byte[] buffer = pool.newByteArray(64);
    pool.release(buffer);
    assertThat(pool.newByteArray(64)).isSameAs(buffer);
  }

  @Test
  void retriesAStartingNameNodeAsOftenAsAFailedOne() {
    DfsClientConf client =
        new DfsClientConf(HdfsDefaults.createClientConfiguration(Settings.DEFAULTS));

    assertThat(client.getMaxRetryAttempts()).isEqualTo(client.getMaxFailoverAttempts());
  }

  @Test
  void combinesAConfDirectoryWithDefaultsAndPassThroughSettings(@TempDir Path directory)
      throws IOException {
    Configuration site = new Configuration(/* loadDefaults= */ false);
    site.set("fs.defaultFS", "hdfs://production");
    site.set("dfs.ha.namenodes.production", "a,b");
    site.set("dfs.client.failover.proxy.provider.production", "ObserverReadProxyProvider");
    site.set("dfs.client.pipeline.recovery.max-retries", "5");
    site.set("dfs.client.socket-timeout", "60000");
    try (OutputStream output = Files.newOutputStream(directory.resolve("hdfs-site.xml"))) {
      site.writeXml(output);
    }

    Configuration client =
        HdfsDefaults.createClientConfiguration(
            Settings.createFrom(
                Map.of(
                    "store.hadoop-conf-directory",
                    directory.toString(),
                    "hdfs.ipc.client.rpc-timeout.ms",
                    "9000")));

    assertThat(client.get("fs.defaultFS")).isEqualTo("hdfs://production");
    assertThat(HdfsDefaults.hasSeveralNameNodes(client)).isTrue();
    assertThat(client.get("dfs.client.failover.proxy.provider.production"))
        .isEqualTo(NameNodeProxyProvider.class.getName());
    assertThat(client.get("dfs.client.pipeline.recovery.max-retries")).isEqualTo("0");
    assertThat(client.get("dfs.client.socket-timeout")).isEqualTo("2000");
    assertThat(client.get("ipc.client.rpc-timeout.ms")).isEqualTo("9000");
  }

  /** A shorter timeout would end a NameNode sooner; a longer one delays a reconnection. */
  @Test
  void givesDaemonsTheRpcTimeoutOfAJournalWrite() {
    Configuration daemon = HdfsDefaults.createConfiguration(Settings.DEFAULTS);

    assertThat(RPC.getRpcTimeout(daemon)).isEqualTo(20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "store.namenodes, localhost",
    "store.hadoop-conf-directory, /missing",
    "hdfs.dfs.client.pipeline.recovery.max-retries, 5",
  })
  void refusesAnInvalidSettingByName(String key, String value) {
    assertThatThrownBy(
            () -> HdfsDefaults.createClientConfiguration(Settings.createFrom(Map.of(key, value))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(key + "=" + value);
  }
}
