package io.froe.cli.datanode;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.jspecify.annotations.Nullable;

/** Creates HDFS's own dataset, with a {@link RecoveryGuard} in front of two of its methods. */
public final class GuardedDatasetFactory extends FsDatasetSpi.Factory<FsDatasetSpi<?>> {
  @Override
  public FsDatasetSpi<?> newInstance(
      DataNode dataNode, DataStorage storage, Configuration configuration) throws IOException {
    FsDatasetSpi.Factory<?> factory = new FsDatasetFactory();
    FsDatasetSpi<?> dataset = factory.newInstance(dataNode, storage, configuration);
    RecoveryGuard guard = new RecoveryGuard(dataNode, dataset, configuration);
    return Reflection.newProxy(
        FsDatasetSpi.class,
        (proxy, method, arguments) -> invokeMethod(dataset, guard, method, arguments));
  }

  private static @Nullable Object invokeMethod(
      FsDatasetSpi<?> dataset, RecoveryGuard guard, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("getReplicaVisibleLength")) {
      return guard.getReportedLength((ExtendedBlock) arguments[0]);
    }
    if (method.getName().equals("initReplicaRecovery")) {
      guard.checkParticipation((RecoveringBlock) arguments[0]);
    }
    try {
      return method.invoke(dataset, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
