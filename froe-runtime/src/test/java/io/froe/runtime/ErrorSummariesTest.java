package io.froe.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class ErrorSummariesTest {
  static List<Arguments> listMessages() {
    return List.of(
        arguments("file=/a/1.log is corrupt", "file=/a/1.log is corrupt"),
        arguments("a fails: java.util.concurrent.TimeoutException", "a fails: timeout error"),
        arguments("java.io.IOException: java.io.FileNotFoundException: /a", "file not found: /a"),
        arguments("java.lang.OutOfMemoryError: Java heap space", "out of memory: Java heap space"),
        arguments(
            "java.net.ConnectException: Call From a/10.0.0.1 to b:8020 failed on connection exception: java.net.ConnectException: Connection refused; For more details see:  http://wiki.apache.org/hadoop/ConnectionRefused",
            "b:8020: Connection refused"),
        arguments(
            "org.apache.hadoop.ipc.RemoteException(java.io.IOException): no replica\n\tat a.B.read(B.java:7)\n\t... 3 more\nStart it",
            "no replica Start it"));
  }

  @ParameterizedTest
  @MethodSource("listMessages")
  void keepsOnlyCause(String message, String expectedSummary) {
    assertThat(ErrorSummaries.summarizeMessage(message)).isEqualTo(expectedSummary);
  }
}
