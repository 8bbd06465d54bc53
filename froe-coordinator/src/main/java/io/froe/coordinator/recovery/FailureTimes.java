package io.froe.coordinator.recovery;

import io.froe.coordinator.session.ServerSession;
import io.froe.coordinator.session.SessionListener;
import io.froe.protocol.Heartbeat;
import io.froe.runtime.Environment;
import io.froe.runtime.RuntimeSettings;
import io.froe.runtime.Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Estimates when each server stopped working, for status output. Confined to the event loop. */
public final class FailureTimes implements SessionListener {
  private final Environment environment;
  private final long maxHeartbeatGapMicros;
  private final Map<Long, Long> lastWorkingMicrosByIncarnation = new HashMap<>();

  public FailureTimes(Environment environment, Settings settings) {
    this.environment = environment;
    maxHeartbeatGapMicros =
        TimeUnit.MICROSECONDS.convert(settings.get(RuntimeSettings.HEARTBEAT_INTERVAL)) * 3 / 2;
  }

  @Override
  public void onHeartbeat(ServerSession session, Heartbeat heartbeat) {
    lastWorkingMicrosByIncarnation.put(
        session.getIncarnation(),
        environment.getWallMicros() - 1000 * heartbeat.getLogStallMillis());
  }

  void recordLastAnswer(long incarnation, long wallMicros) {
    lastWorkingMicrosByIncarnation.putIfAbsent(incarnation, wallMicros);
  }

  /**
   * Returns the wall clock time at which a server that is being fenced failed: that of its last
   * heartbeat with a working log, or now if none is overdue. Returns 0 if neither it nor a witness
   * has reported.
   */
  long takeFailureMicros(long incarnation) {
    Long lastMicros = lastWorkingMicrosByIncarnation.remove(incarnation);
    if (lastMicros == null) {
      return 0;
    }
    long nowMicros = environment.getWallMicros();
    return nowMicros - lastMicros > maxHeartbeatGapMicros ? lastMicros : nowMicros;
  }
}
