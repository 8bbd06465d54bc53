package io.froe.storage.filestore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.froe.runtime.process.Polling;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class SilentHostGuardTest {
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
