package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import io.froe.storage.row.Cell;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.Row;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A validated row filter, for one request. Not thread-safe. */
public final class CompiledFilter {
  private static final int MAX_SERIALIZED_BYTES = 20_480;
  private static final CompiledFilter PASS_ALL =
      new CompiledFilter(null, new HintDeriver.Derivation(ReadHints.ALL, true));

  private record Program(FilterStep root, Comparator<Cell> cellOrder, FilterMeter meter) {
    List<Cell> applyTo(Row row) {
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

  private final @Nullable Program program;
  private final HintDeriver.Derivation derivation;

  private CompiledFilter(@Nullable Program program, HintDeriver.Derivation derivation) {
    this.program = program;
    this.derivation = derivation;
  }

  /**
   * Compiles {@code filter}. An unset filter passes every cell.
   *
   * @param clock returns monotonic nanoseconds
   * @throws IOException from {@code budget}
   * @throws io.grpc.StatusRuntimeException INVALID_ARGUMENT, with the cause
   */
  public static CompiledFilter compile(
      RowFilter filter,
      TableSchema schema,
      LongSupplier random,
      LongSupplier clock,
      ReadBudget budget)
      throws IOException {
    if (filter.getFilterCase() == RowFilter.FilterCase.FILTER_NOT_SET) {
      return PASS_ALL;
    }
    FilterCompiler.checkFilter(
        filter.getSerializedSize() <= MAX_SERIALIZED_BYTES,
        "it has %s bytes, and the limit is %s",
        filter.getSerializedSize(),
        MAX_SERIALIZED_BYTES);
    FilterMeter meter = new FilterMeter(clock, budget);
    FilterCompiler compiler = new FilterCompiler(schema, random, meter);
    return meter.runMetered(
        budget,
        List.of(),
        () ->
            new CompiledFilter(
                new Program(compiler.compileRoot(filter), compiler.cellOrder, meter),
                HintDeriver.deriveHints(filter, schema, compiler)));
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
   *     beyond their limit, or the row takes too long
   */
  public List<Cell> apply(Row row, ReadBudget budget) throws IOException {
    Program steps = program;
    return steps == null
        ? row.cells()
        : steps.meter.runMetered(budget, row.cells(), () -> steps.applyTo(row));
  }
}
