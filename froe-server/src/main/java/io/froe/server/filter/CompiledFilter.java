package io.froe.server.filter;

import com.google.bigtable.v2.RowFilter;
import io.froe.storage.row.ReadBudget;
import io.froe.storage.row.ReadHints;
import io.froe.storage.row.TableSchema;
import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A validated row filter, for one request. Not thread-safe. */
public final class CompiledFilter {
  private static final int MAX_SERIALIZED_BYTES = 20_480;
  private static final CompiledFilter PASS_ALL = new CompiledFilter(ReadHints.ALL, null);

  private final ReadHints hints;

  /** Null if the bounds and limits of the hints leave nothing to do. */
  private final @Nullable FilterProgram program;

  private CompiledFilter(ReadHints hints, @Nullable FilterProgram program) {
    this.hints = program == null ? hints : hints.withSelector(program);
    this.program = program;
  }

  /**
   * Compiles {@code filter}. An unset filter passes every cell.
   *
   * @param sampleSeed returns the same value in all attempts and pages of one request
   * @param clock returns monotonic nanoseconds
   * @throws IOException from {@code budget}
   * @throws io.grpc.StatusRuntimeException INVALID_ARGUMENT, with a description. It has a cause if
   *     this process lacked the time or the stack, so that another attempt could succeed
   */
  public static CompiledFilter compile(
      RowFilter filter,
      TableSchema schema,
      LongSupplier sampleSeed,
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
    FilterCompiler compiler = new FilterCompiler(schema, sampleSeed, meter);
    return FilterMeter.runMetered(
        () -> {
          FilterStep root = compiler.compileRoot(filter);
          HintDeriver.Derivation derivation =
              HintDeriver.deriveHints(filter, schema, compiler, meter);
          return new CompiledFilter(
              derivation.hints(),
              derivation.replacesFilter()
                  ? null
                  : new FilterProgram(root, compiler.cellOrder, compiler.pass, meter));
        });
  }

  /**
   * Returns hints with which a read returns the filter's output. Such a read fails with
   * INVALID_ARGUMENT if interleaves multiply a row's cells beyond their limit, or a row takes too
   * long.
   */
  public ReadHints getHints() {
    return hints;
  }

  /**
   * Returns hints with which a read returns a row exactly if the filter has any output for it. The
   * filter serves no other purpose afterwards.
   */
  public ReadHints convertToPredicate() {
    if (program == null) {
      return hints.withMaxCells(1);
    }
    program.stopAtFirstOutput();
    return hints;
  }

  /** Returns whether the hints need no selector. */
  public boolean isAppliedByHints() {
    return program == null;
  }
}
