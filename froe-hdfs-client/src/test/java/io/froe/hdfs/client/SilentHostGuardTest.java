package io.froe.hdfs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SilentHostGuardTest {
  @Test
  void endsAnOverdueCallAlthoughOtherCallsAreAnswered() throws Exception {
    Thread slowCaller = Thread.currentThread();
    Callable<Boolean> daemon =
        () -> {
          Thread.sleep(Thread.currentThread().equals(slowCaller) ? 10_000 : 10);
          return true;
        };
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    try (ServerSocket port = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + port.getLocalPort();
      Callable<?> proxy =
          Reflection.newProxy(
              Callable.class,
              new ProbingCallHandler(
                  daemon, address, Duration.ofMillis(200), Duration.ofMillis(200)));
      executor.scheduleWithFixedDelay(
          () -> {
            var unused = catchThrowable(proxy::call);
          },
          0,
          10,
          TimeUnit.MILLISECONDS);

      assertThatThrownBy(proxy::call).isInstanceOf(IOException.class);
      assertThat(Thread.interrupted()).isFalse();
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  void raisesTheTimeoutUntilTheResponseOfASlowDaemonIsUsed() throws Exception {
    Callable<Boolean> daemon =
        () -> {
          Thread.sleep(1500);
          return true;
        };
    try (ServerSocket port = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + port.getLocalPort();
      Callable<?> proxy =
          Reflection.newProxy(
              Callable.class,
              new ProbingCallHandler(
                  daemon, address, Duration.ofMillis(200), Duration.ofMinutes(1)));

      // The timeouts are 0.6, 1.4 and 3 s.
      assertThat(IntStream.range(0, 4)).anyMatch(attempt -> catchThrowable(proxy::call) == null);
    }
  }

  @Test
  void endsCallToSilentHostAndRefusesTheNextUntilTheHostAnswers() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    Callable<Integer> daemon =
        () -> {
          if (callCount.incrementAndGet() == 1) {
            Thread.sleep(60_000);
          }
          return callCount.get();
        };
    Callable<?> proxy;
    // Nothing accepts, so the first probes fill the backlog of 1.
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      proxy =
          Reflection.newProxy(
              Callable.class, new ProbingCallHandler(daemon, "127.0.0.1:" + port.getLocalPort()));

      assertThatThrownBy(proxy::call).isInstanceOf(SocketTimeoutException.class);
      assertThat(Thread.interrupted()).isFalse();
      assertThatThrownBy(proxy::call).isInstanceOf(ConnectException.class);
      assertThat(callCount).hasValue(1);
    }

    Polling.waitUntil(
        "a call is sent", Duration.ofSeconds(30), () -> catchThrowable(proxy::call) == null);
  }
}
