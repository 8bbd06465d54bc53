package io.froe.rpc.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.froe.rpc.server.security.NodeCredentials;
import io.froe.runtime.Settings;
import io.froe.runtime.process.PortRange;
import io.froe.transport.CallerLease;
import io.froe.transport.security.AccessRole;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
final class HttpPortTest {
  private static final String LAST_REQUEST =
      "POST /echo HTTP/1.1\r\nConnection: close\r\nContent-Length: 4\r\n\r\nlast";
  private static final String HELD_REQUEST = "POST /hold HTTP/1.1\r\nConnection: close\r\n\r\n";

  private final Closer closer = Closer.create();
  private final CompletableFuture<Exchange> heldExchange = new CompletableFuture<>();
  private final CompletableFuture<Response> heldResponse = new CompletableFuture<>();
  private InetSocketAddress address;
  private HttpPort port;

  @BeforeEach
  void startPort() throws IOException {
    startPort(HttpTimeouts.DEFAULTS);
  }

  private void startPort(HttpTimeouts timeouts) throws IOException {
    PortRange ports = PortRange.reservePorts(1);
    closer.register(ports);
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getFirstPort());
    port = closer.register(new HttpPort(new NodeCredentials(Settings.DEFAULTS), address, timeouts));
    port.addRoute(
        "/echo",
        new Route(
            List.of("POST"),
            AccessRole.WRITE,
            exchange -> {
              StringBuilder text = new StringBuilder();
              return exchange
                  .readBody(part -> text.append(US_ASCII.decode(part)))
                  .thenApply(unused -> Response.createText(200, text.toString()));
            }));
    port.addRoute(
        "/hold",
        new Route(
            List.of("POST"),
            AccessRole.WRITE,
            exchange -> {
              heldExchange.complete(exchange);
              return heldResponse;
            }));
    port.startListening();
  }

  @AfterEach
  void closePort() throws IOException {
    closer.close();
  }

  @Test
  void joinsChunksAfterAnInterimResponse() throws IOException {
    Socket socket =
        sendText(
            "POST /echo HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
    assertThat(readHead(socket)).startsWith("HTTP/1.1 100 ");
    writeText(socket, "2\r\nab\r\n1\r\nc\r\n0\r\n\r\n");
    assertThat(readAll(socket)).startsWith("HTTP/1.1 200 ").endsWith("abc\n");
  }

  @ParameterizedTest
  @CsvSource({
    "POST /other HTTP/1.0, Accept: */*, 404",
    "GET /echo HTTP/1.0, Accept: */*, 405",
    "POST /echo?a=%zz HTTP/1.0, Accept: */*, 400",
    "POST /echo HTTP/1.0, Content-Length: x, 400",
    "POST /echo HTTP/1.0, Origin: null, 403",
    "POST /echo HTTP/1.0, Host: page.invalid:80, 403",
    "POST /echo HTTP/1.0, Host: [::1]:80, 200"
  })
  void checksTheRequestHead(String line, String header, int status) throws IOException {
    assertThat(readAll(sendText(line + "\r\n" + header + "\r\n\r\n")))
        .startsWith("HTTP/1.1 " + status);
  }

  @Test
  void discardsARefusedBodyAndKeepsTheConnection() throws IOException {
    Socket socket =
        sendText("POST /other HTTP/1.1\r\nContent-Length: 9000000\r\n\r\n" + "x".repeat(9_000_000));
    assertThat(readHead(socket)).startsWith("HTTP/1.1 404 ");
    writeText(socket, LAST_REQUEST);
    assertThat(readAll(socket)).endsWith("last\n");
  }

  @Test
  @Tag("full")
  void endsStalledRequestsWithARetryableStatus() throws IOException {
    startPort(
        new HttpTimeouts(Duration.ofSeconds(2), Duration.ofMinutes(5), Duration.ofMinutes(5)));
    Socket stalledHead = sendText("POST /ec");
    Socket stalledBody = sendText("POST /echo HTTP/1.1\r\nContent-Length: 4\r\n\r\nab");
    assertThat(readAll(stalledHead)).isEmpty();
    assertThat(readAll(stalledBody)).startsWith("HTTP/1.1 503 ").contains("the body is incomplete");
  }

  @Test
  void answersOpenRequestsDuringADrain() throws Exception {
    Socket idle = sendText("POST /echo HTTP/1.1\r\n\r\n");
    readHead(idle);
    Socket busy = sendText("POST /hold HTTP/1.1\r\n\r\n");
    heldExchange.join();
    port.startDrain();
    assertThat(readAll(idle)).isBlank();
    assertThatThrownBy(() -> sendText("")).isInstanceOf(ConnectException.class);
    heldResponse.complete(Response.NO_CONTENT);
    assertThat(readAll(busy)).startsWith("HTTP/1.1 204 ").contains("connection: close");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 10, 40})
  void pingsFormTheStartOfAValidResponse(int pingCount) throws IOException {
    Socket socket = sendText(HELD_REQUEST);
    CallerLease lease = heldExchange.join().getCaller().lease();
    lease.addCall();
    for (int index = 0; index < pingCount; index++) {
      lease.awaitConfirmation(System.nanoTime()).join();
    }
    assertThat(socket.getInputStream().available()).isGreaterThanOrEqualTo(pingCount);
    heldResponse.complete(Response.NO_CONTENT);
    assertThat(readAll(socket))
        .matches("(?s)(HTTP/1.1 100 Continue\r\nFroe-Ping: \\.+\r\n\r\n)?HTTP/1.1 204 .*");
  }

  @Test
  void pingsAFetchClientWithoutStatus100() throws IOException {
    Socket socket =
        sendText("POST /hold HTTP/1.1\r\nSec-Fetch-Mode: cors\r\nConnection: close\r\n\r\n");
    CallerLease lease = heldExchange.join().getCaller().lease();
    lease.addCall();
    for (int index = 0; index < 10; index++) {
      lease.awaitConfirmation(System.nanoTime()).join();
    }
    heldResponse.complete(Response.NO_CONTENT);
    assertThat(readAll(socket))
        .matches("(?s)HTTP/1.1 102 Processing\r\nFroe-Ping: \\.+\r\n\r\nHTTP/1.1 204 .*");
  }

  @Test
  void confirmsATimeAfterThePreviousResponseOnlyByAPing() throws IOException {
    Socket socket = sendText("POST /echo HTTP/1.1\r\nHost: localhost\r\n\r\n");
    assertThat(readHead(socket)).startsWith("HTTP/1.1 200");
    writeText(socket, HELD_REQUEST);
    Exchange exchange = heldExchange.join();
    long conflictNanos = System.nanoTime();
    exchange.confirmSender().join();

    exchange.getCaller().lease().awaitConfirmation(conflictNanos).join();

    assertThat(socket.getInputStream().available()).isPositive();
  }

  /** A full receive window holds the ping in the server's kernel, as a missing route does. */
  @Test
  void confirmsNoPingThatTheKernelHasNotSent() throws Exception {
    Socket socket = closer.register(new Socket());
    socket.setReceiveBufferSize(1);
    socket.setSoTimeout(30_000);
    socket.connect(address);
    int bodyLength = 8000;
    writeText(socket, "POST /echo HTTP/1.1\r\nContent-Length: " + bodyLength + "\r\n\r\n");
    writeText(socket, "x".repeat(bodyLength));
    assertThat(readHead(socket)).startsWith("HTTP/1.1 200");
    writeText(socket, HELD_REQUEST);
    CallerLease lease = heldExchange.get().getCaller().lease();
    lease.addCall();

    CompletableFuture<Void> confirmation = lease.awaitConfirmation(System.nanoTime());

    assertThatThrownBy(() -> confirmation.get(500, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    socket.getInputStream().skipNBytes(bodyLength);
    confirmation.get();
  }

  @Test
  void neverConfirmsASenderThatHasClosed() throws IOException {
    Socket socket = sendText(HELD_REQUEST);
    socket.close();
    Exchange exchange = heldExchange.join();
    assertThatThrownBy(exchange.confirmSender()::join).hasCauseInstanceOf(HttpFailure.class);
    assertThat(exchange.getCaller().hasEnded().getAsBoolean()).isTrue();
  }

  /** The proxy forwards the request, and has not yet received the sender's close. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/abandoned-collector-request.md",
      withExceptions = AssertionError.class)
  void neverConfirmsASenderThatHasClosedBehindAProxy() throws IOException {
    ServerSocket proxy = closer.register(new ServerSocket(0, 1, address.getAddress()));
    try (Socket sender = new Socket(address.getAddress(), proxy.getLocalPort())) {
      writeText(sender, HELD_REQUEST);
    }
    sendText(readHead(closer.register(proxy.accept())));
    long closeNanos = System.nanoTime();
    CallerLease lease = heldExchange.join().getCaller().lease();
    lease.addCall();

    CompletableFuture<Void> confirmation = lease.awaitConfirmation(closeNanos);

    assertThatThrownBy(() -> confirmation.get(30, SECONDS)).isInstanceOf(TimeoutException.class);
  }

  @Test
  void keepsTheMemoryOfAClosedRequestUntilItsHandlerHasFinished() throws IOException {
    sendText(HELD_REQUEST).close();
    CompletableFuture<Void> completion = new CompletableFuture<>();
    heldExchange.join().addCompletionListener(() -> completion.complete(null));
    assertThatThrownBy(heldExchange.join().confirmSender()::join)
        .hasCauseInstanceOf(HttpFailure.class);
    assertThat(completion).isNotDone();
    heldResponse.complete(Response.NO_CONTENT);
    completion.join();
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = closer.register(new Socket(address.getAddress(), address.getPort()));
    socket.setSoTimeout(30_000);
    writeText(socket, text);
    return socket;
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  private static String readHead(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) new DataInputStream(socket.getInputStream()).readByte());
    }
    return head.toString();
  }

  private static String readAll(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
