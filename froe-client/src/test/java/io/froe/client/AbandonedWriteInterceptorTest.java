package io.froe.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.common.primitives.Bytes;
import io.froe.rpc.client.GrpcClientTransport;
import io.froe.runtime.Settings;
import io.froe.transport.Refusals;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2CodecUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Flags;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AbandonedWriteInterceptorTest {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final Mutation DELETION =
      Mutation.newBuilder().setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance()).build();

  private record FrameHeader(byte type, int streamId) {}

  /** The part of the library's {@code ApiTracer} that reports an operation's end. */
  public interface Tracer {
    void operationSucceeded();

    void operationCancelled();

    void operationFailed(Throwable failure);
  }

  private static final class CompositeTracer {
    private final List<Tracer> children = List.of();
  }

  private final CompletableFuture<Void> leaseExpiry = new CompletableFuture<>();
  private final ClientInterceptor interceptor = new AbandonedWriteInterceptor(delay -> leaseExpiry);

  @ParameterizedTest
  @EnumSource(names = {"DEADLINE_EXCEEDED", "UNAVAILABLE"})
  void reportsUnansweredWriteOnlyAfterItsLeaseHasExpired(Status.Code code) {
    RecordedCall<?, ?> write = startCall(BigtableGrpc.getMutateRowMethod());

    write.listener.join().onClose(code.toStatus(), new Metadata());
    assertThat(write.reportedCode).isNotDone();
    leaseExpiry.complete(null);

    assertThat(write.reportedCode).isCompletedWithValue(code);
  }

  @Test
  void reportsRefusalOfAServerAtOnce() {
    RecordedCall<?, ?> write = startCall(BigtableGrpc.getMutateRowMethod());

    write
        .listener
        .join()
        .onClose(Status.UNAVAILABLE, Refusals.createTrailers(BigtableGrpc.getMutateRowMethod()));

    assertThat(write.reportedCode).isCompletedWithValue(Status.Code.UNAVAILABLE);
  }

  @Test
  void delaysReadUntilTheLeaseOfACancelledWriteHasExpired() {
    RecordedCall<?, ?> write = startCall(BigtableGrpc.getMutateRowMethod());
    write.interceptedCall.join().cancel("test", null);
    RecordedCall<?, ?> read = startCall(BigtableGrpc.getReadRowsMethod());

    write.listener.join().onClose(Status.CANCELLED, new Metadata());
    assertThat(read.requestEnd).isNotDone();
    leaseExpiry.complete(null);

    assertThat(read.requestEnd).isDone();
  }

  static Stream<Arguments> listWritePairs() {
    Mutation put = createPut(1000);
    return Stream.of(
        Arguments.of(DELETION, createWrite("a", put), true),
        Arguments.of(put, createWrite("a", DELETION), true),
        Arguments.of(put, createWrite("a", put), true),
        Arguments.of(createPut(-1), createWrite("a", put), true),
        Arguments.of(createPut(1250), createWrite("a", createPut(1750)), true),
        Arguments.of(DELETION, createBatch(put, "c", "a"), true),
        Arguments.of(
            put, CheckAndMutateRowRequest.newBuilder().setRowKey(copyFromUtf8("a")).build(), true),
        Arguments.of(put, createIncrement("", ""), true),
        Arguments.of(DELETION, createIncrement("f", "q"), true),
        Arguments.of(createFamilyDeletion("f"), createIncrement("f", "q"), true),
        Arguments.of(createColumnDeletion("q"), createIncrement("", "q"), true),
        Arguments.of(createColumnDeletion(""), createWrite("a", put), true),
        Arguments.of(put, createWrite("a", createColumnDeletion("")), true),
        Arguments.of(put, createWrite("a", createFamilyDeletion("")), true),
        Arguments.of(createColumnDeletion("q"), createWrite("a", createAddition("q")), true),
        Arguments.of(createAddition("q"), createWrite("a", createColumnDeletion("q")), true),
        Arguments.of(createAddition("q"), createWrite("a", createAddition("q")), false),
        Arguments.of(createColumnDeletion("q"), createIncrement("", "other"), false),
        Arguments.of(createColumnDeletion("q"), createBatch(createPut(-1), "a"), false),
        Arguments.of(createFamilyDeletion("f"), createWrite("a", put), false),
        Arguments.of(
            put, DropRowRangeRequest.newBuilder().setRowKeyPrefix(copyFromUtf8("a")).build(), true),
        Arguments.of(put, createBatch(createPut(2000), "a"), false),
        Arguments.of(DELETION, createWrite("c", put), false),
        Arguments.of(
            DELETION, createWrite("a", put).toBuilder().setTableName("other").build(), false));
  }

  @ParameterizedTest
  @MethodSource("listWritePairs")
  void holdsAWriteUntilTheStatusOfAConflictingEntry(
      Mutation earlierMutation, Object laterRequest, boolean isConflict) {
    RecordedCall<?, MutateRowsResponse> batch =
        startCall(BigtableGrpc.getMutateRowsMethod(), createBatch(earlierMutation, "a", "b", "a"));
    assertThat(batch.requestEnd).isDone();

    RecordedCall<?, ?> write = startWrite(laterRequest);
    batch.listener.join().onMessage(createResponse(0));

    assertThat(write.requestEnd.isDone()).isEqualTo(!isConflict);
    assertThat(write.sentRequest.isDone()).isEqualTo(!isConflict);
    batch.listener.join().onMessage(createResponse(2));
    assertThat(write.requestEnd).isDone();
    assertThat(write.sentRequest.getNow(null)).isSameAs(laterRequest);
  }

  @Test
  void holdsAWriteUntilEveryConflictingBatchHasClosed() {
    RecordedCall<?, ?> first = startWrite(createBatch(DELETION, "a"));
    RecordedCall<?, ?> second = startWrite(createBatch(DELETION, "a"));
    RecordedCall<?, ?> write = startWrite(createWrite("a", createPut(1000)));

    second.listener.join().onClose(Status.DEADLINE_EXCEEDED, new Metadata());
    assertThat(write.requestEnd).isNotDone();
    first.listener.join().onClose(Status.UNAVAILABLE, new Metadata());

    assertThat(write.requestEnd).isDone();
    assertThat(second.reportedCode).isCompletedWithValue(Status.Code.DEADLINE_EXCEEDED);
  }

  @Test
  void sendsConflictingBatchesOfKnownTracersTogether() {
    startAttempt(new CompositeTracer(), createBatch(DELETION, "a"));

    assertThat(startAttempt(new CompositeTracer(), createBatch(DELETION, "a")).requestEnd).isDone();
    assertThat(startWrite(createWrite("a", DELETION)).requestEnd).isDone();
  }

  @Test
  void cancelsTheOpenAndEachLaterAttemptOfACancelledOperation() {
    CompositeTracer tracer = new CompositeTracer();
    RecordedCall<?, ?> attempt = startAttempt(tracer, createBatch(DELETION, "a"));

    tracer.children.forEach(Tracer::operationCancelled);
    assertThat(attempt.cancellation).isDone();
    attempt.listener.join().onClose(Status.CANCELLED, new Metadata());
    RecordedCall<?, ?> retry = startAttempt(tracer, createBatch(DELETION, "a"));

    assertThat(retry.cancellation).isDone();
    assertThat(retry.sentRequest).isNotDone();
  }

  @Test
  void holdsAWriteWhileAConflictingEntryCanBeRetried() {
    CompositeTracer tracer = new CompositeTracer();
    RecordedCall<?, MutateRowsResponse> first =
        startAttempt(tracer, createBatch(DELETION, "a", "b", "c"));
    first.listener.join().onMessage(createResponse(0));
    first.listener.join().onClose(Status.UNAVAILABLE, new Metadata());
    assertThat(startWrite(createWrite("a", DELETION)).requestEnd).isDone();
    RecordedCall<?, ?> writeOfB = startWrite(createWrite("b", DELETION));
    RecordedCall<?, ?> batchOfC = startAttempt(new CompositeTracer(), createBatch(DELETION, "c"));
    assertThat(writeOfB.requestEnd).isNotDone();

    RecordedCall<?, ?> retry = startAttempt(tracer, createBatch(DELETION, "c"));
    assertThat(retry.requestEnd).isDone();
    assertThat(writeOfB.requestEnd).isDone();
    retry.listener.join().onClose(Status.UNAVAILABLE, new Metadata());
    assertThat(batchOfC.requestEnd).isNotDone();
    tracer.children.forEach(child -> child.operationFailed(new IOException()));

    assertThat(batchOfC.requestEnd).isDone();
  }

  @Test
  void sendsRetriesOfConflictingBatchesInTheOrderOfTheirFailures() {
    CompositeTracer firstTracer = new CompositeTracer();
    CompositeTracer secondTracer = new CompositeTracer();
    MutateRowsRequest batch = createBatch(DELETION, "a");
    for (RecordedCall<?, ?> attempt :
        List.of(startAttempt(firstTracer, batch), startAttempt(secondTracer, batch))) {
      attempt.listener.join().onClose(Status.UNAVAILABLE, new Metadata());
    }

    RecordedCall<?, ?> secondRetry = startAttempt(secondTracer, batch);
    assertThat(startAttempt(firstTracer, batch).requestEnd).isDone();
    assertThat(secondRetry.requestEnd).isNotDone();
    firstTracer.children.forEach(Tracer::operationSucceeded);

    assertThat(secondRetry.requestEnd).isDone();
  }

  /**
   * The headers and the ping arrive together, so a plain channel acknowledges the ping before it
   * resets the call. A later write on another channel must not precede such a ping.
   */
  @Test
  void sendsLaterWriteOnlyWhenNoAcknowledgmentCanPrecedeTheReset() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        GrpcClientTransport transport = new GrpcClientTransport(Settings.DEFAULTS)) {
      listener.setSoTimeout(TIMEOUT_MILLIS);
      CompletableFuture<Boolean> wasLaterWriteDelayed = new CompletableFuture<>();
      startCallThatCancelsOnHeaders(
          interceptor.interceptCall(
              BigtableGrpc.getMutateRowMethod(),
              CallOptions.DEFAULT,
              transport.getChannel("127.0.0.1:" + listener.getLocalPort())),
          () -> {
            CompletableFuture<Void> requestEnd =
                startCall(BigtableGrpc.getMutateRowMethod()).requestEnd;
            boolean isDelayed = !requestEnd.isDone();
            var unused = requestEnd.thenRun(() -> wasLaterWriteDelayed.complete(isDelayed));
          });
      try (Socket socket = listener.accept()) {
        FakeServer server = new FakeServer(socket);
        assertThat(wasLaterWriteDelayed)
            .succeedsWithin(Duration.ofMillis(TIMEOUT_MILLIS))
            .isEqualTo(true);
        server.sendPing();

        assertThat(List.of(server.readResetOrPing(), server.readResetOrPing()))
            .contains(new FrameHeader(Http2FrameTypes.RST_STREAM, server.streamId));
        assertThat(server.readResetOrPing().type()).isEqualTo(Http2FrameTypes.PING);
      }
    }
  }

  /** Google's Java clients use such a channel. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/google-java-cancel-follows-ping.md",
      withExceptions = AssertionError.class)
  void sendsTheResetFirstOnAPlainChannel() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        GrpcClientTransport transport = new GrpcClientTransport(Settings.DEFAULTS)) {
      listener.setSoTimeout(TIMEOUT_MILLIS);
      startCallThatCancelsOnHeaders(
          transport
              .getChannel("127.0.0.1:" + listener.getLocalPort())
              .newCall(BigtableGrpc.getMutateRowMethod(), CallOptions.DEFAULT),
          () -> {});
      try (Socket socket = listener.accept()) {
        assertThat(new FakeServer(socket).readResetOrPing().type())
            .isEqualTo(Http2FrameTypes.RST_STREAM);
      }
    }
  }

  private static Mutation createPut(long timestampMicros) {
    return Mutation.newBuilder()
        .setSetCell(Mutation.SetCell.newBuilder().setTimestampMicros(timestampMicros))
        .build();
  }

  private static Mutation createColumnDeletion(String qualifier) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation.getDeleteFromColumnBuilder().setColumnQualifier(copyFromUtf8(qualifier));
    return mutation.build();
  }

  private static Mutation createFamilyDeletion(String family) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation.getDeleteFromFamilyBuilder().setFamilyName(family);
    return mutation.build();
  }

  private static Mutation createAddition(String qualifier) {
    Mutation.Builder mutation = Mutation.newBuilder();
    mutation.getAddToCellBuilder().getColumnQualifierBuilder().setRawValue(copyFromUtf8(qualifier));
    return mutation.build();
  }

  private static ReadModifyWriteRowRequest createIncrement(String family, String qualifier) {
    ReadModifyWriteRowRequest.Builder request =
        ReadModifyWriteRowRequest.newBuilder().setRowKey(copyFromUtf8("a"));
    request
        .addRulesBuilder()
        .setFamilyName(family)
        .setColumnQualifier(copyFromUtf8(qualifier))
        .setIncrementAmount(1);
    return request.build();
  }

  private static MutateRowRequest createWrite(String key, Mutation mutation) {
    return MutateRowRequest.newBuilder()
        .setRowKey(copyFromUtf8(key))
        .addMutations(mutation)
        .build();
  }

  private static MutateRowsRequest createBatch(Mutation mutation, String... keys) {
    MutateRowsRequest.Builder request = MutateRowsRequest.newBuilder();
    for (String key : keys) {
      request.addEntriesBuilder().setRowKey(copyFromUtf8(key)).addMutations(mutation);
    }
    return request.build();
  }

  private static MutateRowsResponse createResponse(int index) {
    return MutateRowsResponse.newBuilder()
        .addEntries(MutateRowsResponse.Entry.newBuilder().setIndex(index))
        .build();
  }

  private RecordedCall<?, ?> startWrite(Object request) {
    if (request instanceof MutateRowsRequest batch) {
      return startCall(BigtableGrpc.getMutateRowsMethod(), batch);
    }
    if (request instanceof CheckAndMutateRowRequest write) {
      return startCall(BigtableGrpc.getCheckAndMutateRowMethod(), write);
    }
    if (request instanceof ReadModifyWriteRowRequest write) {
      return startCall(BigtableGrpc.getReadModifyWriteRowMethod(), write);
    }
    if (request instanceof DropRowRangeRequest drop) {
      return startCall(BigtableTableAdminGrpc.getDropRowRangeMethod(), drop);
    }
    return startCall(BigtableGrpc.getMutateRowMethod(), (MutateRowRequest) request);
  }

  private <Q, R> RecordedCall<Q, R> startCall(MethodDescriptor<Q, R> method) {
    return startCall(method, method.parseRequest(InputStream.nullInputStream()));
  }

  private RecordedCall<MutateRowsRequest, MutateRowsResponse> startAttempt(
      CompositeTracer tracer, MutateRowsRequest batch) {
    return startCall(
        BigtableGrpc.getMutateRowsMethod(),
        batch,
        CallOptions.DEFAULT.withOption(
            AbandonedWriteInterceptor.OPERATION_KEY,
            Objects.requireNonNull(BatchOperation.attachToTracer(tracer))));
  }

  private <Q, R> RecordedCall<Q, R> startCall(MethodDescriptor<Q, R> method, Q request) {
    return startCall(method, request, CallOptions.DEFAULT);
  }

  private <Q, R> RecordedCall<Q, R> startCall(
      MethodDescriptor<Q, R> method, Q request, CallOptions callOptions) {
    RecordedCall<Q, R> call = new RecordedCall<>();
    Channel channel =
        new Channel() {
          @Override
          @SuppressWarnings("unchecked") // The only call is that of method.
          public <A, B> ClientCall<A, B> newCall(
              MethodDescriptor<A, B> unused, CallOptions options) {
            return (ClientCall<A, B>) call;
          }

          @Override
          public String authority() {
            return "test";
          }
        };
    call.interceptedCall.complete(interceptor.interceptCall(method, callOptions, channel));
    call.interceptedCall
        .join()
        .start(
            new ClientCall.Listener<>() {
              @Override
              public void onClose(Status status, Metadata trailers) {
                call.reportedCode.complete(status.getCode());
              }
            },
            new Metadata());
    call.interceptedCall.join().sendMessage(request);
    call.interceptedCall.join().halfClose();
    return call;
  }

  private static <R> void startCallThatCancelsOnHeaders(
      ClientCall<MutateRowRequest, R> call, Runnable nextAction) {
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            call.cancel("the response headers have arrived", null);
            nextAction.run();
          }
        },
        new Metadata());
    call.sendMessage(MutateRowRequest.getDefaultInstance());
    call.halfClose();
  }

  /** Returns the HPACK encoding of {@code :status: 200} and gRPC's {@code content-type}. */
  private static byte[] encodeHeaders() {
    byte[] contentType = "application/grpc".getBytes(US_ASCII);
    return ByteBuffer.allocate(3 + contentType.length)
        .put(new byte[] {(byte) 0x88, 0x5f, (byte) contentType.length})
        .put(contentType)
        .array();
  }

  private static void writeFrame(
      DataOutputStream output, byte type, int flags, int streamId, byte[] payload)
      throws IOException {
    output.writeInt((payload.length << 8) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }

  private static FrameHeader readUntilType(DataInputStream input, byte... types)
      throws IOException {
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1);
      FrameHeader header = new FrameHeader((byte) lengthAndType, input.readInt());
      input.skipNBytes(lengthAndType >>> 8);
      if (Bytes.contains(types, header.type())) {
        return header;
      }
    }
  }

  private static final class RecordedCall<Q, R> extends ClientCall<Q, R> {
    final CompletableFuture<ClientCall<Q, R>> interceptedCall = new CompletableFuture<>();
    final CompletableFuture<Listener<R>> listener = new CompletableFuture<>();
    final CompletableFuture<Object> sentRequest = new CompletableFuture<>();
    final CompletableFuture<Void> requestEnd = new CompletableFuture<>();
    final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    final CompletableFuture<Status.Code> reportedCode = new CompletableFuture<>();

    @Override
    public void start(Listener<R> responseListener, Metadata headers) {
      listener.complete(responseListener);
    }

    @Override
    public void halfClose() {
      requestEnd.complete(null);
    }

    @Override
    public void request(int messageCount) {}

    @Override
    public void cancel(String message, Throwable cause) {
      cancellation.complete(null);
    }

    @Override
    public void sendMessage(Q message) {
      sentRequest.complete(message);
    }
  }

  /** Answers the first call with its headers and a ping, in one packet. */
  private static final class FakeServer {
    private final DataInputStream input;
    private final DataOutputStream output;
    private final int streamId;

    FakeServer(Socket socket) throws IOException {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      input = new DataInputStream(socket.getInputStream());
      output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      input.skipNBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
      writeFrame(output, Http2FrameTypes.SETTINGS, 0, 0, new byte[0]);
      output.flush();
      streamId = readUntilType(input, Http2FrameTypes.DATA).streamId();

      writeFrame(
          output, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, encodeHeaders());
      sendPing();
    }

    void sendPing() throws IOException {
      writeFrame(output, Http2FrameTypes.PING, 0, 0, new byte[Long.BYTES]);
      output.flush();
    }

    FrameHeader readResetOrPing() throws IOException {
      return readUntilType(input, Http2FrameTypes.RST_STREAM, Http2FrameTypes.PING);
    }
  }
}
