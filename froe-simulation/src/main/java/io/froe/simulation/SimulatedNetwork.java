package io.froe.simulation;

import io.froe.runtime.Cancellable;
import io.froe.transport.Transport;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A model of gRPC over TCP between hosts, and the handle through which a test injects faults.
 *
 * <p>The messages of one call stay in order; separate calls overtake each other. A blocked link
 * holds messages until it heals, and a call that has been silent for 20 seconds fails, as its
 * keepalive would. Confined to the simulation.
 */
public final class SimulatedNetwork {
  /** Chooses the fault of each call. {@code method} is a full name, {@code service/method}. */
  public interface FaultInjector {
    @Nullable NetworkFault chooseFault(SimulatedProcess source, String endpoint, String method);
  }

  /** Sees each request and response as its process sends it. */
  public interface MessageObserver {
    void observeMessage(SimulatedProcess sender, MethodDescriptor<?, ?> method, Object message);
  }

  record Listener(
      SimulatedTransport transport, Map<String, ServerMethodDefinition<?, ?>> methods) {}

  private record Link(String sourceHost, String destinationHost) {}

  /** Starts the name of each host at the second site. All other hosts are at the first. */
  public static final String SECOND_SITE_PREFIX = "b.";

  private static final Duration KEEPALIVE_TICK = Duration.ofSeconds(5);
  private static final long RETRANSMISSION_NANOS = Duration.ofMillis(200).toNanos();

  final Simulation simulation;
  final Map<String, Listener> listenersByEndpoint = new HashMap<>();
  final Set<SimulatedCall<?, ?>> openCalls = new LinkedHashSet<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<String> isolatedHosts = new HashSet<>();
  private final Map<String, LinkQuality> qualitiesByHost = new HashMap<>();
  private final List<Runnable> healListeners = new ArrayList<>();
  private final List<FaultInjector> injectors = new CopyOnWriteArrayList<>();
  private final Map<String, Long> callCountsByMethod = new HashMap<>();
  MessageObserver messageObserver = (sender, method, message) -> {};
  private double faultProbability;
  private LinkQuality siteLinkQuality = LinkQuality.HEALTHY;
  private boolean isSiteLinkOpen = true;
  private Predicate<String> isRepeatable = method -> false;

  public SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
    simulation.schedule(KEEPALIVE_TICK, this::checkKeepalives);
  }

  /** Returns the transport of {@code process}. Any string can be an endpoint. */
  public Transport connect(SimulatedProcess process) {
    process.addCrashListener(
        () -> List.copyOf(openCalls).forEach(call -> call.handleCrash(process)));
    return new SimulatedTransport(this, process);
  }

  /** Adds {@code service} to the later listeners of a result of {@link #connect}. */
  public void addService(Transport transport, ServerServiceDefinition service) {
    ((SimulatedTransport) transport).addedServices.add(service);
  }

  public void setMessageObserver(MessageObserver observer) {
    messageObserver = observer;
  }

  /** Holds all packets from {@code sourceHost} to {@code destinationHost}, but not the reverse. */
  public void blockLink(String sourceHost, String destinationHost) {
    simulation.writeTrace(() -> "block link " + sourceHost + " -> " + destinationHost);
    blockedLinks.add(new Link(sourceHost, destinationHost));
  }

  public void unblockLink(String sourceHost, String destinationHost) {
    simulation.writeTrace(() -> "unblock link " + sourceHost + " -> " + destinationHost);
    blockedLinks.remove(new Link(sourceHost, destinationHost));
    releasePackets();
  }

  /** Cuts the host off from all others, or reconnects it. A crash on it then sends no reset. */
  public void setHostIsolated(String host, boolean isIsolated) {
    simulation.writeTrace(() -> "host " + host + " isolated=" + isIsolated);
    if (isIsolated) {
      isolatedHosts.add(host);
    } else {
      isolatedHosts.remove(host);
      releasePackets();
    }
  }

  public void setLinkQuality(String host, LinkQuality quality) {
    simulation.writeTrace(() -> "host " + host + " has " + quality);
    qualitiesByHost.put(host, quality);
  }

  /** Sets the one-way delay, the loss and each call's bandwidth between the two sites. */
  public void setSiteLinkQuality(LinkQuality quality) {
    simulation.writeTrace(() -> "the link between the sites has " + quality);
    siteLinkQuality = quality;
  }

  /** Holds all packets between the two sites, or releases them. */
  public void setSiteLinkOpen(boolean isOpen) {
    simulation.writeTrace(() -> "the link between the sites is open=" + isOpen);
    isSiteLinkOpen = isOpen;
    if (isOpen) {
      releasePackets();
    }
  }

  public void healAllLinks() {
    qualitiesByHost.clear();
    blockedLinks.clear();
    isolatedHosts.clear();
    releasePackets();
  }

  /** Resets all connections from and to {@code host}. */
  public void resetConnections(String host) {
    simulation.writeTrace(() -> "reset connections of " + host);
    List.copyOf(openCalls).stream()
        .filter(call -> call.involvesHost(host))
        .forEach(call -> call.reset("connection reset"));
  }

  /**
   * Gives this fraction of all calls a random {@link NetworkFault}.
   *
   * @param repeatableMethods the full method names that may get {@code REPEAT_REQUEST}
   */
  public void setFaultProbability(double probability, Predicate<String> repeatableMethods) {
    faultProbability = probability;
    isRepeatable = repeatableMethods;
  }

  public Cancellable addFaultInjector(FaultInjector injector) {
    injectors.add(injector);
    return () -> injectors.remove(injector);
  }

  /** Injects {@code fault} into the next call whose full method name ends with the suffix. */
  public void injectFault(String methodSuffix, NetworkFault fault) {
    injectors.add(
        new FaultInjector() {
          @Override
          public @Nullable NetworkFault chooseFault(
              SimulatedProcess source, String endpoint, String method) {
            return method.endsWith(methodSuffix) && injectors.remove(this) ? fault : null;
          }
        });
  }

  /** Counts the calls started so far whose full method name ends with {@code methodSuffix}. */
  public long getCallCount(String methodSuffix) {
    return callCountsByMethod.entrySet().stream()
        .filter(entry -> entry.getKey().endsWith(methodSuffix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  @Nullable NetworkFault chooseFault(SimulatedProcess source, String endpoint, String method) {
    callCountsByMethod.merge(method, 1L, Long::sum);
    for (FaultInjector injector : injectors) {
      NetworkFault fault = injector.chooseFault(source, endpoint, method);
      if (fault != null) {
        return fault;
      }
    }
    if (!simulation.drawBoolean(faultProbability)) {
      return null;
    }
    NetworkFault[] faults = NetworkFault.values();
    NetworkFault fault = faults[simulation.getRandom().nextInt(faults.length)];
    return fault != NetworkFault.REPEAT_REQUEST || isRepeatable.test(method) ? fault : null;
  }

  boolean isLinkOpen(String sourceHost, String destinationHost) {
    return sourceHost.equals(destinationHost)
        || (!isolatedHosts.contains(sourceHost)
            && !isolatedHosts.contains(destinationHost)
            && (isSiteLinkOpen || !crossesSites(sourceHost, destinationHost))
            && !blockedLinks.contains(new Link(sourceHost, destinationHost)));
  }

  boolean isRoundTripOpen(String firstHost, String secondHost) {
    return isLinkOpen(firstHost, secondHost) && isLinkOpen(secondHost, firstHost);
  }

  /** Returns the host of the endpoint's last listener, or else the endpoint's host part. */
  String getHost(String endpoint) {
    Listener listener = listenersByEndpoint.get(endpoint);
    return listener == null
        ? endpoint.replaceFirst(":.*", "")
        : listener.transport.process.getHost();
  }

  @Nullable Listener findLiveListener(String endpoint) {
    Listener listener = listenersByEndpoint.get(endpoint);
    return listener != null && listener.transport.process.isAlive() ? listener : null;
  }

  long drawLatencyNanos() {
    return 50_000 + simulation.getRandom().nextLong(450_000);
  }

  /** Returns the time until a packet has arrived, after one retransmission if it is lost. */
  public long drawTransitNanos(String sourceHost, String destinationHost, int byteCount) {
    return drawTransitNanos(sourceHost, destinationHost, byteCount, RETRANSMISSION_NANOS);
  }

  /** Draws the time of a connection's first packet, or of its answer, which TCP repeats later. */
  long drawHandshakeNanos(String sourceHost, String destinationHost) {
    return drawTransitNanos(sourceHost, destinationHost, 0, Duration.ofSeconds(1).toNanos());
  }

  private long drawTransitNanos(
      String sourceHost, String destinationHost, int byteCount, long retransmissionNanos) {
    long nanos = drawHostTransitNanos(sourceHost, destinationHost, byteCount, retransmissionNanos);
    return crossesSites(sourceHost, destinationHost)
        ? nanos + drawLinkNanos(siteLinkQuality, siteLinkQuality, byteCount, retransmissionNanos)
        : nanos;
  }

  private static boolean crossesSites(String sourceHost, String destinationHost) {
    return sourceHost.startsWith(SECOND_SITE_PREFIX)
        != destinationHost.startsWith(SECOND_SITE_PREFIX);
  }

  private long drawHostTransitNanos(
      String sourceHost, String destinationHost, int byteCount, long retransmissionNanos) {
    if (qualitiesByHost.isEmpty() || sourceHost.equals(destinationHost)) {
      return drawLatencyNanos();
    }
    LinkQuality source = qualitiesByHost.getOrDefault(sourceHost, LinkQuality.HEALTHY);
    LinkQuality destination = qualitiesByHost.getOrDefault(destinationHost, LinkQuality.HEALTHY);
    return drawLatencyNanos() + drawLinkNanos(source, destination, byteCount, retransmissionNanos);
  }

  private long drawLinkNanos(
      LinkQuality source, LinkQuality destination, int byteCount, long retransmissionNanos) {
    return source.delay().toNanos()
        + (simulation.drawBoolean(source.lossProbability()) ? retransmissionNanos : 0)
        + byteCount
            * 1_000_000_000L
            / Math.min(source.bytesPerSecond(), destination.bytesPerSecond());
  }

  /** Calls {@code listener} once, when any link heals. */
  void addHealListener(Runnable listener) {
    healListeners.add(listener);
  }

  private void releasePackets() {
    List<Runnable> listeners = List.copyOf(healListeners);
    healListeners.clear();
    listeners.forEach(Runnable::run);
  }

  private void checkKeepalives() {
    List.copyOf(openCalls).forEach(SimulatedCall::checkKeepalive);
    simulation.schedule(KEEPALIVE_TICK, this::checkKeepalives);
  }
}
