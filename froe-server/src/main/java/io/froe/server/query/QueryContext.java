package io.froe.server.query;

import com.google.common.primitives.Longs;
import io.froe.client.dispatch.Dispatcher;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.Settings;
import io.froe.server.routing.CoordinatorRoutes;
import io.froe.server.scheduling.ApiSettings;
import io.froe.sql.api.QueryCompiler;
import io.froe.storage.range.context.WorkTracker;

/** What the queries of one server share. */
record QueryContext(
    Environment environment,
    Settings settings,
    Dispatcher dispatcher,
    CoordinatorRoutes routes,
    QueryCompiler compiler,
    ClusterClock clock,
    WorkTracker workTracker,
    QueryScheduler scheduler) {
  static final int MAX_PARALLELISM = 256;

  long getPageBytes() {
    return Math.max(1, settings.get(ApiSettings.PAGE_SIZE));
  }

  /** Returns the number of ranges that one query may read at the same time. */
  int getMaxParallelism() {
    long serverCount = dispatcher.getRoutingTable().getServers().size();
    return (int)
        Longs.constrainToRange(
            serverCount * settings.get(QuerySettings.PAGES_PER_SERVER), 1, MAX_PARALLELISM);
  }
}
