package io.froe.storage.logsplit;

import com.google.protobuf.ByteString;
import io.froe.simulation.Fuzzer;
import io.froe.storage.cell.EntryType;
import io.froe.storage.row.SourceExerciser;
import io.froe.storage.token.TokenTable;
import io.froe.storage.token.WriteToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PieceFuzzTest {
  private static final byte[] BLOCK =
      TestEdits.createBlock(
          LongStream.rangeClosed(1, 12)
              .mapToObj(
                  counter ->
                      TestEdits.createEdit(
                          5,
                          counter,
                          ByteString.copyFromUtf8("row" + counter % 2),
                          EntryType.PUT,
                          counter % 4,
                          counter % 3 == 0
                              ? null
                              : new WriteToken(counter % 5, counter, counter % 2, 0, 0)))
              .toList());

  @Test
  void replaysOrRejectsMutatedEditsWithValidChecksum() throws IOException {
    Fuzzer.runSeeds(
        10_000,
        random -> {
          byte[] block = Fuzzer.mutateOrTruncateBytes(BLOCK, random);
          if (block.length >= PieceBlock.HEADER_LENGTH) {
            PieceBlock.writeHeader(block, block.length);
          }
          return random.nextInt(8) == 0
              ? () -> {
                BlockDecoder estimator = new BlockDecoder();
                estimator.openBlock(block, 0, block.length);
                estimator.estimateEntryBytes();
              }
              : () -> replayBlock(block, 0, block.length);
        });
  }

  @Test
  void restoresOrRejectsMutatedFrames() throws IOException {
    ByteArrayOutputStream valid = new ByteArrayOutputStream();
    new BlockCompressor(valid::write).compressBlock(BLOCK, 0, BLOCK.length);
    Fuzzer.runSeeds(
        10_000,
        random -> {
          byte[] frame = Fuzzer.mutateOrTruncateBytes(valid.toByteArray(), random);
          return () ->
              new BlockCompressor(PieceFuzzTest::replayBlock)
                  .decompressBlock(frame, 0, frame.length);
        });
  }

  @Test
  void parsesOrRejectsMutatedTokenTables() throws IOException {
    BlockDecoder decoder = new BlockDecoder();
    decoder.decodeBlock(BLOCK, 0, BLOCK.length);
    byte[] valid = decoder.getTokens().toByteString().toByteArray();
    Fuzzer.runSeeds(
        10_000,
        random -> {
          ByteString bytes = ByteString.copyFrom(Fuzzer.mutateOrTruncateBytes(valid, random));
          return () -> {
            TokenTable tokens = new TokenTable();
            tokens.mergeFrom(TokenTable.parseUnflushed(bytes));
            TokenTable.parseFrom(tokens.toByteString());
          };
        });
  }

  private static void replayBlock(byte[] block, int offset, int length) throws IOException {
    BlockDecoder decoder = new BlockDecoder();
    decoder.decodeBlock(block, offset, length);
    Segment segment = new Segment(/* memoryBudget= */ 1 << 20);
    segment.addEntries(decoder.getBatch());
    SourceExerciser.resolveEntries(segment.sortEntries());
    TokenTable.parseFrom(decoder.getTokens().toByteString());
  }
}
