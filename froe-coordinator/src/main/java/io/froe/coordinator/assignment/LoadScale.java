package io.froe.coordinator.assignment;

import io.froe.coordinator.catalog.CatalogServer;
import java.util.List;

/**
 * Combines range count and operation rate into one weight. With a single quantity to even out, no
 * move for one goal can undo a move for the other.
 */
record LoadScale(double weightPerRange, double weightPerOperation) {
  /** The weight of a server's mean load, where its mean range count weighs 1. */
  static final double LOAD_FACTOR = 4;

  /** Creates the scale for {@code servers}, which is not empty. */
  static LoadScale createScale(List<CatalogServer> servers, LoadTracker loads, double minLoad) {
    double rangeCount = 0;
    double rate = 0;
    for (CatalogServer server : servers) {
      rangeCount += server.getRangeIds().size();
      rate += loads.getServerRate(server.getIncarnation());
    }
    return new LoadScale(
        servers.size() / Math.max(1, rangeCount),
        LOAD_FACTOR / Math.max(minLoad, rate / servers.size()));
  }

  double weighRange(RangeLoad load) {
    return weightPerRange + weightPerOperation * load.operationsPerSecond;
  }

  double weighServer(CatalogServer server, LoadTracker loads) {
    return weightPerRange * server.getRangeIds().size()
        + weightPerOperation * loads.getServerRate(server.getIncarnation());
  }
}
