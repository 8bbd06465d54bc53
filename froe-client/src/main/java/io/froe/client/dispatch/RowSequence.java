package io.froe.client.dispatch;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entries of one call for one row in their order.
 *
 * <p>Only the first pending entry, the leader, is routed, queued or held. Its request also carries
 * the next entries, the followers, and the owner applies none of them behind an entry that may be
 * sent again. The next leader starts once each entry of that request has ended or returned.
 * Thread-safe; no callback runs under the lock.
 */
final class RowSequence {
  private static final int MAX_REQUEST_HEAP_BYTES = 1 << 20;

  private final Consumer<WriteCall.Entry> leaderStarter;

  // Guarded by this.
  private final NavigableSet<WriteCall.Entry> waitingEntries =
      new TreeSet<>(Comparator.comparingInt(entry -> entry.index));
  private long waitingBytes;
  private int activeCount;
  private int followerCount;
  private boolean allowsFollowers = true;
  private boolean isLeaderSent;
  private int failureCode;
  private @Nullable String failureMessage;

  private RowSequence(Consumer<WriteCall.Entry> leaderStarter) {
    this.leaderStarter = leaderStarter;
  }

  /**
   * Returns the first of {@code entries} for each row, and puts the others in sequences.
   *
   * @param leaderStarter takes over each later leader, and continues it on another thread
   */
  static List<WriteCall.Entry> selectLeaders(
      List<WriteCall.Entry> entries, Consumer<WriteCall.Entry> leaderStarter) {
    Map<ByteString, WriteCall.Entry> leadersByRow = Maps.newHashMapWithExpectedSize(entries.size());
    List<WriteCall.Entry> leaders = new ArrayList<>(entries.size());
    List<RowSequence> sequences = new ArrayList<>();
    for (WriteCall.Entry entry : entries) {
      WriteCall.Entry leader = leadersByRow.putIfAbsent(entry.message.getRowKey(), entry);
      if (leader == null) {
        leaders.add(entry);
        continue;
      }
      RowSequence sequence = leader.sequence;
      if (sequence == null) {
        sequence = new RowSequence(leaderStarter);
        sequences.add(sequence);
        sequence.addEntry(leader);
      }
      sequence.addEntry(entry);
    }
    sequences.forEach(RowSequence::takeLeader);
    return leaders;
  }

  /** Appends to {@code request} the entries that share the attempt of {@code leader}. */
  synchronized void startFollowers(WriteCall.Entry leader, List<WriteCall.Entry> request) {
    isLeaderSent = true;
    for (; followerCount > 0; followerCount--) {
      WriteCall.Entry follower = takeFirst();
      follower.route = leader.route;
      follower.schemaVersion = leader.schemaVersion;
      follower.retryCount = 0;
      follower.pendingHold = null;
      if (follower.startAttempt()) {
        activeCount++;
        request.add(follower);
      }
    }
  }

  /** Sends each remaining entry in a request of its own. */
  synchronized void disallowFollowers() {
    allowsFollowers = false;
  }

  /** Takes back an entry that needs another attempt. */
  void returnEntry(WriteCall.Entry entry) {
    addEntry(entry);
    releaseEntry(entry);
  }

  /**
   * Records the failure of an entry. The later entries share it if it is not about that entry's
   * content, or if the caller may repeat that entry, which would then follow them.
   */
  synchronized void addFailure(int code, String message) {
    if (code == Code.UNAVAILABLE_VALUE || (!isLeaderSent && code != Code.INVALID_ARGUMENT_VALUE)) {
      failureCode = code;
      failureMessage = message;
    }
  }

  /** Records that no attempt of {@code entry} is running, and starts the next leader if due. */
  void releaseEntry(WriteCall.Entry entry) {
    List<WriteCall.Entry> endedEntries = new ArrayList<>(0);
    WriteCall.Entry leader;
    int code;
    String message;
    synchronized (this) {
      if (--activeCount > 0) {
        return;
      }
      code = failureCode;
      message = failureMessage;
      while (!waitingEntries.isEmpty()
          && (message != null || waitingEntries.first().isCompleted())) {
        endedEntries.add(takeFirst());
      }
      leader = waitingEntries.isEmpty() ? null : takeLeader();
    }
    for (WriteCall.Entry ended : endedEntries) {
      ended.sequence = null;
      if (message == null) {
        ended.releaseToken();
      } else {
        ended.fail(code, message);
      }
    }
    if (leader != null) {
      leader.admittingOwner = entry.hasSucceeded ? entry.route.getOwner() : 0;
      leaderStarter.accept(leader);
    }
  }

  private synchronized void addEntry(WriteCall.Entry entry) {
    entry.sequence = this;
    entry.isFollower = true;
    entry.followerMemoryBytes = 0;
    entry.followerPayloadBytes = 0;
    waitingEntries.add(entry);
    waitingBytes += entry.getMemoryBytes();
  }

  private WriteCall.Entry takeFirst() {
    WriteCall.Entry first = waitingEntries.first();
    waitingEntries.remove(first);
    waitingBytes -= first.getMemoryBytes();
    return first;
  }

  /** The leader's memory includes that of all waiting entries. */
  private synchronized WriteCall.Entry takeLeader() {
    WriteCall.Entry leader = takeFirst();
    leader.isFollower = false;
    isLeaderSent = false;
    activeCount = 1;
    followerCount = 0;
    long heapBytes = leader.getMemoryBytes();
    for (WriteCall.Entry follower : waitingEntries) {
      heapBytes += follower.getMemoryBytes();
      if (!allowsFollowers || heapBytes > MAX_REQUEST_HEAP_BYTES || follower.exceedsDepthLimit()) {
        break;
      }
      followerCount++;
      leader.followerPayloadBytes += follower.payloadBytes;
    }
    leader.followerMemoryBytes = waitingBytes;
    return leader;
  }
}
