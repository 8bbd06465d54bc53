/*
 * Model L: the fence and the sealed length of one segment with REPLICA_COUNT replicas, of which
 * QUORUM acknowledge a sync. Model C covers the chain of files, and a second sealer.
 *
 * The writer has sent LENGTH chunks, all in flight at once. Acknowledgments may arrive at any later
 * time, so a length counts as acknowledged as soon as QUORUM nodes have sent theirs.
 *
 * A reboot keeps or drops the unsynced chunks, and deletes the noted length unless it has become a
 * final record. The node then finds its length by a scan, which ends at the first invalid chunk.
 * Damage shortens a replica, with or without a reboot. The node notices that, or it does not.
 */
#define P1 1
#define P3 2
#define P4 4
#define P5 8
#define I11 16
#define COVERAGE 32
#ifndef CHECKED
#define CHECKED (P1 | P3 | P4 | P5 | I11)
#endif
#define CHECK(property, condition) assert(!((CHECKED) & property) || (condition))
#ifndef REPLICA_COUNT
#define REPLICA_COUNT 4
#endif
#ifndef QUORUM
#define QUORUM 3
#endif
#ifndef LENGTH
#define LENGTH 2
#endif
#ifndef REBOOT_COUNT
#define REBOOT_COUNT REPLICA_COUNT
#endif
#ifndef DAMAGE_COUNT
#define DAMAGE_COUNT 2 /* above 2, all damage is of a kind that its node notices */
#endif
#define FENCE_COUNT (REPLICA_COUNT - QUORUM + 1)
#ifndef NOTE_COUNT
#define NOTE_COUNT FENCE_COUNT
#endif
#ifndef INTACT_COUNT
#define INTACT_COUNT FENCE_COUNT
#endif
#ifndef RESPONSE_COUNT
#define RESPONSE_COUNT (FENCE_COUNT + 2)
#endif
#ifndef IN_PLACE_COUNT
#define IN_PLACE_COUNT 3
#endif
#define ABSENT 9
#define LAST (REPLICA_COUNT - 1)

byte stored_length[REPLICA_COUNT], synced_length[REPLICA_COUNT], noted_length[REPLICA_COUNT];
byte acknowledged_length[REPLICA_COUNT];
bit is_stopped[REPLICA_COUNT], is_damaged[REPLICA_COUNT], is_damage_noticed[REPLICA_COUNT];
byte reboot_count, damage_count;

/* What the sealer has received. */
byte notes_at_most[LENGTH + 2], notes_at_least[LENGTH + 2];
byte request_count, response_count, intact_count, longest_length;
byte sealed_length = ABSENT;

#if REPLICA_COUNT == 3
#define COUNT(f, x) (f(0, x) + f(1, x) + f(2, x))
#elif REPLICA_COUNT == 4
#define COUNT(f, x) (f(0, x) + f(1, x) + f(2, x) + f(3, x))
#else
#define COUNT(f, x) (f(0, x) + f(1, x) + f(2, x) + f(3, x) + f(4, x))
#endif
#define HAS_ACKNOWLEDGED_MORE(i, length) (acknowledged_length[i] > length)
#define IS_RUNNING(i, unused) (!is_stopped[i])
#define IS_DURABLE(i, length) (is_damaged[i] || synced_length[i] >= length)
#define IS_INTACT(i) \
  (noted_length[i] == ABSENT -> !is_damage_noticed[i] : stored_length[i] >= noted_length[i])
#ifdef NO_SALT
#define SCANNED(length) (LENGTH + 1) /* the earlier content of a recycled file is valid */
#else
#define SCANNED(length) (length)
#endif

inline reboot_node(i) {
  reboot_count++; is_stopped[i] = 1; noted_length[i] = ABSENT;
  if
  :: stored_length[i] = SCANNED(synced_length[i])
  :: synced_length[i] = stored_length[i]
  fi
}
inline damage_replica(i) {
  damage_count++; is_damaged[i] = 1; is_stopped[i] = 1;
  if
  :: synced_length[i] = 0
  :: synced_length[i] > 1 -> synced_length[i]--
  fi;
  stored_length[i] = synced_length[i];
  if
  :: is_damage_noticed[i] = 1
  :: is_damage_noticed[i] = 1; noted_length[i] = ABSENT /* also an empty disk */
  :: DAMAGE_COUNT <= 2
  fi
}
#ifdef ACKNOWLEDGE_BEFORE_FLUSH
#define FLUSH(i) skip
#else
#define FLUSH(i) synced_length[i] = stored_length[i]
#endif
#ifdef ACKNOWLEDGE_AFTER_FENCE
#define MAY_ACKNOWLEDGE(i) (noted_length[i] != ABSENT)
#else
#define MAY_ACKNOWLEDGE(i) (!is_stopped[i])
#endif
/* A fault after a node's response changes nothing that the sealer sees. */
#define REPLICA_STEPS(i) \
  :: d_step { !is_stopped[i] && stored_length[i] < LENGTH -> stored_length[i]++ } \
  :: d_step { MAY_ACKNOWLEDGE(i) && acknowledged_length[i] < stored_length[i] -> FLUSH(i); \
       noted_length[i] = stored_length[i]; acknowledged_length[i] = stored_length[i]; \
       CHECK(P1, COUNT(HAS_ACKNOWLEDGED_MORE, sealed_length) < QUORUM) } \
  :: atomic { request_count <= i && reboot_count < REBOOT_COUNT && noted_length[i] != ABSENT -> reboot_node(i) } \
  :: atomic { request_count <= i && damage_count < DAMAGE_COUNT && !is_damaged[i] -> damage_replica(i) }
active proctype run_replicas() {
  do
  REPLICA_STEPS(0) REPLICA_STEPS(1) REPLICA_STEPS(2)
#if REPLICA_COUNT >= 4
  REPLICA_STEPS(3)
#endif
#if REPLICA_COUNT == 5
  REPLICA_STEPS(4)
#endif
  od
}

inline fence_replica(i) {
  is_stopped[i] = 1; response_count++;
  intact_count = intact_count + IS_INTACT(i);
  longest_length = (stored_length[i] > longest_length -> stored_length[i] : longest_length);
  for (length : 0 .. LENGTH) {
    notes_at_most[length] = notes_at_most[length] + (noted_length[i] <= length);
    notes_at_least[length] = notes_at_least[length] +
      (noted_length[i] != ABSENT && noted_length[i] >= length && stored_length[i] >= length)
  }
  length = 0
}
active proctype run_sealer() {
  byte length;
  do
  :: atomic { request_count < REPLICA_COUNT -> fence_replica(request_count); request_count++ }
  :: atomic { request_count < REPLICA_COUNT -> request_count++ } /* a silent node */
#ifdef LIST_UNOPENED_REPLICA
  /* The node responds that it has no replica, and the writer's request to open one arrives later. */
  :: atomic { request_count == LAST && stored_length[LAST] == 0 -> response_count++; request_count++ }
#endif
  :: request_count == REPLICA_COUNT -> break
  od;
  atomic {
    do
    :: length <= LENGTH && notes_at_most[length] < NOTE_COUNT -> length++
    :: else -> break
    od;
    length = (length > LENGTH -> ABSENT : length);
    if
    :: response_count >= RESPONSE_COUNT && intact_count >= INTACT_COUNT && longest_length < length ->
       length = longest_length
    :: else
    fi;
    if
    :: length <= longest_length ->
       sealed_length = length;
       CHECK(P1, COUNT(HAS_ACKNOWLEDGED_MORE, length) < QUORUM);
       CHECK(P3, length <= LENGTH);
       CHECK(P5, COUNT(IS_RUNNING, 0) < QUORUM);
       CHECK(I11, notes_at_least[length] < IN_PLACE_COUNT || COUNT(IS_DURABLE, length) >= 3);
       CHECK(COVERAGE, !(length == LENGTH && response_count == FENCE_COUNT && notes_at_most[0] > 0))
    :: else ->
       /* Without a reboot, any two replicas may be lost. With reboots, any two may be damaged. */
       CHECK(P4, reboot_count > 0 || REPLICA_COUNT - response_count + damage_count > 2);
       CHECK(P4, response_count < RESPONSE_COUNT || damage_count > 2)
    fi
  }
}
