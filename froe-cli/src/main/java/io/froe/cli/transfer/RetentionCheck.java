package io.froe.cli.transfer;

import com.google.bigtable.admin.v2.GcRule;
import com.google.protobuf.util.Durations;
import io.froe.protocol.TableDescriptor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Counts the cells of a file that the table's GC rules remove at once. Not thread-safe. */
final class RetentionCheck implements AutoCloseable {
  private static final int UNLIMITED = Integer.MAX_VALUE;

  private final Map<String, GcRule> rulesByFamily = new HashMap<>();
  private final long importMicros;
  private final Map<Integer, FingerprintCounter> columnsByVersionLimit = new HashMap<>();
  private long expiredCount;

  /** {@code importMicros} is the current time, and the timestamp of cells that have none. */
  RetentionCheck(TableDescriptor table, long importMicros) {
    table.getFamiliesList().forEach(each -> rulesByFamily.put(each.getName(), each.getGcRule()));
    this.importMicros = importMicros;
  }

  void addCell(InputCell cell) throws IOException {
    GcRule rule = rulesByFamily.getOrDefault(cell.family(), GcRule.getDefaultInstance());
    int versionLimit = computeVersionLimit(rule, importMicros - cell.timestampMicros());
    if (versionLimit == 0) {
      expiredCount++;
    } else if (versionLimit != UNLIMITED && cell.timestampMicros() != importMicros) {
      columnsByVersionLimit
          .computeIfAbsent(versionLimit, unused -> new FingerprintCounter())
          .addFingerprint(cell.hashColumn());
    }
  }

  /** Returns whether other versions can hide a cell that has its own timestamp. */
  boolean hasVersionLimits() {
    return !columnsByVersionLimit.isEmpty();
  }

  /** Ignores the versions that the table already has. */
  long countCollectedCells() throws IOException {
    AtomicLong total = new AtomicLong(expiredCount);
    for (var entry : columnsByVersionLimit.entrySet()) {
      entry
          .getValue()
          .visitCounts((column, count) -> total.addAndGet(Math.max(0, count - entry.getKey())));
    }
    return total.get();
  }

  @Override
  public void close() throws IOException {
    for (FingerprintCounter counter : columnsByVersionLimit.values()) {
      counter.close();
    }
  }

  /** Returns among how many newest versions a cell of this age must be to remain. */
  private static int computeVersionLimit(GcRule rule, long ageMicros) {
    return switch (rule.getRuleCase()) {
      case MAX_NUM_VERSIONS -> rule.getMaxNumVersions();
      case MAX_AGE -> ageMicros > Durations.toMicros(rule.getMaxAge()) ? 0 : UNLIMITED;
      case UNION ->
          computeLimits(rule.getUnion().getRulesList(), ageMicros).min().orElse(UNLIMITED);
      case INTERSECTION ->
          computeLimits(rule.getIntersection().getRulesList(), ageMicros).max().orElse(UNLIMITED);
      case RULE_NOT_SET -> UNLIMITED;
    };
  }

  private static IntStream computeLimits(List<GcRule> rules, long ageMicros) {
    return rules.stream().mapToInt(rule -> computeVersionLimit(rule, ageMicros));
  }
}
