package io.froe.hdfs.namenode;

import io.froe.hdfs.extension.HadoopInternals;
import org.apache.hadoop.hdfs.server.namenode.FSNamesystem;
import org.apache.hadoop.hdfs.server.namenode.LeaseManager;

/**
 * Keeps a NameNode from starting lease recovery for the open files of a dead writer. Such a file
 * stays open until Froe has copied and deleted it.
 */
public final class LeaseExpiry {
  private LeaseExpiry() {}

  /** Hadoop has no property for the soft limit, and reads the hard one only from XML files. */
  public static void disableExpiry(FSNamesystem namesystem) {
    LeaseManager leases = (LeaseManager) HadoopInternals.GET_LEASE_MANAGER.invokeMethod(namesystem);
    leases.setLeasePeriod(Long.MAX_VALUE, Long.MAX_VALUE);
  }
}
