package io.froe.storage.cell;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;

/**
 * The range edits of one source, as a logarithmic number of indexed batches. Immutable.
 *
 * <p>Batches are merged only when three have one size. A batch is therefore at most about as large
 * as all newer ones together, and a read point that excludes a few edits divides a small batch.
 */
public final class RangeEdits {
  public static final RangeEdits EMPTY = new RangeEdits(List.of());

  private final ImmutableList<RangeEditBatch> batches;

  private RangeEdits(List<RangeEditBatch> batches) {
    this.batches = ImmutableList.copyOf(batches);
  }

  public static RangeEdits copyOf(List<RangeEdit> edits) {
    return edits.isEmpty() ? EMPTY : new RangeEdits(List.of(new RangeEditBatch(edits)));
  }

  public RangeEdits withEdit(RangeEdit edit) {
    List<RangeEditBatch> result = new ArrayList<>(batches);
    result.add(new RangeEditBatch(List.of(edit)));
    for (int index = result.size() - 3; index >= 0; index--) {
      if (result.get(index).getEdits().size() == result.get(index + 2).getEdits().size()) {
        result.set(index, new RangeEditBatch(listEdits(result.subList(index, index + 2))));
        result.remove(index + 1);
      }
    }
    return new RangeEdits(result);
  }

  public ImmutableList<RangeEditBatch> getBatches() {
    return batches;
  }

  public List<RangeEdit> toList() {
    return listEdits(batches);
  }

  private static List<RangeEdit> listEdits(List<RangeEditBatch> batches) {
    return batches.stream().flatMap(batch -> batch.getEdits().stream()).toList();
  }
}
