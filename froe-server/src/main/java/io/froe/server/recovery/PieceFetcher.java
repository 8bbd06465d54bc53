package io.froe.server.recovery;

import io.froe.log.RecordConsumer;
import io.froe.protocol.FetchBlocksRequest;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Settings;
import io.froe.storage.logsplit.BlockCompressor;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.BlockReceiver;
import io.froe.storage.logsplit.BlockReceiver.BlockConsumer;
import io.froe.storage.logsplit.ScratchWriteException;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.transport.FrameConsumer;
import io.froe.transport.Transport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and decodes the blocks of some epochs from an output: directly if it is on this server,
 * else over a bulk stream. Not thread-safe.
 */
final class PieceFetcher {
  private static final long UNKNOWN = -1;

  private final Transport transport;
  private final SplitWorker localWorker;
  private final Duration fetchTimeout;
  private final SplitSettings.Compression compression;
  private final BlockDecoder decoder = new BlockDecoder();
  private long byteCount;
  private long expectedByteCount;

  PieceFetcher(Settings settings, Transport transport, SplitWorker localWorker) {
    this.transport = transport;
    this.localWorker = localWorker;
    fetchTimeout = settings.get(SplitSettings.FETCH_TIMEOUT);
    compression = settings.get(SplitSettings.COMPRESSION);
  }

  /** Runs {@code task} on this server and the calling thread, and passes on its blocks. */
  long splitLocally(SplitTask task, BlockConsumer consumer) throws IOException {
    TaskOutput output;
    try {
      output = localWorker.runPrivateTask(task);
    } catch (ScratchWriteException e) {
      return localWorker.streamTask(task, decoder, consumer);
    }
    return fetchPieces(output, task, new CompletableFuture<>(), consumer);
  }

  /** Returns the number of bytes, after it has passed on every block that {@code task} asks for. */
  long fetchPieces(
      TaskOutput output, SplitTask task, CompletableFuture<?> cancellation, BlockConsumer consumer)
      throws IOException {
    boolean isLocal =
        output.getWorker().getIncarnation() == localWorker.getAddress().getIncarnation();
    FetchBlocksRequest request =
        FetchBlocksRequest.newBuilder()
            .setOutputId(output.getId())
            .setTask(task)
            .setIsCompressed(!isLocal && needsCompression(output.getWorker()))
            .build();
    byteCount = 0;
    expectedByteCount = UNKNOWN;
    try (BlockReceiver receiver =
        new BlockReceiver(localWorker.getLargeRecordBudget(), decoder, consumer)) {
      RecordConsumer addFragment =
          (buffer, offset, length) -> {
            byteCount += length;
            receiver.addFragment(buffer, offset, length);
          };
      FrameConsumer blockFrames =
          request.getIsCompressed()
              ? new BlockCompressor(addFragment)::decompressBlock
              : addFragment::acceptRecord;
      FrameConsumer frames =
          (frame, offset, length) -> {
            if (expectedByteCount != UNKNOWN) {
              blockFrames.acceptFrame(frame, offset, length);
            } else if (length == Long.BYTES) {
              expectedByteCount = ByteBuffer.wrap(frame).getLong(offset);
            } else {
              throw new IOException("the first frame has length=" + length + ", expected 8");
            }
          };
      if (isLocal) {
        localWorker.readAllBlocks(request, frames);
      } else {
        transport
            .getBulkStreams()
            .readResponse(
                output.getBulkEndpoint(),
                request.toByteArray(),
                fetchTimeout,
                cancellation,
                frames);
      }
      receiver.checkComplete();
    }
    // Dense counters would not reveal that the last blocks are missing.
    if (byteCount != expectedByteCount) {
      throw new IOException(
          "the fetch ended after byteCount="
              + byteCount
              + " of expectedByteCount="
              + expectedByteCount);
    }
    return byteCount;
  }

  private boolean needsCompression(ServerAddress worker) {
    return switch (compression) {
      case NEVER -> false;
      case BETWEEN_HOSTS -> localWorker.isOnOtherHost(worker);
      case ALWAYS -> true;
    };
  }
}
