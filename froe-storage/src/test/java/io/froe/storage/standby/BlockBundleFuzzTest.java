package io.froe.storage.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.froe.simulation.Fuzzer;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockBundleFuzzTest {
  @Test
  void readsOrRejectsMutatedBundles() throws IOException {
    byte[] block = new byte[100];
    new Random(1).nextBytes(block);
    BlockBundle builder = new BlockBundle();
    for (int length = 20; length <= block.length; length += 20) {
      builder.addBlock(block, length);
    }
    byte[] valid = builder.finishBundle().toByteArray();
    Fuzzer.runSeeds(
        10_000,
        random -> {
          byte[] bundle = Fuzzer.mutateOrTruncateBytes(valid, random);
          return () ->
              BlockBundle.readBlocks(
                  bundle,
                  bundle.length,
                  new byte[BlockBundle.getContentLength(ByteString.copyFrom(bundle))],
                  (bytes, offset, length) ->
                      assertThat(length).isBetween(1, bytes.length - offset));
        });
  }
}
