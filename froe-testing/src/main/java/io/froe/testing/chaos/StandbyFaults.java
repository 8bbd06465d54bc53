package io.froe.testing.chaos;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.froe.cli.cluster.Node;
import io.froe.protocol.RangeState;
import io.froe.protocol.RangeStatus;
import io.froe.runtime.process.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The faults of a range's standby. Each ends with the kill of the owner, because only a recovery
 * shows whether the cluster relies on edits that the standby has missed or lost.
 */
final class StandbyFaults {
  /** Ends before or after the replacement of a failed standby. */
  private static final Duration REPLACEMENT_WINDOW = Duration.ofSeconds(4);

  /** Shorter than the timeout of a hung server. */
  private static final Duration MAX_LAG = Duration.ofSeconds(2);

  private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);

  /** A range with a ready standby, and one of its keys. */
  private record Target(ByteString key, Node owner, Node standby) {}

  private interface StandbyInjector {
    void injectFault(Injection fault, Target target) throws IOException;
  }

  private StandbyFaults() {}

  static List<Fault> listFaults() {
    return List.of(
        createFault("lag-standby", StandbyFaults::lagStandby),
        createFault("kill-standby", (fault, target) -> fault.killNode(target.standby)),
        createFault("pause-standby", (fault, target) -> fault.pauseNode(target.standby)),
        createFault("full-standby-disk", (fault, target) -> fault.fillDisk(target.standby)),
        createFault("stall-standby-disk", (fault, target) -> fault.stallDisk(target.standby)),
        createFault("corrupt-standby-disk", StandbyFaults::corruptDisk),
        createFault("fail-standby-in-recovery", StandbyFaults::failInRecovery),
        createFault("fail-standby-in-admin-call", StandbyFaults::failInAdminCall),
        createFault("fail-standby-in-takeover", StandbyFaults::failInTakeover),
        new Fault("fail-standby-in-merge", StandbyFaults::failInMerge));
  }

  private static Fault createFault(String name, StandbyInjector injector) {
    return new Fault(
        name,
        fault -> {
          Target target = awaitStandby(fault, RangeCalls.drawKey(fault));
          injector.injectFault(fault, target);
          killOwner(fault, target);
        });
  }

  private static void killOwner(Injection fault, Target target) throws IOException {
    if (!fault.hasFailed(target.owner)) {
      fault.waitUpTo(REPLACEMENT_WINDOW);
      fault.killNode(target.owner);
    }
  }

  private static void lagStandby(Injection fault, Target target) throws IOException {
    fault.pauseNode(target.standby);
    fault.waitUpTo(MAX_LAG);
    fault.killNode(target.owner);
    fault.resumeNode(target.standby);
  }

  /** Damages the files before the recovery, or while the standby replays or serves them. */
  private static void corruptDisk(Injection fault, Target target) throws IOException {
    if (fault.random.nextInt(3) == 0) {
      fault.killNode(target.owner);
      fault.waitUpTo(Duration.ofMillis(400));
    }
    int fileCount =
        Disks.damageFiles(target.standby.dataDirectory().resolve("scratch"), fault.random);
    fault.addStep("damage " + fileCount + " scratch files of " + target.standby.name());
  }

  private static void failInRecovery(Injection fault, Target target) throws IOException {
    fault.killNode(target.owner);
    fault.waitUpTo(Duration.ofMillis(600));
    fault.failNode(target.standby);
  }

  private static void failInAdminCall(Injection fault, Target target) throws IOException {
    RangeCalls.startRandomCall(fault, target.key);
    fault.failNode(target.standby);
  }

  private static void failInTakeover(Injection fault, Target target) throws IOException {
    fault.killNode(fault.findActiveCoordinator());
    fault.waitUpTo(Duration.ofSeconds(1));
    fault.failNode(target.standby);
  }

  /** Splits off two ranges of one slot each, which merge as soon as they are idle. */
  private static void failInMerge(Injection fault) throws IOException {
    fault.markDisruptive();
    int slotIndex = fault.random.nextInt(fault.options.slotCount());
    for (int offset = 0; offset <= 2; offset++) {
      RangeCalls.splitRange(fault, RangeCalls.getSlotKey(slotIndex + offset));
    }
    Target target = awaitStandby(fault, RangeCalls.getSlotKey(slotIndex));
    long rangeId = RangeCalls.findRange(fault, target.key).getRoute().getRangeId();
    Polling.waitUntil(
        "range=" + rangeId + " closes for its merge",
        READY_TIMEOUT,
        () -> {
          RangeStatus range = RangeCalls.findRange(fault, target.key);
          return range.getRoute().getRangeId() != rangeId || range.getState() != RangeState.SERVING;
        });
    fault.addStep("merge");
    fault.failNode(target.standby);
    killOwner(fault, target);
  }

  private static Target awaitStandby(Injection fault, ByteString key) throws IOException {
    AtomicReference<RangeStatus> range = new AtomicReference<>();
    Polling.waitUntil(
        "the range of key=" + key.toStringUtf8() + " has a ready standby",
        READY_TIMEOUT,
        () -> {
          RangeStatus status = RangeCalls.findRange(fault, key);
          range.set(status);
          return status.getState() == RangeState.SERVING && status.getStandby().getIsReady();
        });
    RangeStatus status = requireNonNull(range.get());
    return new Target(
        key,
        fault.cluster.getNode(status.getServer()),
        fault.cluster.getNode(status.getStandby().getServer()));
  }
}
