package io.froe.storage.row;

import com.google.bigtable.admin.v2.GcRule;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A compiled GC rule. Every rule is monotonic: if it removes a version, it removes all older ones,
 * and it still does at a later time.
 */
public sealed interface GcPolicy {
  /**
   * Returns the timestamp below which a version is removed.
   *
   * @param rank the number of newer versions in the column
   */
  long getCutoffMicros(int rank, long nowMicros);

  /** Returns the lowest rank at which a version of {@code timestampMicros} is removed. */
  int getVersionLimit(long timestampMicros, long nowMicros);

  /** Returns whether the number of newer versions can matter. */
  default boolean dependsOnRank() {
    return getCutoffMicros(0, 0) != getCutoffMicros(Integer.MAX_VALUE, 0);
  }

  default boolean hasMaxAge() {
    return streamMaxAgeMicros().findAny().isPresent();
  }

  /** Returns whether a version can outlast its max-age because of its rank. */
  default boolean intersectsAgeAndRank() {
    return this instanceof Union union
        ? union.policies.stream().anyMatch(GcPolicy::intersectsAgeAndRank)
        : hasMaxAge() && dependsOnRank();
  }

  /** Returns the age of each max-age rule within this one. */
  default LongStream streamMaxAgeMicros() {
    if (this instanceof Union union) {
      return union.policies.stream().flatMapToLong(GcPolicy::streamMaxAgeMicros);
    }
    if (this instanceof Intersection intersection) {
      return intersection.policies.stream().flatMapToLong(GcPolicy::streamMaxAgeMicros);
    }
    return this instanceof MaxAge maxAge ? LongStream.of(maxAge.ageMicros) : LongStream.empty();
  }

  static GcPolicy compile(GcRule rule) {
    return switch (rule.getRuleCase()) {
      case MAX_NUM_VERSIONS -> new MaxVersions(rule.getMaxNumVersions());
      case MAX_AGE ->
          new MaxAge(
              LongMath.saturatedAdd(
                  LongMath.saturatedMultiply(rule.getMaxAge().getSeconds(), 1_000_000),
                  rule.getMaxAge().getNanos() / 1000));
      case UNION -> new Union(compileAll(rule.getUnion().getRulesList()));
      // An intersection of no rules would remove every cell.
      case INTERSECTION ->
          rule.getIntersection().getRulesCount() == 0
              ? new Union(List.of())
              : new Intersection(compileAll(rule.getIntersection().getRulesList()));
      case RULE_NOT_SET -> new Union(List.of());
    };
  }

  private static List<GcPolicy> compileAll(List<GcRule> rules) {
    return rules.stream().map(GcPolicy::compile).toList();
  }

  /** Keeps the newest {@code versionCount} versions. */
  record MaxVersions(int versionCount) implements GcPolicy {
    @Override
    public long getCutoffMicros(int rank, long nowMicros) {
      return rank >= versionCount ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    @Override
    public int getVersionLimit(long timestampMicros, long nowMicros) {
      return versionCount;
    }
  }

  /** Keeps versions whose timestamp is at most {@code ageMicros} in the past. */
  record MaxAge(long ageMicros) implements GcPolicy {
    @Override
    public long getCutoffMicros(int rank, long nowMicros) {
      return LongMath.saturatedSubtract(nowMicros, ageMicros);
    }

    @Override
    public int getVersionLimit(long timestampMicros, long nowMicros) {
      return timestampMicros < getCutoffMicros(0, nowMicros) ? 0 : Integer.MAX_VALUE;
    }
  }

  /** Removes what any policy removes. */
  record Union(List<GcPolicy> policies) implements GcPolicy {
    @Override
    public long getCutoffMicros(int rank, long nowMicros) {
      long cutoff = Long.MIN_VALUE;
      for (int i = 0; i < policies.size(); i++) {
        cutoff = Math.max(cutoff, policies.get(i).getCutoffMicros(rank, nowMicros));
      }
      return cutoff;
    }

    @Override
    public int getVersionLimit(long timestampMicros, long nowMicros) {
      int limit = Integer.MAX_VALUE;
      for (GcPolicy policy : policies) {
        limit = Math.min(limit, policy.getVersionLimit(timestampMicros, nowMicros));
      }
      return limit;
    }
  }

  /** Removes what every policy removes. */
  record Intersection(List<GcPolicy> policies) implements GcPolicy {
    @Override
    public long getCutoffMicros(int rank, long nowMicros) {
      long cutoff = Long.MAX_VALUE;
      for (int i = 0; i < policies.size(); i++) {
        cutoff = Math.min(cutoff, policies.get(i).getCutoffMicros(rank, nowMicros));
      }
      return cutoff;
    }

    @Override
    public int getVersionLimit(long timestampMicros, long nowMicros) {
      int limit = 0;
      for (GcPolicy policy : policies) {
        limit = Math.max(limit, policy.getVersionLimit(timestampMicros, nowMicros));
      }
      return limit;
    }
  }
}
