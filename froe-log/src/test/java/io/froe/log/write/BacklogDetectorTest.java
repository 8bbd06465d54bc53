package io.froe.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BacklogDetectorTest {
  private final BacklogDetector detector = new BacklogDetector(Duration.ofMillis(300));

  @Test
  void doublesTheIntervalOfSwitchesUntilTheBacklogEnds() {
    assertThat(listSwitches(279, 2048, /* hasBacklog= */ true)).containsExactly(10, 30, 70);
    assertThat(listSwitches(279, 2048, /* hasBacklog= */ false)).isEmpty();
    assertThat(listSwitches(279, 2048, /* hasBacklog= */ true)).containsExactly(10, 30, 70);
  }

  @ParameterizedTest
  @CsvSource({"70, 2048", "200, 4194304"})
  void keepsAFileWhoseSyncsAreFastForTheirSize(int syncMillis, int recordBytes) {
    assertThat(listSwitches(syncMillis, recordBytes, /* hasBacklog= */ true)).isEmpty();
  }

  /** Records 100 equal syncs, and returns the numbers of those that a switch follows. */
  private List<Integer> listSwitches(int syncMillis, int recordBytes, boolean hasBacklog) {
    List<Integer> syncNumbers = new ArrayList<>();
    for (int syncNumber = 1; syncNumber <= 100; syncNumber++) {
      detector.recordSync(Duration.ofMillis(syncMillis).toNanos(), recordBytes, hasBacklog);
      if (detector.isSwitchDue()) {
        detector.recordSwitch();
        syncNumbers.add(syncNumber);
      }
    }
    return syncNumbers;
  }
}
