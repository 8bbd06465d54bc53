package io.froe.hdfs.datanode;

import java.io.IOException;
import org.apache.hadoop.hdfs.ExtendedBlockId;

/** Refuses a sync of a fenced replica, which ends its pipeline. */
public final class FencedReplicaException extends IOException {
  FencedReplicaException(ExtendedBlockId blockId) {
    super("the replica of block=" + blockId + " is fenced");
  }
}
