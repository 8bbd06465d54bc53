package io.froe.client.dispatch;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.Status;
import io.froe.client.routing.TableRoutes;
import io.froe.client.status.EntryListener;
import io.froe.protocol.RangeRoute;
import io.froe.protocol.cells.CompactEntry;
import io.froe.runtime.CancellableFutures;
import io.froe.transport.RemoteCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A caller's blind writes, which are routed and completed separately. */
final class WriteCall extends Call {
  /** Whether entries may wait to share an RPC with those of other calls. */
  final boolean isCoalesced;

  final CompletableFuture<Void> completion = createFuture();

  private final EntryListener listener;
  private final AtomicInteger remainingCount;

  /** Has null for a completed entry, which no budget counts while another entry is held. */
  private final AtomicReferenceArray<@Nullable Entry> pendingEntries;

  private volatile boolean mayHaveAppliedEntry;

  WriteCall(
      DeadlineTracker deadlineTracker,
      String tableName,
      List<CompactEntry> messages,
      long deadlineNanos,
      @Nullable RemoteCaller caller,
      boolean isCoalesced,
      EntryListener listener) {
    super(deadlineTracker, tableName, deadlineNanos, caller);
    this.isCoalesced = isCoalesced;
    this.listener = listener;
    remainingCount = new AtomicInteger(messages.size());
    pendingEntries = new AtomicReferenceArray<>(messages.size());
    for (int index = 0; index < messages.size(); index++) {
      Entry entry = new Entry(index, messages.get(index), messages.size());
      memoryBytes += entry.getMemoryBytes();
      pendingEntries.setPlain(index, entry);
    }
  }

  List<Entry> listPendingEntries() {
    List<Entry> entries = new ArrayList<>(pendingEntries.length());
    for (int index = 0; index < pendingEntries.length(); index++) {
      Entry entry = pendingEntries.get(index);
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  @Override
  void abortOperations(String cause) {
    // In ascending order, another thread could skip an aborted entry and send its row's later ones.
    Lists.reverse(listPendingEntries()).forEach(entry -> entry.abort(cause));
    flushResults();
  }

  @Override
  void withdrawOperations() {
    Lists.reverse(listPendingEntries()).forEach(Entry::withdraw);
    flushResults();
  }

  @Override
  void flushResults() {
    if (remainingCount.get() > 0) {
      listener.onGroupCompleted();
    } else if (remainingCount.compareAndSet(0, -1)) {
      deadlineTracker.removeCall(this);
      if (isCancelled && !mayHaveAppliedEntry) {
        CancellableFutures.completeAsCancelled(completion);
      } else {
        completion.complete(null);
      }
    }
  }

  /** See {@link EntryListener#onEntrySuperseded} for {@code isSuperseded}. */
  void notifyListener(int index, Status status, boolean isSuperseded) {
    if (isSuperseded) {
      listener.onEntrySuperseded(index, status);
    } else {
      listener.onEntryCompleted(index, status);
    }
    remainingCount.decrementAndGet();
  }

  /** The mutations of one row. */
  final class Entry extends Operation {
    final MutateRowsRequest.Entry message;

    /** Empty unless the caller has encoded the cells, and {@code message} has no mutations. */
    final ByteString encodedCells;

    final int index;

    /** Null unless the call has another entry for this row. */
    RowSequence.@Nullable Member sequenceMember;

    /** Null unless the call has another entry for this row. Set before the call is registered. */
    RowStatusQueue.@Nullable Slot statusSlot;

    int followerPayloadBytes;

    /**
     * The server whose buffer has admitted this entry behind an earlier one of its row, or as a
     * marked retry; or 0.
     */
    long admittingOwner;

    private long digest;

    private Entry(int index, CompactEntry entry, int entryCount) {
      super(
          /* isWrite= */ true,
          entry.message().getSerializedSize() + entry.cells().size(),
          HeapSizes.estimateBytes(entry.message()) + 2L * entry.cells().size(),
          entryCount);
      this.index = index;
      message = entry.message();
      encodedCells = entry.cells();
    }

    @Override
    WriteCall getCall() {
      return WriteCall.this;
    }

    @Override
    @Nullable RangeRoute findRoute(TableRoutes table) {
      return table.findRoute(message.getRowKey());
    }

    @Override
    boolean exceedsDepthLimit() {
      return MessageDepth.exceedsLimit(message);
    }

    @Override
    boolean canResend() {
      return super.canResend() || !message.getIdempotency().getToken().isEmpty();
    }

    @Override
    boolean isMarkedRetry() {
      return WriteDigests.hasRetryMark(message);
    }

    @Override
    RowSequence.@Nullable Member findSequenceMember() {
      return sequenceMember;
    }

    /** Returns whether the entry is sent only behind an earlier one of its row. */
    boolean isFollower() {
      return sequenceMember != null && sequenceMember.isFollower();
    }

    @Override
    void deliverFailure(Status status) {
      deliverStatus(status);
    }

    /** Returns 0 unless a remote caller may repeat the write without a token of its own. */
    long getDigest() {
      if (digest == 0
          && callerLease != null
          && encodedCells.isEmpty()
          && (message.getIdempotency().getToken().isEmpty()
              || WriteDigests.hasRetryMark(message))) {
        digest = WriteDigests.computeDigest(message);
      }
      return digest;
    }

    void succeed() {
      if (markSucceeded()) {
        deliverStatus(Status.getDefaultInstance());
      }
      if (sequenceMember != null) {
        sequenceMember.leaveSequence(/* hasSucceeded= */ true);
      }
    }

    /** Returns the payload that this entry and its followers add to a request. */
    long getRequestBytes() {
      return (long) payloadBytes + followerPayloadBytes;
    }

    private void deliverStatus(Status status) {
      if (!mayHaveAppliedEntry
          && (status.getCode() == Code.OK_VALUE || status.getCode() == Code.UNKNOWN_VALUE)) {
        mayHaveAppliedEntry = true;
      }
      pendingEntries.lazySet(index, null);
      if (statusSlot == null) {
        notifyListener(index, status, /* isSuperseded= */ false);
      } else {
        statusSlot.completeSlot(status);
      }
    }
  }
}
