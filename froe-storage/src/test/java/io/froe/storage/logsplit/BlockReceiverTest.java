package io.froe.storage.logsplit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.froe.runtime.Settings;
import io.froe.runtime.SystemEnvironment;
import io.froe.runtime.memory.MemoryBudget;
import io.froe.runtime.memory.MemoryPlan;
import io.froe.runtime.memory.MemoryPool;
import io.froe.runtime.memory.MemoryUse;
import io.froe.storage.cell.Bytes;
import io.froe.storage.cell.EntryType;
import io.froe.storage.edit.EditEncoder;
import io.froe.storage.edit.InvalidRequestException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockReceiverTest {
  private final SystemEnvironment environment = SystemEnvironment.createEmbedded();
  private final MemoryBudget budget =
      new MemoryPool(environment, MemoryPlan.createFrom(Settings.DEFAULTS), cacheBytes -> {})
          .getBudget(MemoryUse.LARGE_ROWS);

  @AfterEach
  void checkReleasedMemory() {
    environment.close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "10, 1, 10, 0",
    "10, 1, 300000, 0",
    "10, 2, 2000000, 12000000",
    "4096, 3000, 0, 24000000"
  })
  void reservesForLargeValuesAndForRepeatedKeys(
      int keyBytes, int mutationCount, int valueBytes, long minReservedBytes) throws IOException {
    List<Long> reservedBytes = new ArrayList<>();
    try (BlockReceiver receiver =
        new BlockReceiver(
            budget,
            new BlockDecoder(),
            block -> {
              assertThat(block.getEntryCount()).isEqualTo(mutationCount);
              reservedBytes.add(budget.getUsedBytes());
            })) {
      byte[] block = createBlock(keyBytes, mutationCount, valueBytes);
      for (int start = 0; start < block.length; start += PieceBlock.FRAGMENT_LENGTH) {
        receiver.addFragment(
            block, start, Math.min(PieceBlock.FRAGMENT_LENGTH, block.length - start));
      }
      receiver.checkComplete();
      assertThat(budget.getUsedBytes()).isZero();
    }

    assertThat(reservedBytes).hasSize(1);
    assertThat(reservedBytes.get(0)).isBetween(minReservedBytes, minReservedBytes * 11 / 10);
  }

  @Test
  void rejectsFragmentsThatEndWithinABlock() throws IOException {
    try (BlockReceiver receiver = new BlockReceiver(budget, new BlockDecoder(), block -> {})) {
      receiver.addFragment(createBlock(1, 1, 2_000_000), 0, PieceBlock.FRAGMENT_LENGTH);

      assertThatIOException().isThrownBy(receiver::checkComplete);
    }
  }

  private static byte[] createBlock(int keyBytes, int mutationCount, int valueBytes) {
    EditEncoder edit = new EditEncoder();
    edit.beginEdit(ByteString.copyFrom(new byte[keyBytes]), null, ByteString.EMPTY);
    try {
      for (int index = 0; index < mutationCount; index++) {
        edit.addMutation(
            EntryType.PUT, 1, ByteString.EMPTY, index, ByteString.copyFrom(new byte[valueBytes]));
      }
    } catch (InvalidRequestException e) {
      throw new AssertionError(e);
    }
    edit.finishEdit(1, 1, 0);
    byte[] block = new byte[edit.getLength() + 16];
    int start = Bytes.putVarint(block, PieceBlock.HEADER_LENGTH, edit.getLength());
    System.arraycopy(edit.getBuffer(), edit.getOffset(), block, start, edit.getLength());
    PieceBlock.writeHeader(block, start + edit.getLength());
    return Arrays.copyOf(block, start + edit.getLength());
  }
}
