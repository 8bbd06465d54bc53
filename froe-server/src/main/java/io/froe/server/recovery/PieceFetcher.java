package io.froe.server.recovery;

import io.froe.protocol.FetchBlocksRequest;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.storage.logsplit.BlockCompressor;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.storage.wal.RecordConsumer;
import io.froe.transport.FrameConsumer;
import io.froe.transport.Transport;
import java.io.IOException;
import java.time.Duration;

/**
 * Reads and decodes the blocks of some epochs from an output: directly if it is on this server,
 * else over a bulk stream. Not thread-safe.
 */
final class PieceFetcher {
  /** May block. */
  interface BlockConsumer {
    void acceptBlock(BlockDecoder block) throws IOException;
  }

  private final Environment environment;
  private final Transport transport;
  private final SplitWorker localWorker;
  private final Duration fetchTimeout;
  private final SplitSettings.Compression compression;
  private final BlockDecoder decoder = new BlockDecoder();
  private long byteCount;

  PieceFetcher(
      Environment environment, Settings settings, Transport transport, SplitWorker localWorker) {
    this.environment = environment;
    this.transport = transport;
    this.localWorker = localWorker;
    fetchTimeout = settings.get(SplitSettings.FETCH_TIMEOUT);
    compression = settings.get(SplitSettings.COMPRESSION);
  }

  /** Runs {@code task} on this server and the calling thread, and passes on its blocks. */
  long splitLocally(SplitTask task, BlockConsumer consumer) throws IOException {
    return fetchPieces(localWorker.runTask(task), task, consumer);
  }

  /** Returns the number of bytes, after it has passed on every block that {@code task} asks for. */
  long fetchPieces(TaskOutput output, SplitTask task, BlockConsumer consumer) throws IOException {
    boolean isLocal =
        output.getWorker().getIncarnation() == localWorker.getAddress().getIncarnation();
    FetchBlocksRequest request =
        FetchBlocksRequest.newBuilder()
            .setOutputId(output.getId())
            .setTask(task)
            .setIsCompressed(!isLocal && needsCompression(output.getWorker()))
            .build();
    byteCount = 0;
    RecordConsumer decodeBlock =
        (buffer, offset, length) -> {
          decoder.decodeBlock(buffer, offset, length);
          consumer.acceptBlock(decoder);
          byteCount += length;
          environment.reachProbe("replay.blocks-added");
        };
    FrameConsumer blocks =
        request.getIsCompressed()
            ? new BlockCompressor(decodeBlock)::decompressBlock
            : decodeBlock::acceptRecord;
    if (isLocal) {
      localWorker.readAllBlocks(request, blocks);
    } else {
      transport
          .getBulkStreams()
          .readResponse(output.getBulkEndpoint(), request.toByteArray(), fetchTimeout, blocks);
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
