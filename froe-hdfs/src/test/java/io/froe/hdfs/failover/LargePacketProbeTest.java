package io.froe.hdfs.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargePacketProbeTest {
  /** A sample has a letter for each JournalNode: it answers All calls, Small ones or None. */
  @ParameterizedTest
  @CsvSource({
    "'', false, false",
    "AAA, true, false",
    "ASA ASA ASA, true, false",
    "ASS ASS, false, false",
    "ASS ASS ASS, false, true",
    "ASN ASN ASN, false, true",
    "ANN ANN ANN, false, false",
    "ASS ASS ASS AAS, true, false",
    "ASS ASS AAA ASS, false, false",
    "ASS ASS ANN ASS, false, false"
  })
  void reportsLossOnlyIfSmallPacketsAloneKeepReachingAMajority(
      String samples, boolean reachesQuorum, boolean losesLargePackets) {
    LargePacketProbe probe = new LargePacketProbe(3);
    String results = samples.replace(" ", "");

    for (int index = 0; index < results.length(); index++) {
      probe.recordSample(index % 3, results.charAt(index) == 'A', results.charAt(index) != 'N');
    }

    assertThat(probe.reachesQuorum()).isEqualTo(reachesQuorum);
    assertThat(probe.losesLargePackets()).isEqualTo(losesLargePackets);
  }
}
