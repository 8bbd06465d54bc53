package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.BrokenInputStream;
import org.apache.hadoop.hdfs.protocol.Block;
import org.apache.hadoop.hdfs.server.datanode.FinalizedReplica;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.LengthInputStream;
import org.junit.jupiter.api.Test;

class OpenReplicaScannerTest {
  @Test
  void countsAReadErrorAsDamage() throws IOException {
    FinalizedReplica replica =
        new FinalizedReplica(new Block(1), null, null) {
          @Override
          public InputStream getDataInputStream(long offset) {
            return new BrokenInputStream();
          }

          @Override
          public LengthInputStream getMetadataInputStream(long offset) {
            return new LengthInputStream(new BrokenInputStream(), 11);
          }
        };

    assertThat(OpenReplicaScanner.isPartIntact(replica, 0, 512)).isFalse();
  }
}
