package io.froe.client.dispatch;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import io.froe.client.dispatch.attempt.HoldTrigger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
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

  /** Takes over each later leader, and continues it on another thread. */
  interface LeaderStarter {
    /** {@code hold} is null unless the leader's last attempt was rejected. */
    void startLeader(WriteCall.Entry leader, @Nullable PendingHold hold);
  }

  /** What a rejected entry must wait for, once it leads its sequence. */
  record PendingHold(HoldTrigger trigger, String cause) {}

  private final LeaderStarter leaderStarter;
  private final RowStatusQueue statusQueue;

  // Guarded by this.
  private final NavigableSet<Member> waitingMembers =
      new TreeSet<>(Comparator.comparingInt(member -> member.entry.index));
  private long waitingBytes;
  private int activeCount;
  private int followerCount;
  private boolean allowsFollowers = true;
  private boolean isLeaderSent;
  private int failureCode;
  private @Nullable String failureMessage;

  private RowSequence(WriteCall call, LeaderStarter leaderStarter) {
    statusQueue = new RowStatusQueue(call);
    this.leaderStarter = leaderStarter;
  }

  /** Returns the first of {@code entries} for each row, and puts the others in sequences. */
  static List<WriteCall.Entry> selectLeaders(
      List<WriteCall.Entry> entries, LeaderStarter leaderStarter) {
    Map<ByteString, WriteCall.Entry> leadersByRow = Maps.newHashMapWithExpectedSize(entries.size());
    List<WriteCall.Entry> leaders = new ArrayList<>(entries.size());
    List<RowSequence> sequences = new ArrayList<>();
    for (WriteCall.Entry entry : entries) {
      WriteCall.Entry leader = leadersByRow.putIfAbsent(entry.message.getRowKey(), entry);
      if (leader == null) {
        leaders.add(entry);
        continue;
      }
      RowSequence sequence;
      if (leader.sequenceMember == null) {
        sequence = new RowSequence(leader.getCall(), leaderStarter);
        sequences.add(sequence);
        sequence.addEntry(leader);
      } else {
        sequence = leader.sequenceMember.getSequence();
      }
      sequence.addEntry(entry);
    }
    sequences.forEach(RowSequence::takeLeader);
    return leaders;
  }

  /** One entry of the sequence. Its owner ends each of its turns by leaving or returning. */
  final class Member {
    private final WriteCall.Entry entry;
    private boolean isFollower;
    private @Nullable PendingHold pendingHold;

    private Member(WriteCall.Entry entry) {
      this.entry = entry;
    }

    RowSequence getSequence() {
      return RowSequence.this;
    }

    boolean isFollower() {
      return isFollower;
    }

    /** Returns an entry that needs another attempt. */
    void returnToSequence(@Nullable PendingHold hold) {
      pendingHold = hold;
      addWaitingMember(this);
      endTurn(/* admittingOwner= */ 0);
    }

    void leaveSequence(boolean hasSucceeded) {
      endTurn(hasSucceeded ? entry.state.getRoute().getOwner() : 0);
    }

    void leaveAfterFailure(int code, String message) {
      addFailure(code, message);
      leaveSequence(/* hasSucceeded= */ false);
    }
  }

  /** Appends to {@code request} the entries that share the attempt of {@code leader}. */
  synchronized void startFollowers(WriteCall.Entry leader, List<WriteCall.Entry> request) {
    isLeaderSent = true;
    for (; followerCount > 0; followerCount--) {
      Member follower = takeFirst();
      follower.entry.state.followLeader(leader.state);
      follower.pendingHold = null;
      if (follower.entry.startAttempt()) {
        activeCount++;
        request.add(follower.entry);
      }
    }
  }

  /** Sends each remaining entry in a request of its own. */
  synchronized void disallowFollowers() {
    allowsFollowers = false;
  }

  /**
   * Records the failure of an entry. The later entries share it if it is not about that entry's
   * content, or if the caller may repeat that entry, which would then follow them.
   */
  private synchronized void addFailure(int code, String message) {
    if (code == Code.UNAVAILABLE_VALUE || (!isLeaderSent && code != Code.INVALID_ARGUMENT_VALUE)) {
      failureCode = code;
      failureMessage = message;
    }
  }

  /** Records that one entry has no running attempt, and starts the next leader if due. */
  private void endTurn(long admittingOwner) {
    List<WriteCall.Entry> endedEntries = new ArrayList<>(0);
    Member leader;
    int code;
    String message;
    synchronized (this) {
      if (--activeCount > 0) {
        return;
      }
      code = failureCode;
      message = failureMessage;
      while (!waitingMembers.isEmpty()
          && (message != null || waitingMembers.first().entry.state.isCompleted())) {
        endedEntries.add(takeFirst().entry);
      }
      leader = waitingMembers.isEmpty() ? null : takeLeader();
    }
    for (WriteCall.Entry ended : endedEntries) {
      ended.sequenceMember = null;
      if (message == null) {
        ended.releaseToken();
      } else {
        ended.fail(code, message);
      }
    }
    if (leader != null) {
      if (leader.pendingHold == null) {
        leader.entry.admittingOwner = admittingOwner;
      } else {
        leader.entry.admittingOwner =
            leader.entry.isMarkedRetry() ? leader.entry.state.getRoute().getOwner() : 0;
      }
      leaderStarter.startLeader(leader.entry, leader.pendingHold);
    }
  }

  private void addEntry(WriteCall.Entry entry) {
    entry.statusSlot = statusQueue.addSlot(entry.index);
    entry.sequenceMember = new Member(entry);
    addWaitingMember(entry.sequenceMember);
  }

  private synchronized void addWaitingMember(Member member) {
    member.isFollower = true;
    member.entry.followerMemoryBytes = 0;
    member.entry.followerPayloadBytes = 0;
    waitingMembers.add(member);
    waitingBytes += member.entry.getMemoryBytes();
  }

  private Member takeFirst() {
    Member first = waitingMembers.first();
    waitingMembers.remove(first);
    waitingBytes -= first.entry.getMemoryBytes();
    return first;
  }

  /** The leader's memory includes that of all waiting entries. */
  private synchronized Member takeLeader() {
    Member leader = takeFirst();
    leader.isFollower = false;
    isLeaderSent = false;
    activeCount = 1;
    followerCount = 0;
    long heapBytes = leader.entry.getMemoryBytes();
    for (Member follower : waitingMembers) {
      heapBytes += follower.entry.getMemoryBytes();
      if (!allowsFollowers
          || heapBytes > MAX_REQUEST_HEAP_BYTES
          || follower.entry.exceedsDepthLimit()) {
        break;
      }
      followerCount++;
      leader.entry.followerPayloadBytes += follower.entry.payloadBytes;
    }
    leader.entry.followerMemoryBytes = waitingBytes;
    return leader;
  }
}
