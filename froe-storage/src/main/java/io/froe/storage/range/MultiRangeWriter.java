package io.froe.storage.range;

import com.google.bigtable.v2.Mutation;
import com.google.protobuf.ByteString;
import io.froe.protocol.cells.CompactCellReader;
import io.froe.runtime.BulkWork;
import io.froe.storage.edit.InvalidRequestException;
import io.froe.storage.range.admission.WriteAttempt;
import io.froe.storage.range.admission.WriteOutcome;
import io.froe.storage.range.context.RangeContext;
import io.froe.storage.range.state.EditWorkspace;
import io.froe.storage.range.state.RangeCore;
import io.froe.storage.range.state.RangeTokens;
import io.froe.storage.range.write.RangeWriter;
import io.froe.storage.token.WriteToken;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes to any ranges of one server that share one wait for the log. Each write is atomic by
 * itself, and cannot be withdrawn once it is accepted.
 *
 * <p>Never blocks. Not thread-safe, and used for one commit.
 */
public final class MultiRangeWriter {
  private static final int INITIAL_CAPACITY = 4;

  /** About 100 microseconds of work. */
  private static final int EDIT_BYTES_PER_YIELD = 8 << 10;

  /** Beyond this, a batch has a lower priority than other requests. */
  private static final int MIN_BULK_BYTES = 32 << 10;

  private final RangeContext context;
  private final EditWorkspace workspace = new EditWorkspace();
  private final long nowMicros;
  private RangeCore[] ranges = new RangeCore[INITIAL_CAPACITY];
  private long[] counters = new long[INITIAL_CAPACITY];
  private int rangeCount;
  private long lastLogPosition;
  private long bytesUntilYield = MIN_BULK_BYTES;

  public MultiRangeWriter(RangeContext context) {
    this.context = context;
    nowMicros = context.getEnvironment().getWallMicros();
  }

  /**
   * Applies the mutations of one row, unless the range has already applied {@code token}.
   *
   * @throws InvalidRequestException if the write or its token is refused. With the code {@code
   *     FAILED_PRECONDITION}, the range no longer knows whether it applied an earlier attempt.
   */
  public WriteOutcome add(
      Range range, ByteString rowKey, List<Mutation> mutations, @Nullable WriteToken token)
      throws InvalidRequestException {
    return add(
        range,
        rowKey,
        mutations,
        /* compactCells= */ null,
        token,
        /* digest= */ 0,
        WriteAttempt.createLocal(context.getEnvironment().getMonotonicNanos()));
  }

  /**
   * Applies the current entry of {@code compactCells}, if given, in place of {@code mutations}.
   *
   * @param digest identifies the content of a write that may be repeated without a token; else 0
   */
  public WriteOutcome add(
      Range range,
      ByteString rowKey,
      List<Mutation> mutations,
      @Nullable CompactCellReader compactCells,
      @Nullable WriteToken token,
      long digest,
      WriteAttempt attempt)
      throws InvalidRequestException {
    if (token != null) {
      RangeTokens.validateToken(context, token, nowMicros);
    }
    return recordOutcome(
        range,
        range.writer.writeRow(workspace, rowKey, mutations, compactCells, token, digest, attempt));
  }

  /** Records the refusal of the write with {@code refusedToken}, in an edit without mutations. */
  public WriteOutcome addRefusal(
      Range range, ByteString rowKey, WriteToken refusedToken, WriteAttempt attempt)
      throws InvalidRequestException {
    // A token that is refused as too far ahead becomes valid later, so it needs a record too.
    long maxCreatedMicros = nowMicros + context.getTokenWindowMicros();
    WriteToken token =
        refusedToken
            .createRefusalToken()
            .withCreatedMicros(Math.min(refusedToken.createdMicros(), maxCreatedMicros));
    RangeTokens.validateToken(context, token, nowMicros);
    return recordOutcome(range, range.writer.writeToken(workspace, rowKey, token, attempt));
  }

  private WriteOutcome recordOutcome(Range range, WriteOutcome outcome) {
    if (outcome == WriteOutcome.ACCEPTED) {
      lastLogPosition = Math.max(lastLogPosition, workspace.getLogPosition());
      if (rangeCount == 0 || ranges[rangeCount - 1] != range.core) {
        addRange(range.core);
      }
      counters[rangeCount - 1] = workspace.getCounter();
      bytesUntilYield -= workspace.getEdit().getLength();
      if (bytesUntilYield < 0) {
        bytesUntilYield = EDIT_BYTES_PER_YIELD;
        BulkWork.yieldProcessor();
      }
    }
    return outcome;
  }

  /**
   * Returns a future that completes when all accepted writes are durable and visible to reads. It
   * fails only if the log is fenced or closed, and their outcome is then unknown.
   */
  public CompletableFuture<Void> commit() {
    RangeCore[] writtenRanges = ranges;
    long[] writtenCounters = counters;
    int count = rangeCount;
    return RangeWriter.awaitLog(
        context.getLog(),
        lastLogPosition,
        () -> {
          for (int index = 0; index < count; index++) {
            writtenRanges[index].publishCounter(writtenCounters[index]);
          }
        },
        workspace.needsReadLease());
  }

  private void addRange(RangeCore range) {
    if (rangeCount == ranges.length) {
      ranges = Arrays.copyOf(ranges, 4 * rangeCount);
      counters = Arrays.copyOf(counters, 4 * rangeCount);
    }
    ranges[rangeCount++] = range;
  }
}
