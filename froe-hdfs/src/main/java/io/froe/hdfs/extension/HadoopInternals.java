package io.froe.hdfs.extension;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.hadoop.ha.ActiveStandbyElector;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.qjournal.client.QuorumJournalManager;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockInfo;
import org.apache.hadoop.hdfs.server.blockmanagement.BlockManager;
import org.apache.hadoop.hdfs.server.blockmanagement.CorruptReplicasMap;
import org.apache.hadoop.hdfs.server.blockmanagement.DatanodeDescriptor;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.namenode.FSEditLog;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.JournalSet;
import org.apache.hadoop.hdfs.server.namenode.TransferFsImage;
import org.apache.hadoop.ipc.Server;
import org.apache.hadoop.util.VersionInfo;
import org.jspecify.annotations.Nullable;

/** Every non-public member of Hadoop that Froe reaches by reflection. Thread-safe. */
public final class HadoopInternals {
  public static final InternalField ELECTOR_SESSION =
      findField(ActiveStandbyElector.class, "zkClient");
  public static final InternalField IMAGE_TRANSFER_TIMEOUT =
      findField(TransferFsImage.class, "timeout");
  public static final InternalMethod GET_LEASE_MANAGER =
      findMethod(FSNamesystem.class, "getLeaseManager");
  public static final InternalMethod LOG_TIMES =
      findMethod(FSEditLog.class, "logTimes", String.class, long.class, long.class);
  public static final InternalField RESPONSE_WAIT_COUNT =
      findField(Server.Call.class, "responseWaitCount");
  public static final InternalMethod NOTIFY_RECEIVING_BLOCK =
      findMethod(DataNode.class, "notifyNamenodeReceivingBlock", ExtendedBlock.class, String.class);

  public static final InternalMethod GET_JOURNAL_MANAGERS =
      findMethod(JournalSet.class, "getJournalManagers");
  public static final InternalField JOURNAL_CONFIGURATION =
      findField(QuorumJournalManager.class, "conf");
  public static final InternalField JOURNAL_URI = findField(QuorumJournalManager.class, "uri");
  public static final InternalField JOURNAL_NAMESPACE =
      findField(QuorumJournalManager.class, "nsInfo");
  public static final InternalField JOURNAL_NAME_SERVICE =
      findField(QuorumJournalManager.class, "nameServiceId");
  public static final InternalField JOURNAL_LOGGERS =
      findField(QuorumJournalManager.class, "loggers");
  public static final InternalField LOGGERS_EPOCH =
      findField(JOURNAL_LOGGERS.field.getType(), "myEpoch");

  public static final InternalField CORRUPT_REPLICAS =
      findField(BlockManager.class, "corruptReplicas");
  public static final InternalMethod GET_CORRUPT_BLOCKS =
      findMethod(CorruptReplicasMap.class, "getCorruptBlocksSet");
  public static final InternalMethod REMOVE_CORRUPTION_REPORT =
      findMethod(
          CorruptReplicasMap.class,
          "removeFromCorruptReplicasMap",
          BlockInfo.class,
          DatanodeDescriptor.class);
  public static final InternalMethod UPDATE_RECONSTRUCTIONS =
      findMethod(
          BlockManager.class, "updateNeededReconstructions", BlockInfo.class, int.class, int.class);
  public static final InternalMethod INVALIDATE_REPLICA =
      findMethod(BlockManager.class, "addToInvalidates", Block.class, DatanodeInfo.class);

  public static final InternalField COMMON_VERSION_INFO =
      findField(VersionInfo.class, "COMMON_VERSION_INFO");
  public static final InternalField VERSION_PROPERTIES = findField(VersionInfo.class, "info");

  /** An accessible field. */
  public record InternalField(Field field) {
    public Object readValue(@Nullable Object target) {
      try {
        return field.get(target);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot read " + field, e);
      }
    }

    public void writeStaticValue(Object value) {
      try {
        field.set(null, value);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot write " + field, e);
      }
    }
  }

  /** An accessible method that declares no checked exception. */
  public record InternalMethod(Method method) {
    @CanIgnoreReturnValue
    public Object invokeMethod(Object target, Object... arguments) {
      try {
        return method.invoke(target, arguments);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("the call of " + method + " failed", e);
      }
    }
  }

  private HadoopInternals() {}

  /** Initializes this class, so that a missing member fails a daemon's start and not a recovery. */
  public static void resolveMembers() {}

  private static InternalField findField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return new InternalField(field);
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type + " lacks field=" + name, e);
    }
  }

  private static InternalMethod findMethod(Class<?> type, String name, Class<?>... parameterTypes) {
    try {
      Method method = type.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return new InternalMethod(method);
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type + " lacks method=" + name, e);
    }
  }
}
