package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import io.froe.storage.row.Cell;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A validated row filter. Thread-safe. */
public final class CompiledFilter {
  private static final int MAX_SERIALIZED_BYTES = 20_480;
  private static final CompiledFilter PASS_ALL =
      new CompiledFilter(
          null,
          new HintDeriver.Derivation(ReadHints.ALL, true),
          Comparator.comparing(Cell::family));

  private final @Nullable FilterStep root;
  private final HintDeriver.Derivation derivation;
  private final Comparator<Cell> cellOrder;

  private CompiledFilter(
      @Nullable FilterStep root, HintDeriver.Derivation derivation, Comparator<Cell> cellOrder) {
    this.root = root;
    this.derivation = derivation;
    this.cellOrder = cellOrder;
  }

  /**
   * Compiles {@code filter}. An unset filter passes every cell.
   *
   * @throws io.grpc.StatusRuntimeException INVALID_ARGUMENT, with the cause
   */
  public static CompiledFilter compile(RowFilter filter, TableSchema schema, LongSupplier random) {
    if (filter.getFilterCase() == RowFilter.FilterCase.FILTER_NOT_SET) {
      return PASS_ALL;
    }
    FilterCompiler.checkFilter(
        filter.getSerializedSize() <= MAX_SERIALIZED_BYTES,
        "it has %s bytes, and the limit is %s",
        filter.getSerializedSize(),
        MAX_SERIALIZED_BYTES);
    FilterCompiler compiler = new FilterCompiler(schema, random);
    FilterStep root = compiler.compileRoot(filter);
    return new CompiledFilter(root, HintDeriver.deriveHints(filter, schema), compiler.cellOrder);
  }

  /** Returns hints under which {@link #apply} gives the same result as on the whole row. */
  public ReadHints getHints() {
    return derivation.hints();
  }

  /** Returns whether {@link #apply} changes nothing in a row that was read with the hints. */
  public boolean isAppliedByHints() {
    return derivation.replacesFilter();
  }

  /**
   * Returns the output cells, which are empty if the row does not match.
   *
   * @throws io.grpc.StatusRuntimeException INVALID_ARGUMENT if interleaves multiply the row's cells
   *     beyond their limit
   */
  public List<Cell> apply(Row row) {
    if (root == null) {
      return row.cells();
    }
    List<Cell> sink = new ArrayList<>(0);
    List<Cell> output = root.applyStep(row, row.cells(), sink);
    if (sink.isEmpty()) {
      return output;
    }
    sink.addAll(output);
    sink.sort(cellOrder);
    return sink;
  }
}
