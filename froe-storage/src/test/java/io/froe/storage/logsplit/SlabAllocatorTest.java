package io.froe.storage.logsplit;

import static org.assertj.core.api.Assertions.assertThat;

import io.froe.storage.logsplit.SlabAllocator.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlabAllocatorTest {
  private static final int SLAB_LENGTH = 1024;

  @Test
  void reusesABoundedNumberOfSlabsWithoutOverlappingSlices() {
    SlabAllocator allocator = new SlabAllocator(/* memoryBudget= */ 64L * SLAB_LENGTH);
    Random random = new Random(1);
    for (int round = 0; round < 5; round++) {
      List<Slice> slices = random.ints(200, 1, 400).mapToObj(allocator::allocateSlice).toList();
      for (int index = 0; index < slices.size(); index++) {
        Slice slice = slices.get(index);
        Arrays.fill(slice.slab(), slice.offset(), slice.offset() + slice.length(), (byte) index);
      }

      for (int index = 0; index < slices.size(); index++) {
        Slice slice = slices.get(index);
        assertThat(
                Arrays.copyOfRange(slice.slab(), slice.offset(), slice.offset() + slice.length()))
            .containsOnly((byte) index);
      }
      allocator.reuseSlabs(/* maxBytes= */ 8L * SLAB_LENGTH);
      allocator.allocateSlice(SLAB_LENGTH);
      assertThat(allocator.getAllocatedBytes()).isEqualTo(8L * SLAB_LENGTH);
    }
  }
}
