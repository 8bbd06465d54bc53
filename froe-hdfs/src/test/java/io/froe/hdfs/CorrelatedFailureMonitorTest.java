package io.froe.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.hdfs.CorrelatedFailureMonitor.Observation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorrelatedFailureMonitorTest {
  /** Each letter is a node and names its rack. An upper-case node is silent. */
  @ParameterizedTest
  @CsvSource({
    "aabbcc, false",
    "Aabbcc, false",
    "AAbbcc, false",
    "AaBbcc, true",
    "AABbcc, true",
    "AABBcc, false",
    "ABca, false",
    "AABBCaabc, false",
    "Aaaaa, false",
    "AAaaa, true",
    "AAabbb, true"
  })
  void removesNodesThatMayShareABlockIfEnoughOthersRemain(String nodes, boolean expected) {
    List<Observation> observations =
        nodes
            .chars()
            .mapToObj(
                letter ->
                    new Observation(
                        Character.toString(Character.toLowerCase(letter)),
                        /* heartbeatMillis= */ 0,
                        Character.isUpperCase(letter) ? 10 : 0))
            .toList();

    assertThat(CorrelatedFailureMonitor.shouldRemoveSilentNodes(observations)).isEqualTo(expected);
  }
}
