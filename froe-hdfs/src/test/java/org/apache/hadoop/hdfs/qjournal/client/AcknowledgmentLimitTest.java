package org.apache.hadoop.hdfs.qjournal.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.apache.hadoop.thirdparty.com.google.common.util.concurrent.SettableFuture;
import org.junit.jupiter.api.Test;

final class AcknowledgmentLimitTest {
  private long nowNanos;

  @Test
  void countsOnlyAnAcknowledgmentWithinTheLimit() {
    assertThat(acknowledgeAfter(AcknowledgmentLimit.MAX.minusMillis(1)))
        .succeedsWithin(Duration.ZERO);
    assertThat(acknowledgeAfter(AcknowledgmentLimit.MAX))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(IOException.class);
  }

  private Future<Void> acknowledgeAfter(Duration delay) {
    SettableFuture<Void> acknowledgment = SettableFuture.create();
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    Future<Void> result =
        AcknowledgmentLimit.rejectIfLate(acknowledgment, Stopwatch.createStarted(ticker));
    nowNanos += delay.toNanos();
    acknowledgment.set(null);
    return result;
  }
}
