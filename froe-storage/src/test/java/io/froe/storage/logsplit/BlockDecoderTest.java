package io.froe.storage.logsplit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import io.froe.storage.cell.EntryType;
import io.froe.storage.token.WriteToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BlockDecoderTest {
  private static final byte[] BLOCK =
      TestEdits.createBlock(
          LongStream.rangeClosed(1, 4)
              .mapToObj(
                  counter ->
                      TestEdits.createEdit(
                          5,
                          counter,
                          ByteString.copyFromUtf8("row"),
                          EntryType.PUT,
                          0,
                          new WriteToken(9, counter, 1, 0, 0)))
              .toList());

  private final BlockDecoder decoder = new BlockDecoder();

  @Test
  void decodesARepeatedCounterOnce() throws IOException {
    BlockDecoder decoded = TestEdits.decodePuts(5, 3, 4, 5, 4, 5, 6, 1, 2, 3, 9);

    assertThat(decoded.getEntryCount()).isEqualTo(7);
    assertThat(decoded.getCounters().asRanges())
        .containsExactly(Range.closedOpen(1L, 7L), Range.closedOpen(9L, 10L));
  }

  @Test
  void omitsSkippedCounters() throws IOException {
    BlockDecoder decoded = TestEdits.decodePuts(5, 1, 2, 3, 4, 5, 6);

    decoded.decodeExcept(ImmutableRangeSet.of(Range.closedOpen(3L, 5L)));

    assertThat(decoded.getEntryCount()).isEqualTo(4);
    assertThat(decoded.getCounters().asRanges())
        .containsExactly(Range.closedOpen(1L, 3L), Range.closedOpen(5L, 7L));
  }

  @Test
  void rejectsABlockOfTwoEpochs() {
    assertThatIOException()
        .isThrownBy(
            () ->
                TestEdits.decodeRecords(
                    List.of(TestEdits.createPut(5, 1), TestEdits.createPut(6, 2))))
        .withMessageContaining("epoch=6");
  }

  @Test
  void rejectsEveryTruncationAndEveryFlippedBit() {
    for (int length = 0; length < BLOCK.length; length++) {
      byte[] truncated = Arrays.copyOf(BLOCK, length);
      assertThatIOException().isThrownBy(() -> decoder.decodeBlock(truncated, 0, truncated.length));
    }
    for (int bit = 0; bit < Byte.SIZE * BLOCK.length; bit++) {
      byte[] damaged = BLOCK.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThatIOException()
          .isThrownBy(() -> decoder.decodeBlock(damaged, 0, damaged.length))
          .withMessageContaining("actualChecksum");
    }
  }

  @Test
  void restoresACompressedBlockOrRejectsIt() throws IOException {
    byte[][] frame = {null};
    new BlockCompressor((bytes, offset, length) -> frame[0] = Arrays.copyOf(bytes, length))
        .compressBlock(BLOCK, 0, BLOCK.length);
    BlockCompressor decompressor = new BlockCompressor(decoder::decodeBlock);

    decompressor.decompressBlock(frame[0], 0, frame[0].length);

    assertThat(decoder.getEntryCount()).isEqualTo(4);
    for (int length = 0; length < frame[0].length; length++) {
      byte[] truncated = Arrays.copyOf(frame[0], length);
      assertThatIOException()
          .isThrownBy(() -> decompressor.decompressBlock(truncated, 0, truncated.length));
    }
  }

  @Test
  void decodesOrRejectsRandomContentWithAValidChecksum() {
    Random random = new Random(1);
    int rejectedCount = 0;
    int roundCount = 20_000;
    for (int round = 0; round < roundCount; round++) {
      byte[] block = Arrays.copyOf(BLOCK, BLOCK.length - (round % 4 == 0 ? random.nextInt(60) : 0));
      for (int i = random.nextInt(4); i >= 0; i--) {
        block[random.nextInt(block.length)] = (byte) random.nextInt();
      }
      PieceBlock.writeHeader(block, block.length);
      try {
        decoder.decodeBlock(block, 0, block.length);
        Segment segment = new Segment(/* memoryBudget= */ 1 << 20);
        segment.addEntries(decoder.getBatch());
        segment.sortEntries();
        assertThat(segment.getMemoryBytes()).isLessThan(10L * BLOCK.length);
      } catch (IOException e) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isStrictlyBetween(0, roundCount);
  }
}
