package io.froe.ingest;

import com.google.rpc.Code;
import io.froe.client.routing.RoutingTable;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.FroeException;
import io.froe.metrics.MetricStore;
import io.froe.protocol.TableDescriptor;
import io.froe.protocol.metrics.MetricTables;
import io.froe.runtime.ClusterClock;
import io.froe.runtime.Environment;
import io.froe.runtime.memory.MemoryPool;
import io.froe.server.TableServer;
import io.froe.server.scheduling.TrackedRequest;
import java.util.List;
import java.util.function.Function;

/** What all requests of one server share. */
record Backend(
    Environment environment,
    MetricStore store,
    RoutingTable routingTable,
    MemoryPool memory,
    ClusterClock clock,
    Function<String, TrackedRequest> requestTracker) {

  static Backend create(Environment environment, TableServer.DataAccess access) {
    return new Backend(
        environment,
        new MetricStore(
            environment,
            access.dispatcher(),
            access.memory(),
            access.clock(),
            access.isTableSuspended()),
        access.dispatcher().getRoutingTable(),
        access.memory(),
        access.clock(),
        access::trackRequest);
  }

  List<String> listMetricsTables() {
    return routingTable.getTables().stream()
        .map(TableRoutes::getTable)
        .filter(MetricTables::isMetricTable)
        .map(TableDescriptor::getName)
        .toList();
  }

  /** Returns the full name of a table, given that or its last part. */
  String resolveTable(String name) throws FroeException {
    if (name.contains("/tables/")) {
      return name;
    }
    String suffix = "/tables/" + name;
    List<String> matches =
        listMetricsTables().stream().filter(table -> table.endsWith(suffix)).toList();
    if (matches.isEmpty()) {
      throw routingTable.getVersion() == null
          ? new FroeException(Code.UNAVAILABLE, "this server has no routes yet")
          : new FroeException(
              Code.NOT_FOUND,
              "this server knows no metrics table="
                  + name
                  + "; `froe table create TABLE --metrics` creates one");
    }
    if (matches.size() > 1) {
      throw new FroeException(
          Code.FAILED_PRECONDITION, "table=" + name + " is ambiguous; use one of " + matches);
    }
    return matches.get(0);
  }
}
