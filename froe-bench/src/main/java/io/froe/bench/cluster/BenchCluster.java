package io.froe.bench.cluster;

import io.froe.bench.driver.EntryWriter;
import io.froe.bench.driver.TableDriver;
import io.froe.cli.cluster.LocalCluster;
import io.froe.protocol.RecoveryStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The processes of the store under test. Closing it stops them and deletes their data. */
public interface BenchCluster extends AutoCloseable {
  TableDriver getDriver();

  /** Returns a driver that writes and reads with Google's Java client, through one server. */
  default TableDriver getGoogleClientDriver() throws IOException {
    throw new IOException("--google-client needs a Froe cluster that the benchmark starts");
  }

  /** Returns the client of one of the two drivers, which the cluster closes. */
  default EntryWriter getEntryWriter(boolean usesGoogleClient) throws IOException {
    throw new IOException("this benchmark needs a Froe cluster of its own");
  }

  /** Returns the endpoints of the servers, for further clients of the driver's table. */
  default List<String> getEndpoints() throws IOException {
    throw new IOException("a further client needs a Froe cluster that the benchmark has started");
  }

  /** Returns what another site calls: Froe's servers, or HBase's ZooKeeper and then the rest. */
  default List<String> getSiteEndpoints() throws IOException {
    return getEndpoints();
  }

  /** Returns further clients of the table, which the caller closes; none if it cannot. */
  default List<TableDriver> openDrivers(int count) {
    return List.of();
  }

  /** Returns the process ids of every role, including HDFS and ZooKeeper. */
  List<Long> getProcessIds() throws IOException;

  long getServerProcessId(int serverIndex) throws IOException;

  long getDataNodeProcessId(int dataNodeIndex) throws IOException;

  long getActiveCoordinatorProcessId() throws IOException;

  /** Returns the store's own account of a server's recovery, if it has one. */
  Optional<RecoveryStatus> findRecovery(int serverIndex);

  /** Returns a server's Prometheus metrics by name and labels; none if it reports none. */
  default Map<String, Double> readServerMetrics(int serverIndex) {
    return Map.of();
  }

  /** Returns the processes of a Froe cluster that this run has started. */
  default LocalCluster getLocalCluster() throws IOException {
    throw new IOException("this benchmark needs a Froe cluster of its own");
  }

  /**
   * Delays each later response of the NameNodes; see {@link ClusterOptions#enableNameNodeProxies}.
   */
  default void delayNameNodeResponses(Duration delay) throws IOException {
    throw new IOException("--namenode-delay needs a Froe cluster that the benchmark starts");
  }

  @Override
  void close() throws IOException;
}
