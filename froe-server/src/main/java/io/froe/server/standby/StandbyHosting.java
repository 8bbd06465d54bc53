package io.froe.server.standby;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.froe.protocol.AppendEditsRequest;
import io.froe.protocol.AppendEditsResponse;
import io.froe.protocol.CoordinatorMessage;
import io.froe.protocol.Heartbeat;
import io.froe.protocol.ServerAddress;
import io.froe.protocol.StandbyRange;
import io.froe.protocol.StandbyServiceGrpc;
import io.froe.protocol.StandbyUpdate;
import io.froe.runtime.Environment;
import io.froe.runtime.filestore.DataFileStore;
import io.froe.server.hosting.Standbys;
import io.froe.storage.range.Range;
import io.froe.storage.range.WarmFiles;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.standby.StandbyStore;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Connects a server's feed to its standbys, and its store to the feeds of other servers. */
public final class StandbyHosting implements Standbys {
  /** The assignment of a dead owner's ranges can follow its removal from the routes. */
  private static final Duration FILE_RETENTION = Duration.ofSeconds(30);

  private final Environment environment;
  private final DataFileStore fileStore;
  private final long incarnation;
  private final StandbyStore store;
  private final StandbyFeed feed;
  private final StandbyCandidates candidates;
  private final WarmFiles warmFiles;
  private volatile Runnable onChange = () -> {};

  /** Guarded by this object's lock, so that no request revives the files of a dead owner. */
  private Set<Long> knownServers = Set.of();

  public StandbyHosting(
      RangeContext context, Transport transport, ServerAddress address, StandbyStore store) {
    this.store = store;
    fileStore = context.getFileStore();
    environment = context.getEnvironment();
    incarnation = address.getIncarnation();
    feed = new StandbyFeed(context, transport, incarnation);
    candidates = new StandbyCandidates(address);
    warmFiles = new WarmFiles(context);
  }

  public ServerServiceDefinition createService() {
    return new StandbyServiceGrpc.StandbyServiceImplBase() {
      @Override
      public void appendEdits(
          AppendEditsRequest request, StreamObserver<AppendEditsResponse> observer) {
        // With a handler, a response to a cancelled call is dropped without an exception.
        ((ServerCallStreamObserver<AppendEditsResponse>) observer).setOnCancelHandler(() -> {});
        UnaryCalls.sendResponse(receiveEdits(request), observer);
      }
    }.bindService();
  }

  @Override
  public void start(Runnable changeListener) {
    onChange = changeListener;
    feed.startRounds();
  }

  @Override
  public void addRange(Range range) {
    feed.addRange(range);
    // The range has its own references now, and must be able to release a compacted file.
    range
        .getDescriptor()
        .getPendingLogsList()
        .forEach(log -> warmFiles.releaseRange(log.getIncarnation(), log.getEpoch()));
  }

  @Override
  public void applyMessage(CoordinatorMessage message) {
    message.getExpectedRangesList().stream()
        .flatMap(range -> range.getPendingLogsList().stream())
        .flatMap(log -> candidates.findRack(log.getIncarnation()).stream())
        .distinct()
        .forEach(fileStore::avoidRackForReads);
    boolean hasServerChange = candidates.applyMessage(message);
    if (hasServerChange) {
      feed.setCandidates(Suppliers.memoize(candidates.copyCandidates()::orderCandidates));
      setKnownServers(candidates.getServers());
    }
    if (hasServerChange || message.getAssignmentsCount() > 0) {
      feed.queueRound();
    }
  }

  @Override
  public boolean needsFlush(Range range) {
    return feed.needsFlush(range);
  }

  @Override
  public void addReports(Heartbeat.Builder heartbeat) {
    feed.addLags(heartbeat.addAllStandbyReports(store.createReports()));
  }

  private CompletableFuture<AppendEditsResponse> receiveEdits(AppendEditsRequest request) {
    if (request.getStandby() != incarnation) {
      return CompletableFuture.failedFuture(
          createRefusal("the server has restarted as incarnation=" + incarnation));
    }
    return store
        .appendEdits(request.getUpdatesList())
        .handle(
            (hasRangeChange, failure) -> {
              for (StandbyUpdate update : request.getUpdatesList()) {
                updateWarmFiles(
                    update.getOwner(), failure == null ? update.getRangesList() : List.of());
              }
              if (failure != null) {
                throw createRefusal(failure.toString());
              }
              if (hasRangeChange) {
                onChange.run();
              }
              return AppendEditsResponse.getDefaultInstance();
            });
  }

  private synchronized void setKnownServers(Set<Long> servers) {
    Sets.difference(knownServers, servers)
        .forEach(
            owner ->
                environment.schedule(
                    FILE_RETENTION, () -> warmFiles.updateRanges(owner, List.of())));
    knownServers = servers;
  }

  private synchronized void updateWarmFiles(long owner, List<StandbyRange> ranges) {
    if (knownServers.contains(owner)) {
      warmFiles.updateRanges(owner, ranges);
    }
  }

  private static StatusRuntimeException createRefusal(String reason) {
    return Status.FAILED_PRECONDITION.withDescription(reason).asRuntimeException();
  }
}
