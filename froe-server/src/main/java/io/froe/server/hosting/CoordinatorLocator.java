package io.froe.server.hosting;

import io.froe.protocol.CoordinatorAnnouncement;
import io.froe.protocol.PeerServiceGrpc;
import io.froe.protocol.PingMessage;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import io.froe.runtime.lock.LockService;
import io.froe.transport.Refusals;
import io.froe.transport.Transport;
import io.froe.transport.UnaryCalls;
import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tracks the elected coordinator, and sends unary calls to it. Thread-safe. */
public final class CoordinatorLocator {
  private final Environment environment;
  private final Transport transport;
  private final Duration callTimeout;
  private final Duration retryDelay;
  private final Duration announcementValidity;
  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> activationListeners = new CopyOnWriteArrayList<>();
  private final Map<Long, CompletableFuture<?>> pendingCalls = new ConcurrentSkipListMap<>();
  private final AtomicLong nextCallId = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();
  private final AtomicLong announcedTerm = new AtomicLong();
  private volatile @Nullable String electedEndpoint;
  private volatile @Nullable String endpoint;

  private CoordinatorLocator(Environment environment, Settings settings, Transport transport) {
    this.environment = environment;
    this.transport = transport;
    callTimeout = settings.get(HostingSettings.COORDINATOR_TIMEOUT);
    retryDelay = settings.get(HostingSettings.COORDINATOR_RETRY_DELAY);
    announcementValidity = settings.get(RuntimeSettings.LOCK_SESSION_TIMEOUT);
  }

  public static CoordinatorLocator start(
      Environment environment, Settings settings, LockService lockService, Transport transport) {
    CoordinatorLocator locator = new CoordinatorLocator(environment, settings, transport);
    lockService.watchCoordinator(locator::setElectedEndpoint);
    return locator;
  }

  public @Nullable Channel getChannel() {
    return findChannel(transport::getControlChannel);
  }

  private @Nullable Channel findChannel(Function<String, Channel> channelByEndpoint) {
    String current = endpoint;
    return current == null ? null : channelByEndpoint.apply(current);
  }

  /** Sends one attempt. It fails as soon as another coordinator is elected. */
  public <Q, R> CompletableFuture<R> callOnce(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return startCall(getChannel(), method, request, timeout);
  }

  /** Like {@link #callOnce}, for a client's request, which stays off the control channel. */
  public <Q, R> CompletableFuture<R> forwardCall(
      MethodDescriptor<Q, R> method,
      Q request,
      Duration timeout,
      ClientInterceptor... interceptors) {
    return startCall(
        findChannel(
            target -> ClientInterceptors.intercept(transport.getChannel(target), interceptors)),
        method,
        request,
        timeout);
  }

  private <Q, R> CompletableFuture<R> startCall(
      @Nullable Channel channel, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    if (channel == null) {
      return CompletableFuture.failedFuture(
          Refusals.createRefusal(Status.UNAVAILABLE.withDescription("no coordinator is elected")));
    }
    CompletableFuture<R> call =
        UnaryCalls.startCall(channel, method, request, transport.createDeadline(timeout));
    long callId = nextCallId.getAndIncrement();
    pendingCalls.put(callId, call);
    call.whenComplete(
        (response, failure) -> {
          pendingCalls.remove(callId);
          if (failure == null) {
            answerCount.incrementAndGet();
          }
        });
    return call;
  }

  /** Repeats an idempotent call until a coordinator answers it, or refuses this release. */
  public <Q, R> CompletableFuture<R> callUntilAnswered(MethodDescriptor<Q, R> method, Q request) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    sendAttempt(method, request, answer);
    return answer;
  }

  /**
   * Uses a new coordinator for as long as it answers, or until the lock service names another. To a
   * standby, it only opens the connection that a takeover would need.
   */
  public void followAnnouncement(CoordinatorAnnouncement announcement) {
    long term = announcement.getTerm();
    if (term == 0) {
      // A coordinator lacks this method, and its refusal changes nothing.
      UnaryCalls.startCall(
          transport.getControlChannel(announcement.getEndpoint()),
          PeerServiceGrpc.getPingPeerMethod(),
          PingMessage.getDefaultInstance(),
          transport.createDeadline(callTimeout));
    } else if (announcedTerm.getAndAccumulate(term, Math::max) < term) {
      setEndpoint(announcement.getEndpoint());
      scheduleAnnouncementCheck(announcement, electedEndpoint);
      activationListeners.forEach(Runnable::run);
    }
  }

  /** Runs {@code listener} when a coordinator announces that it has begun to answer. */
  public void addActivationListener(Runnable listener) {
    activationListeners.add(listener);
  }

  public void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  /** Returns the retry delay with jitter, so that servers do not retry in step. */
  Duration createRetryDelay() {
    return retryDelay
        .multipliedBy(50 + Math.floorMod(environment.nextRandomLong(), 100))
        .dividedBy(100);
  }

  private <Q, R> void sendAttempt(
      MethodDescriptor<Q, R> method, Q request, CompletableFuture<R> answer) {
    callOnce(method, request, callTimeout)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                answer.complete(response);
              } else if (Status.fromThrowable(failure).getCode()
                  == Status.Code.FAILED_PRECONDITION) {
                environment.halt(
                    "the coordinator refused this server: "
                        + Status.fromThrowable(failure).getDescription(),
                    null);
              } else {
                environment.reachProbe("hosting.coordinator-call-repeated");
                environment.schedule(
                    createRetryDelay(), () -> sendAttempt(method, request, answer));
              }
            });
  }

  /**
   * The lock service may still name the predecessor, if it has failed with that one's host. So both
   * endpoints are tried in turn while neither answers, until it no longer names {@code
   * earlierEndpoint}.
   */
  private void scheduleAnnouncementCheck(
      CoordinatorAnnouncement announcement, @Nullable String earlierEndpoint) {
    long earlierCount = answerCount.get();
    environment.schedule(
        announcementValidity,
        () -> {
          if (checkAnnouncement(announcement, earlierEndpoint, answerCount.get() > earlierCount)) {
            scheduleAnnouncementCheck(announcement, earlierEndpoint);
          }
        });
  }

  /** Returns whether the check must be repeated. */
  private synchronized boolean checkAnnouncement(
      CoordinatorAnnouncement announcement, @Nullable String earlierEndpoint, boolean hasAnswer) {
    if (announcedTerm.get() != announcement.getTerm()
        || announcement.getEndpoint().equals(electedEndpoint)
        || (!Objects.equals(earlierEndpoint, electedEndpoint)
            && Objects.equals(endpoint, electedEndpoint))) {
      return false;
    }
    if (!hasAnswer) {
      if (announcement.getEndpoint().equals(endpoint)) {
        useElectedEndpoint();
      } else {
        setEndpoint(announcement.getEndpoint());
      }
    }
    return true;
  }

  private void setElectedEndpoint(String newEndpoint) {
    if (!newEndpoint.equals(electedEndpoint)) {
      electedEndpoint = newEndpoint;
      useElectedEndpoint();
    }
  }

  private synchronized void useElectedEndpoint() {
    if (electedEndpoint != null) {
      setEndpoint(electedEndpoint);
    }
  }

  private synchronized void setEndpoint(String newEndpoint) {
    if (newEndpoint.equals(endpoint)) {
      return;
    }
    List<CompletableFuture<?>> abandonedCalls = List.copyOf(pendingCalls.values());
    endpoint = newEndpoint;
    Status status =
        Status.UNAVAILABLE.withDescription("the coordinator changed; the outcome is unknown");
    abandonedCalls.forEach(call -> call.completeExceptionally(status.asRuntimeException()));
    changeListeners.forEach(Runnable::run);
  }
}
