package io.froe.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LabelEndpointsTest {
  @Test
  void parsesTheExtremeTimesOfPrometheus() {
    assertThat(LabelEndpoints.parseMicros("292277025-08-18T07:12:54.999999999Z"))
        .isEqualTo(Long.MAX_VALUE);
    assertThat(LabelEndpoints.parseMicros("-292273086-05-16T16:47:06Z")).isEqualTo(Long.MIN_VALUE);
    assertThat(LabelEndpoints.parseMicros("1970-01-01T00:00:01Z")).isEqualTo(1_000_000);
  }
}
