package io.froe.hdfs.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ticker;
import io.froe.runtime.Environment;
import io.froe.runtime.Failures;
import io.froe.runtime.process.DaemonThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The NameNode's list of live DataNodes. A report costs the NameNode as much as tens of other
 * calls, and a rack's loss makes many servers need one at once. So concurrent callers share one
 * fetch, and use the expired report if that fetch is late. Thread-safe.
 */
final class DataNodeReportCache {
  static final Duration LIFETIME = Duration.ofSeconds(10);

  /** A node that returns to service may be the only alternative to one that has failed. */
  static final Duration LIFETIME_WITH_RETIRED_NODE = Duration.ofSeconds(1);

  private static final Logger logger = LoggerFactory.getLogger(DataNodeReportCache.class);

  /** {@code isDenied} if this user may not list DataNodes. */
  record Report(List<DatanodeInfo> nodes, boolean isDenied) {}

  /** {@code usableReport} completes with {@code result}, or earlier with the expired report. */
  private record Fetch(
      long startNanos, CompletableFuture<Report> result, CompletableFuture<Report> usableReport) {}

  private final DFSClient client;
  private final Duration refreshTimeout;
  private final Ticker ticker;
  private volatile Report lastReport = new Report(List.of(), /* isDenied= */ false);
  private @Nullable Fetch lastFetch;
  private long lastSuccessfulStartNanos;

  DataNodeReportCache(DFSClient client, Duration refreshTimeout, Ticker ticker) {
    this.client = client;
    this.refreshTimeout = refreshTimeout;
    this.ticker = ticker;
    lastSuccessfulStartNanos = ticker.read();
  }

  /** Blocks for at most {@code refreshTimeout} if the last fetch has succeeded. */
  Report getReport() throws IOException {
    Fetch fetch = getCurrentFetch();
    return Failures.joinFuture(fetch.result.isDone() ? fetch.result : fetch.usableReport);
  }

  /** Does not block, and has no nodes before the first fetch. */
  Report getLastReport() {
    return lastReport;
  }

  /** Makes {@link #getReport} wait for a fetch that starts after this call. */
  synchronized void invalidateReport() {
    lastFetch = null;
  }

  private synchronized Fetch getCurrentFetch() {
    if (lastFetch == null || lastFetch.result.isCompletedExceptionally()) {
      lastFetch = startFetch(/* hasFallback= */ false);
    } else if (lastFetch.result.isDone()
        && ticker.read() - lastFetch.startNanos >= getLifetime().toNanos()) {
      lastFetch = startFetch(/* hasFallback= */ true);
    }
    return lastFetch;
  }

  private Duration getLifetime() {
    return lastReport.nodes.stream().allMatch(DatanodeInfo::isInService)
        ? LIFETIME
        : LIFETIME_WITH_RETIRED_NODE;
  }

  private Fetch startFetch(boolean hasFallback) {
    long startNanos = ticker.read();
    Report fallback = lastReport;
    CompletableFuture<Report> result =
        Environment.submitTask(
            task -> DaemonThreads.startThread("froe-hdfs-report", task),
            () -> {
              CallerContext.setCurrent(hasFallback ? BackgroundCalls.CONTEXT : null);
              Report report = fetchReport();
              storeReport(startNanos, report);
              return report;
            });
    return new Fetch(
        startNanos,
        result,
        hasFallback
            ? result.copy().completeOnTimeout(fallback, refreshTimeout.toNanos(), NANOSECONDS)
            : result);
  }

  private synchronized void storeReport(long startNanos, Report report) {
    if (report.isDenied && !lastReport.isDenied) {
      logger.warn("This user may not list DataNodes, so the NameNode alone places replicas");
    }
    if (startNanos - lastSuccessfulStartNanos >= 0) {
      lastSuccessfulStartNanos = startNanos;
      lastReport = report;
    }
  }

  private Report fetchReport() throws IOException {
    try {
      return new Report(
          List.of(client.datanodeReport(DatanodeReportType.LIVE)), /* isDenied= */ false);
    } catch (RemoteException e) {
      if (e.unwrapRemoteException() instanceof AccessControlException) {
        return new Report(List.of(), /* isDenied= */ true);
      }
      throw e;
    }
  }
}
