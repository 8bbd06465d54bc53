package io.froe.server.recovery;

import static io.froe.storage.logsplit.LogSpans.describeSpan;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.froe.protocol.ClaimTasksRequest;
import io.froe.protocol.ClaimTasksResponse;
import io.froe.protocol.FailedAttempt;
import io.froe.protocol.FetchBlocksRequest;
import io.froe.protocol.ReportAttemptsRequest;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.SplitQueueServiceGrpc;
import io.froe.protocol.SplitTask;
import io.froe.protocol.TaskOutput;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.runtime.filestore.LogStore;
import io.froe.runtime.filestore.ScratchStore;
import io.froe.runtime.filestore.ScratchStore.ScratchFile;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.server.hosting.CoordinatorLink;
import io.froe.storage.logsplit.BlockCompressor;
import io.froe.storage.logsplit.BlockDecoder;
import io.froe.storage.logsplit.BlockReceiver.BlockConsumer;
import io.froe.storage.logsplit.OutputStore;
import io.froe.storage.logsplit.ScratchWriteException;
import io.froe.storage.logsplit.SplitOutput;
import io.froe.storage.logsplit.SplitSettings;
import io.froe.transport.BulkStreams;
import io.froe.transport.FrameConsumer;
import io.froe.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims split tasks, runs them, and serves their outputs until no range needs the log.
 *
 * <p>It keeps one claim outstanding while it has a free thread. When a coordinator does not know
 * it, or may have missed a report, it reports all its outputs again. Thread-safe.
 */
public final class SplitWorker {
  private static final Logger logger = LoggerFactory.getLogger(SplitWorker.class);

  private static final int BULK_PORT_OFFSET = 2;

  /** What a standby typically lacks. */
  private static final long MAX_SMALL_SPAN_BYTES = 2 << 20;

  /** A log's tail has one or two extents, and its tasks mostly wait for the network. */
  private static final int PRIVATE_THREAD_COUNT = 4;

  /** The part of the worker's memory for open blocks; outputs get the rest. */
  private static final double BUFFER_FRACTION = 0.1;

  private final Environment environment;
  private final CoordinatorLink link;
  private final QueueClient queue;
  private final QueueClient.PollLoop claimLoop;
  private final OutputStore outputs;
  private final TaskRunner runner;
  private final MemoryBudget largeRecordBudget;
  private final int threadCount;
  private final Executor taskExecutor;

  /** Has a normal priority, because a warm recovery must not wait for idle processors. */
  private final Executor smallTaskExecutor;

  private final Executor privateTaskExecutor;
  private final Executor deleteExecutor;
  private final BulkStreams bulkStreams;

  private volatile String bulkEndpoint = "";
  private volatile ServerAddress address = ServerAddress.getDefaultInstance();
  private boolean needsRegistration = true;
  private int runningTaskCount;
  private CompletableFuture<Void> freeSlot = new CompletableFuture<>();

  public SplitWorker(
      Environment environment,
      Settings settings,
      MemoryPool memory,
      LogStore fileStore,
      ScratchStore scratchStore,
      Transport transport,
      CoordinatorLink link) {
    this.environment = environment;
    this.link = link;
    threadCount =
        Math.min(settings.get(SplitSettings.WORKER_THREADS), environment.getProcessorCount());
    MemoryBudget budget = memory.getBudget(MemoryUse.SPLIT_TASKS);
    long bufferBytes = (long) (BUFFER_FRACTION * budget.getMaxBytes());
    budget.addUsedBytes(bufferBytes);
    outputs = new OutputStore(scratchStore, budget);
    largeRecordBudget = memory.getBudget(MemoryUse.LARGE_ROWS);
    runner =
        new TaskRunner(
            environment,
            settings,
            fileStore,
            outputs,
            largeRecordBudget,
            bufferBytes / threadCount);
    taskExecutor = environment.createBackgroundExecutor("split-task", threadCount);
    smallTaskExecutor = environment.createExecutor("split-small", threadCount);
    privateTaskExecutor = environment.createExecutor("split-private", PRIVATE_THREAD_COUNT);
    deleteExecutor = environment.createBackgroundExecutor("split-delete", 1);
    bulkStreams = transport.getBulkStreams();
    queue = new QueueClient(environment, settings, transport, link);
    claimLoop = queue.createLoop(this::pollQueue);
    environment
        .getMeterRegistry()
        .gauge("froe.split.output.memory.bytes", outputs, OutputStore::getMemoryBytes);
  }

  /** Starts to claim tasks and to serve their outputs, for the server at {@code serverAddress}. */
  public void start(ServerAddress serverAddress) throws IOException {
    address = serverAddress;

    HostAndPort endpoint = HostAndPort.fromString(serverAddress.getEndpoint());
    bulkEndpoint =
        HostAndPort.fromParts(endpoint.getHost(), endpoint.getPort() + BULK_PORT_OFFSET).toString();
    bulkStreams.listen(
        bulkEndpoint,
        (request, response) -> readAllBlocks(FetchBlocksRequest.parseFrom(request), response));
    link.addConnectListener(this::registerAgain);
    claimLoop.restartLoop();
  }

  ServerAddress getAddress() {
    return address;
  }

  boolean isOnOtherHost(ServerAddress server) {
    return !HostAndPort.fromString(server.getEndpoint())
        .getHost()
        .equals(HostAndPort.fromString(address.getEndpoint()).getHost());
  }

  /**
   * Runs {@code task} on the calling thread, without a claim. The output is never reported, because
   * it lacks the epochs of other servers. Blocks.
   */
  TaskOutput runPrivateTask(SplitTask task) throws IOException {
    return describeOutput(runner.runTask(task, /* isPrivate= */ true));
  }

  /** Like {@link #runPrivateTask}, on a thread that no claimed task occupies. */
  CompletableFuture<TaskOutput> startPrivateTask(SplitTask task) {
    return Environment.submitTask(privateTaskExecutor, () -> runPrivateTask(task));
  }

  /** See {@link TaskRunner#streamTask}. */
  long streamTask(SplitTask task, BlockDecoder decoder, BlockConsumer consumer) throws IOException {
    return runner.streamTask(task, decoder, consumer);
  }

  MemoryBudget getLargeRecordBudget() {
    return largeRecordBudget;
  }

  /** Passes on a frame with the total length of the blocks, and then the blocks. Blocks. */
  void readAllBlocks(FetchBlocksRequest request, FrameConsumer consumer) throws IOException {
    SplitOutput output = getOutput(request);
    consumer.acceptFrame(Longs.toByteArray(output.sumBlockBytes(request.getTask())), 0, Long.BYTES);
    output.readBlocks(
        request.getTask(),
        request.getIsCompressed()
            ? new BlockCompressor(consumer::acceptFrame)::compressBlock
            : consumer::acceptFrame);
  }

  private SplitOutput getOutput(FetchBlocksRequest request) throws IOException {
    SplitTask task = request.getTask();
    SplitOutput output = outputs.findOutput(task.getSpan().getIncarnation(), request.getOutputId());
    if (output == null) {
      throw new IOException(
          String.format("server=%s has no outputId=%x", address.getName(), request.getOutputId()));
    }
    return output;
  }

  private void deleteOutputs(long incarnation) {
    List<ScratchFile> files = outputs.removeLog(incarnation);
    deleteExecutor.execute(() -> files.forEach(ScratchFile::delete));
    runner.releaseBuffers();
  }

  private void registerAgain() {
    synchronized (this) {
      needsRegistration = true;
    }
    claimLoop.restartLoop();
  }

  private CompletableFuture<?> pollQueue() {
    boolean registers;
    int freeSlotCount;
    synchronized (this) {
      registers = needsRegistration;
      needsRegistration = false;
      freeSlotCount = threadCount - runningTaskCount;
      if (!registers && freeSlotCount <= 0) {
        return freeSlot;
      }
    }
    if (registers) {
      return reportAttempts(
          ReportAttemptsRequest.newBuilder()
              .setIsRegistration(true)
              .addAllOutputs(
                  outputs.getLogs().stream()
                      .flatMap(log -> outputs.getOutputs(log).stream())
                      .map(this::describeOutput)
                      .toList()));
    }
    ClaimTasksRequest request =
        ClaimTasksRequest.newBuilder()
            .setWorker(address)
            .setFreeSlotCount(freeSlotCount)
            .addAllHeldLogs(outputs.getLogs())
            .build();
    return queue
        .startCall(SplitQueueServiceGrpc.getClaimTasksMethod(), request)
        .thenAccept(this::applyClaim);
  }

  private void applyClaim(ClaimTasksResponse response) {
    synchronized (this) {
      needsRegistration |= response.getNeedsRegistration();
      runningTaskCount += response.getTasksCount();
    }
    for (long incarnation : response.getObsoleteLogsList()) {
      logger.info("Deleting the split outputs of the log of incarnation={}", incarnation);
      environment.reachProbe("split.outputs-deleted");
      deleteOutputs(incarnation);
    }
    for (SplitTask task : response.getTasksList()) {
      boolean isSmall = task.getSpan().getEnd() - task.getSpan().getStart() <= MAX_SMALL_SPAN_BYTES;
      (isSmall ? smallTaskExecutor : taskExecutor).execute(() -> runClaimedTask(task));
    }
  }

  private void runClaimedTask(SplitTask task) {
    ReportAttemptsRequest.Builder report = ReportAttemptsRequest.newBuilder();
    long startNanos = environment.getMonotonicNanos();
    try {
      report.addOutputs(describeOutput(runner.runTask(task, /* isPrivate= */ false)));
      if (logger.isDebugEnabled()) {
        long millis = (environment.getMonotonicNanos() - startNanos) / 1_000_000;
        logger.debug("Split {} in {} ms", describeSpan(task.getSpan()), millis);
      }
    } catch (IOException e) {
      String error =
          String.format(
              "server=%s cannot split %s: %s", address.getName(), describeSpan(task.getSpan()), e);
      logger.warn("{}", error);
      environment.reachProbe("split.attempt-failed");
      FailedAttempt.Builder failure =
          FailedAttempt.newBuilder().setSpan(task.getSpan()).setError(error);
      if (e instanceof ScratchWriteException && environment.getClusterVersion().isFinalized()) {
        failure.setFallbackOutput(
            describeOutput(environment.nextRandomLong(), task).setNeedsLocalSplit(true));
      }
      report.addFailures(failure);
    }
    reportAttempts(report);
    CompletableFuture<Void> slot;
    synchronized (this) {
      runningTaskCount--;
      slot = freeSlot;
      freeSlot = new CompletableFuture<>();
    }
    slot.complete(null);
  }

  private CompletableFuture<?> reportAttempts(ReportAttemptsRequest.Builder report) {
    return queue
        .startCall(
            SplitQueueServiceGrpc.getReportAttemptsMethod(), report.setWorker(address).build())
        .whenComplete(
            (response, failure) -> {
              synchronized (this) {
                needsRegistration |= failure != null;
              }
            });
  }

  private TaskOutput describeOutput(SplitOutput output) {
    return describeOutput(output.getId(), output.getTask()).build();
  }

  private TaskOutput.Builder describeOutput(long outputId, SplitTask task) {
    return TaskOutput.newBuilder()
        .setId(outputId)
        .setSpan(task.getSpan())
        .setWorker(address)
        .setBulkEndpoint(bulkEndpoint);
  }
}
