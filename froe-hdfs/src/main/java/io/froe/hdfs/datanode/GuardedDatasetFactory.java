package io.froe.hdfs.datanode;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.StorageLocation;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;

/** Creates HDFS's own dataset, with the overrides of {@link GuardedDataset}. */
public final class GuardedDatasetFactory extends FsDatasetSpi.Factory<FsDatasetSpi<?>> {
  /** The Hadoop property that names the parent directory of {@link SyncedLengths}. */
  public static final String SYNCED_LENGTH_DIRECTORY = "froe.synced-length-directory";

  /** The Hadoop property that lets a replica without a noted length seal a log alone. */
  public static final String TRUSTS_UNVERIFIED_REPLICAS = "froe.trust-unverified-replicas";

  /** The Hadoop property with the period of {@link GradualDeleter}. */
  public static final String DELETION_PERIOD_MILLIS = "froe.deletion-period-millis";

  @SuppressWarnings("rawtypes") // A class literal has no type argument.
  static final MethodOverrides<FsDatasetSpi, GuardedDataset> DATASET_OVERRIDES =
      new MethodOverrides<>(FsDatasetSpi.class, GuardedDataset.class);

  @Override
  public FsDatasetSpi<?> newInstance(
      DataNode dataNode, DataStorage storage, Configuration configuration) throws IOException {
    FsDatasetSpi.Factory<?> factory = new FsDatasetFactory();
    FsDatasetSpi<?> dataset = factory.newInstance(dataNode, storage, configuration);
    SyncedLengths lengths =
        new SyncedLengths(
            Path.of(configuration.get(SYNCED_LENGTH_DIRECTORY)), dataNode.getDatanodeUuid());
    ReplicaFence fence =
        new ReplicaFence(
            dataset, lengths, configuration.getBoolean(TRUSTS_UNVERIFIED_REPLICAS, false));
    SyncDelayMonitor delayMonitor = new SyncDelayMonitor(Ticker.systemTicker());
    for (StorageLocation location : DataNode.getStorageLocations(configuration)) {
      GradualDeleter.deleteRemainingFiles(Path.of(location.getUri()));
      delayMonitor.startProbing(Path.of(location.getUri()));
    }
    GradualDeleter deleter =
        new GradualDeleter(Duration.ofMillis(configuration.getLong(DELETION_PERIOD_MILLIS, 0)));
    deleter.startDeleting();
    AbandonedReplicaReporter reporter = new AbandonedReplicaReporter(dataNode, dataset);
    reporter.startReporting();
    CatalogReserve reserve = new CatalogReserve(configuration);
    reserve.startAllocating(dataset);
    return DATASET_OVERRIDES.createProxy(
        dataset, new GuardedDataset(dataset, fence, delayMonitor, reporter, deleter, reserve));
  }
}
