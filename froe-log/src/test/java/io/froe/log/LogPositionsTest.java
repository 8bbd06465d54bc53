package io.froe.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.protocol.LogExtent;
import io.froe.protocol.LogPosition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogPositionsTest {
  @ParameterizedTest
  @CsvSource({
    "0000000006.log, 4096, 4096",
    "0000000006.log.copy-1f, 4096, 4096",
    "0000000007.log, 4096, 1024",
    "0000000007.log, 512, 512",
    "0000000007.log.prefix-4096, 4096, 1024",
    "0000000007.log.copy-1f, 4096, 0",
    "0000000007.log.copy-1f, 512, 0",
    "0000000008.log, 4096, 0",
    "other, 4096, 0"
  })
  void coversEarlierFilesAndAPrefixOfTheWritersOwnFile(
      String name, long length, long expectedLength) {
    LogExtent extent =
        LogExtent.newBuilder().setPath("/sealed/3/" + name).setLength(length).build();
    LogPosition position = LogPosition.newBuilder().setFileNumber(7).setFileLength(1024).build();

    assertThat(LogPositions.getCoveredLength(extent, position)).isEqualTo(expectedLength);
    assertThat(LogPositions.getCoveredLength(extent, LogPositions.START)).isZero();
  }
}
