package io.froe.bench.cluster;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the CPU time of processes. One that has exited counts with its last reading. */
public final class CpuMeter {
  private final List<Long> processIds;
  private final Map<Long, Duration> timesByProcessId = new HashMap<>();

  public CpuMeter(List<Long> processIds) {
    this.processIds = processIds;
  }

  public synchronized double readCpuSeconds() {
    for (long processId : processIds) {
      ProcessHandle.of(processId)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(time -> timesByProcessId.put(processId, time));
    }
    return timesByProcessId.values().stream().mapToLong(Duration::toMillis).sum() / 1000.0;
  }
}
