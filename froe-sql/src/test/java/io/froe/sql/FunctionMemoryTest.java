package io.froe.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.froe.sql.function.Casts;
import io.froe.sql.function.Evaluator;
import io.froe.sql.function.FunctionCatalog;
import io.froe.sql.function.Overload;
import io.froe.sql.value.QueryException;
import io.froe.sql.value.QueryMeter;
import io.froe.sql.value.SqlType;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Each function and cast reserves the memory for a long argument before it allocates that. */
class FunctionMemoryTest {
  private static final int LENGTH = 1 << 19;
  private static final long TOLERANCE_BYTES = 128 << 10;

  /** Allocations include garbage, which needs no reservation. */
  private static final int MAX_ALLOCATION_FACTOR = 2;

  private static final List<String> TEXTS =
      List.of(
          "a".repeat(LENGTH),
          "1".repeat(LENGTH + 1),
          " " + "1".repeat(LENGTH) + "\u20ac ",
          "\u20ac".repeat(LENGTH / 3),
          "\"" + "\u00e9".repeat(LENGTH / 2) + "\"");
  private static final Set<SqlType> TEXT_TYPES = Set.of(SqlType.STRING, SqlType.BYTES);
  private static final Map<SqlType, Object> SHORT_VALUES =
      Map.of(
          SqlType.STRING,
          "$",
          SqlType.BYTES,
          ByteString.copyFromUtf8("$"),
          SqlType.INT64,
          2L,
          SqlType.FLOAT64,
          2.0,
          SqlType.FLOAT32,
          2.0,
          SqlType.BOOL,
          true,
          SqlType.TIMESTAMP,
          0L,
          SqlType.DATE,
          0L);

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Map<String, Long> excessBytesByCall = new TreeMap<>();

  @Test
  void functionsReserveBeforeTheyAllocate() {
    for (String name : new TreeSet<>(FunctionCatalog.getNames())) {
      List<List<SqlType>> signatures = new ArrayList<>(FunctionCatalog.getSignatures(name));
      if (name.equals("CONCAT")) {
        TEXT_TYPES.forEach(type -> signatures.add(List.of(type, type)));
      }
      for (List<SqlType> types : signatures) {
        if (SHORT_VALUES.keySet().containsAll(types)) {
          measureCalls(name, Objects.requireNonNull(FunctionCatalog.findOverload(name, types)));
        }
      }
    }

    assertThat(excessBytesByCall).isEmpty();
  }

  @Test
  void castsReserveBeforeTheyAllocate() {
    for (SqlType source : TEXT_TYPES) {
      for (SqlType target : SHORT_VALUES.keySet()) {
        Overload cast = Casts.findCast(source, target, /* isSafe= */ false);
        if (cast != null) {
          measureCalls("CAST AS " + target, cast);
        }
      }
    }

    assertThat(excessBytesByCall).isEmpty();
  }

  private void measureCalls(String name, Overload overload) {
    List<SqlType> types = overload.parameterTypes();
    for (int longIndex = 0; longIndex < types.size(); longIndex++) {
      SqlType type = types.get(longIndex);
      for (String text : TEXT_TYPES.contains(type) ? TEXTS : List.<String>of()) {
        Object[] row = types.stream().map(SHORT_VALUES::get).toArray();
        row[longIndex] = type.equals(SqlType.STRING) ? text : ByteString.copyFromUtf8(text);
        // The first call loads classes.
        long excessBytes = Math.min(measureExcess(overload, row), measureExcess(overload, row));
        if (excessBytes > TOLERANCE_BYTES) {
          excessBytesByCall.merge(name + types + " index=" + longIndex, excessBytes, Math::max);
        }
      }
    }
  }

  /** Returns the most by which the allocations have been ahead of the reservation. */
  private long measureExcess(Overload overload, Object[] row) {
    Evaluator[] arguments = new Evaluator[row.length];
    for (int index = 0; index < row.length; index++) {
      int columnIndex = index;
      arguments[index] = columns -> columns[columnIndex];
    }
    RecordingLimits limits = new RecordingLimits();
    try {
      overload.implementation().compileCall(arguments, new QueryMeter(limits)).evaluateRow(row);
    } catch (QueryException e) {
      assertThat(e.isEvaluationError()).isTrue();
    }
    limits.reserveBytes(0);
    return limits.maxExcessBytes;
  }

  private final class RecordingLimits implements QueryMeter.Limits {
    private final long startBytes = threads.getCurrentThreadAllocatedBytes();
    private long reservedBytes;
    private long maxExcessBytes;

    @Override
    public void reserveBytes(long byteCount) {
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
      maxExcessBytes =
          Math.max(maxExcessBytes, allocatedBytes - MAX_ALLOCATION_FACTOR * reservedBytes);
      reservedBytes += byteCount;
    }

    @Override
    public void consumeSteps(long stepCount) {}
  }
}
