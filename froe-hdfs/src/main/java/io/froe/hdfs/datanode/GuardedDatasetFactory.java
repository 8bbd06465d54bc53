package io.froe.hdfs.datanode;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.LocalReplica;
import org.apache.hadoop.hdfs.server.datanode.ReplicaHandler;
import org.apache.hadoop.hdfs.server.datanode.ReplicaInPipeline;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.ReplicaOutputStreams;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.jspecify.annotations.Nullable;

/**
 * Creates HDFS's own dataset, connected to a {@link RecoveryGuard} and its {@link SyncedLengths}.
 */
public final class GuardedDatasetFactory extends FsDatasetSpi.Factory<FsDatasetSpi<?>> {
  /** The Hadoop property that names the parent directory of {@link SyncedLengths}. */
  public static final String SYNCED_LENGTH_DIRECTORY = "froe.synced-length-directory";

  /** The Hadoop property that lets an unverified replica be recovered without its peers. */
  public static final String TRUSTS_UNVERIFIED_REPLICAS = "froe.trust-unverified-replicas";

  /** The Hadoop property with the period of {@link GradualDeleter}. */
  public static final String DELETION_PERIOD_MILLIS = "froe.deletion-period-millis";

  private record Interceptor(
      FsDatasetSpi<?> dataset, RecoveryGuard guard, SyncedLengths lengths, GradualDeleter deleter) {
    @Nullable Object invokeDataset(Method method, Object[] arguments) throws Throwable {
      switch (method.getName()) {
        case "getReplicaVisibleLength" -> {
          return guard.getReportedLength((ExtendedBlock) arguments[0]);
        }
        case "createRbw" -> {
          Object handler = requireNonNull(invokeMethod(dataset, method, arguments));
          return wrapHandler((ReplicaHandler) handler, (ExtendedBlock) arguments[2]);
        }
        case "finalizeBlock", "updateReplicaUnderRecovery" -> {
          Object result = invokeMethod(dataset, method, arguments);
          ExtendedBlock block = (ExtendedBlock) arguments[0];
          guard.forgetReplica(block);
          return result;
        }
        case "invalidate" -> {
          if (arguments[1] instanceof Block[] blocks) {
            for (Block block : blocks) {
              lengths.deleteLength((String) arguments[0], block.getBlockId());
              deferDeletion((String) arguments[0], block.getBlockId());
            }
          }
        }
        case "initReplicaRecovery" -> guard.checkParticipation((RecoveringBlock) arguments[0]);
        default -> {}
      }
      return invokeMethod(dataset, method, arguments);
    }

    @SuppressWarnings("deprecation") // No other method returns a replica in any state.
    private void deferDeletion(String blockPoolId, long blockId) {
      if (dataset.getReplica(blockPoolId, blockId) instanceof LocalReplica replica) {
        deleter.addFile(Path.of(replica.getVolume().getBaseURI()), Path.of(replica.getBlockURI()));
      }
    }

    private ReplicaHandler wrapHandler(ReplicaHandler handler, ExtendedBlock block) {
      LocalReplica replica = (LocalReplica) handler.getReplica();
      ReplicaInPipeline recordingReplica =
          Reflection.newProxy(
              ReplicaInPipeline.class,
              (proxy, method, arguments) -> {
                Object result = invokeMethod(replica, method, arguments);
                return result instanceof ReplicaOutputStreams streams
                    ? new RecordingStreams(streams, replica, block.getBlockPoolId(), lengths)
                    : result;
              });
      return new ReplicaHandler(recordingReplica, /* reference= */ null) {
        @Override
        public void close() throws IOException {
          handler.close();
        }
      };
    }
  }

  @Override
  public FsDatasetSpi<?> newInstance(
      DataNode dataNode, DataStorage storage, Configuration configuration) throws IOException {
    FsDatasetSpi.Factory<?> factory = new FsDatasetFactory();
    FsDatasetSpi<?> dataset = factory.newInstance(dataNode, storage, configuration);
    SyncedLengths lengths =
        new SyncedLengths(
            Path.of(configuration.get(SYNCED_LENGTH_DIRECTORY)), dataNode.getDatanodeUuid());
    RecoveryGuard guard =
        new RecoveryGuard(
            dataset,
            lengths,
            new ReplicaPeers(dataNode, configuration),
            configuration.getBoolean(TRUSTS_UNVERIFIED_REPLICAS, false));
    DataNode.getStorageLocations(configuration)
        .forEach(location -> GradualDeleter.removeLeftovers(Path.of(location.getUri())));
    GradualDeleter deleter =
        new GradualDeleter(Duration.ofMillis(configuration.getLong(DELETION_PERIOD_MILLIS, 0)));
    deleter.startDeleting();
    Interceptor interceptor = new Interceptor(dataset, guard, lengths, deleter);
    return Reflection.newProxy(
        FsDatasetSpi.class,
        (proxy, method, arguments) -> interceptor.invokeDataset(method, arguments));
  }

  private static @Nullable Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
