package io.froe.server.recovery;

import com.google.protobuf.ByteString;
import io.froe.protocol.FetchBlocksRequest;
import io.froe.protocol.FetchBlocksResponse;
import io.froe.protocol.PieceServiceGrpc;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the blocks of some epochs from an output, on another server or on this one. Thread-safe.
 */
final class PieceFetcher {
  /** May block. */
  interface BlockConsumer {
    void acceptBlock(ByteString block) throws IOException;
  }

  private final Environment environment;
  private final Transport transport;
  private final SplitWorker localWorker;
  private final Duration fetchTimeout;

  PieceFetcher(
      Environment environment, Settings settings, Transport transport, SplitWorker localWorker) {
    this.environment = environment;
    this.transport = transport;
    this.localWorker = localWorker;
    fetchTimeout = settings.get(SplitSettings.FETCH_TIMEOUT);
  }

  /** Runs {@code task} on this server and the calling thread, and passes on its blocks. */
  void splitLocally(SplitTask task, BlockConsumer consumer) throws IOException {
    fetchPieces(localWorker.runTask(task), task, consumer);
  }

  /** Returns normally only after it has passed on every block that {@code task} asks for. */
  void fetchPieces(TaskOutput output, SplitTask task, BlockConsumer consumer) throws IOException {
    FetchBlocksRequest.Builder request =
        FetchBlocksRequest.newBuilder().setOutputId(output.getId()).setTask(task);
    CompletableFuture<FetchBlocksResponse> nextResponse = startFetch(output, request.build());
    FetchBlocksResponse response;
    do {
      try {
        response = environment.await(nextResponse);
      } catch (StatusRuntimeException e) {
        throw new IOException(e.getMessage(), e);
      }
      if (!response.getIsLast()) {
        request.setBlockIndex(response.getNextBlockIndex());
        nextResponse = startFetch(output, request.build());
      }
      for (ByteString block : response.getBlocksList()) {
        consumer.acceptBlock(block);
      }
      environment.reachProbe("replay.blocks-added");
    } while (!response.getIsLast());
  }

  private CompletableFuture<FetchBlocksResponse> startFetch(
      TaskOutput output, FetchBlocksRequest request) throws IOException {
    if (output.getWorker().getIncarnation() == localWorker.getIncarnation()) {
      return CompletableFuture.completedFuture(localWorker.readBlocks(request));
    }
    return UnaryCalls.startCall(
        transport.getChannel(output.getWorker().getEndpoint()),
        PieceServiceGrpc.getFetchBlocksMethod(),
        request,
        transport.createDeadline(fetchTimeout));
  }
}
