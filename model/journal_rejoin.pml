/*
 * Model J: when a rebooted JournalNode may vote again.
 *
 * Three JournalNodes and two NameNodes, of which either may write the next edit. A journal is
 * represented by its edit count; epochs and segments are not modeled. One disk may return as an old
 * image. A node that a step does not consult is down or unreachable.
 */
#define P1 1
#define EDIT_COUNT 3
#define ABSENT 9
#define MAX(a, b) (a > b -> a : b)
#define NEXT(i) ((i + 1) % 3)
#define PREVIOUS(i) ((i + 2) % 3)
byte length[3], bound[2], committed_count;
bit is_voting[3] = 1;
bit has_old_image;

#if defined(TRUST_MAJORITY)
#define IS_VERIFIED(i, peer) 1
#elif defined(TRUST_VOTING_PEER)
#define IS_VERIFIED(i, peer) is_voting[peer]
#elif defined(TRUST_ONE_NAMENODE)
#define IS_VERIFIED(i, peer) (is_voting[peer] && MAX(length[i], length[peer]) >= bound[0])
#else
#define IS_VERIFIED(i, peer) (MAX(length[i], length[peer]) >= MAX(bound[0], bound[1]))
#endif
#define HAS_QUORUM(i) (is_voting[i] && is_voting[NEXT(i)])
#define QUORUM_LENGTH(i) MAX(length[i], length[NEXT(i)])

/* An edit reaches a majority or all; or a rebooted NameNode restores its bound. */
#define NAMENODE_STEPS(n, i) \
  :: atomic { HAS_QUORUM(i) && committed_count < EDIT_COUNT -> \
       assert(QUORUM_LENGTH(i) == committed_count); \
       committed_count++; bound[n] = committed_count; \
       length[i] = committed_count; length[NEXT(i)] = committed_count; \
       if :: is_voting[PREVIOUS(i)] -> length[PREVIOUS(i)] = committed_count :: skip fi } \
  :: d_step { HAS_QUORUM(i) && bound[n] == ABSENT -> bound[n] = QUORUM_LENGTH(i) }
#define REJOIN_WITH_PEER(i, peer) \
  :: d_step { !is_voting[i] && IS_VERIFIED(i, peer) -> \
       length[i] = MAX(length[i], length[peer]); is_voting[i] = 1 }
#define JOURNALNODE_STEPS(i) \
  NAMENODE_STEPS(0, i) NAMENODE_STEPS(1, i) \
  REJOIN_WITH_PEER(i, NEXT(i)) REJOIN_WITH_PEER(i, PREVIOUS(i)) \
  :: is_voting[i] = 0 \
  :: d_step { !is_voting[i] && !has_old_image && length[i] > 0 -> has_old_image = 1; length[i]-- } \
  :: d_step { !is_voting[i] -> length[i] = MAX(length[i], QUORUM_LENGTH(NEXT(i))); is_voting[i] = 1 }

active proctype run_nodes() {
  do
  JOURNALNODE_STEPS(0) JOURNALNODE_STEPS(1) JOURNALNODE_STEPS(2)
  :: bound[0] = ABSENT
  :: bound[1] = ABSENT
  od
}
