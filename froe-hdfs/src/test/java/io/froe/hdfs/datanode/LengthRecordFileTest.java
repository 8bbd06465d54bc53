package io.froe.hdfs.datanode;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.hdfs.datanode.LengthRecordFile.LengthRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.hadoop.hdfs.ExtendedBlockId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LengthRecordFileTest {
  private static final ExtendedBlockId BLOCK_ID = new ExtendedBlockId(1, "pool");

  @TempDir private Path dataDirectory;

  @Test
  void keepsTheLastRecordUntilItIsDeleted() throws IOException {
    LengthRecordFile recordFile = new LengthRecordFile(dataDirectory, BLOCK_ID);
    LengthRecord lastRecord = new LengthRecord(1024, /* isFinal= */ true);
    recordFile.storeRecord(new LengthRecord(512, /* isFinal= */ false));
    recordFile.storeRecord(lastRecord);
    assertThat(new LengthRecordFile(dataDirectory, BLOCK_ID).findRecord()).hasValue(lastRecord);

    recordFile.deleteRecord();
    assertThat(recordFile.findRecord()).isEmpty();
  }

  @Test
  void treatsATruncatedOrCorruptRecordAsAbsent() throws IOException {
    LengthRecordFile recordFile = new LengthRecordFile(dataDirectory, BLOCK_ID);
    recordFile.storeRecord(new LengthRecord(512, /* isFinal= */ false));
    Path file = dataDirectory.resolve("froe-replica-lengths/pool_1");
    byte[] intactBytes = Files.readAllBytes(file);

    for (int offset = 0; offset < intactBytes.length; offset++) {
      Files.write(file, Arrays.copyOf(intactBytes, offset));
      assertThat(recordFile.findRecord()).isEmpty();
      byte[] corruptBytes = intactBytes.clone();
      corruptBytes[offset] ^= 1;
      Files.write(file, corruptBytes);
      assertThat(recordFile.findRecord()).isEmpty();
    }
  }
}
