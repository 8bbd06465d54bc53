package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsVolumeSpi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CatalogReserveTest {
  private static final long SEGMENT_RESERVATION_BYTES = 8 << 20;

  @TempDir private Path directory;

  /** The space that other programs leave. */
  private long capacityBytes = 4L << 30;

  @Test
  void leavesRoomForTheCatalogOnADiskThatAnotherProgramHasFilled() throws IOException {
    Files.createDirectory(directory.resolve("current"));
    FsVolumeSpi volume =
        Reflection.newProxy(
            FsVolumeSpi.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getAvailable" -> getFreeBytes();
                  case "getBaseURI" -> directory.toUri();
                  default -> "volume";
                });
    CatalogReserve reserve =
        new CatalogReserve(new Configuration(/* loadDefaults= */ false), file -> getFreeBytes());

    for (int round = 0; round < 2; round++) {
      capacityBytes = 4L << 30;
      reserve.allocateFile(volume);
      reserve.releaseFileIfFull(volume);
      capacityBytes -= getFreeBytes();
      assertThat(reserve.getReportedBytes(volume)).isGreaterThan(SEGMENT_RESERVATION_BYTES);

      reserve.releaseFileIfFull(volume);
      reserve.allocateFile(volume);

      assertThat(getFreeBytes()).isGreaterThan(SEGMENT_RESERVATION_BYTES);
    }
  }

  private long getFreeBytes() {
    return capacityBytes - directory.resolve("froe-catalog-reserve").toFile().length();
  }
}
