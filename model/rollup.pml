/*
 * One summary of one interval, its samples, and two successive owners of the summary's range.
 *
 * The samples are a version, which each change raises; a position is a version too. The first owner
 * may pause at any step, and continue after the second has started. The second may crash, and start
 * again from the stored checkpoint. The samples may begin to expire at any time. The
 * summary may be lost once, which raises the table's checkpoint version. With CHAINED, a coarser
 * rollup adds this summary to others, whose changes make it compute at any time.
 *
 * Mutants:
 *   UNFENCED_WRITE          a former owner's summary is still written
 *   UNCONFIRMED_CHECKPOINT  a former owner still saves its checkpoint
 *   CLOSE_BEFORE_FILTER     the closing pass runs before the interval counts as closed for its marks
 *   CHECK_EXPIRY_FIRST      only the start of a computation checks that no sample has expired
 *   KEEP_CHECKPOINT         a stored checkpoint of an earlier checkpoint version still counts
 *   LIST_SKIP_FIRST         a pass decides whether it skips the interval before its computation
 *   CLOSE_BY_CLOCK          the coarser rollup closes its interval without the finer one's checkpoint
 *   IGNORE_SKIPS            it computes an interval that the finer one has skipped
 *   KEEP_CLOSED             its interval stays closed when the finer one's checkpoint version changes
 *   CHECK_VERSION_FIRST     only the start of its computation compares that version
 */

#ifndef CHANGE_COUNT
#define CHANGE_COUNT 3
#endif

/* Properties. -DCHECKED=<property> disables the assertions of all others. */
#define P1 1         /* an owner that has nothing to do has the summary of the present samples */
#define P2 2         /* no summary is that of a partly expired interval */
#define P3 4         /* no coarser summary lacks this one */
#ifndef CHECKED
#define CHECKED (P1 | P2 | P3)
#endif
#define CHECK(property, condition) assert(!(CHECKED & property) || (condition))

/* Even versions have no sample, so their summary is absent. A write of nothing is skipped. */
#define SUMMARIZE(version) ((version) % 2)
#define PARTIAL 2

byte version, summary, current_owner, saved_position, crash_count;
bool saved_is_closed, saved_is_skipped, has_expired;
/* The summary has been computed, and not lost since. Only P3 reads it. */
bool is_computed;
bit checkpoint_version, saved_checkpoint_version;

inline compute_summary() {
  if
  :: has_expired
  :: else ->
    result = (has_expired -> PARTIAL : SUMMARIZE(version));
    atomic {
      if
#ifndef CHECK_EXPIRY_FIRST
      :: has_expired
#endif
#ifndef UNFENCED_WRITE
      :: current_owner != id && result != summary -> goto stopped
#endif
      :: else -> summary = result; is_computed = true; CHECK(P2, summary != PARTIAL)
      fi;
      result = 0
    }
  fi
}

proctype run_owner(byte id) {
  byte position, taken_position, result;
  bool is_closed, is_skipped;
  bit own_checkpoint_version;
start:
  atomic {
    position = saved_position; is_closed = saved_is_closed; is_skipped = saved_is_skipped;
#ifdef KEEP_CHECKPOINT
    own_checkpoint_version = checkpoint_version
#else
    own_checkpoint_version = saved_checkpoint_version
#endif
  }
end:
  do
  :: atomic {
    own_checkpoint_version != checkpoint_version ->
    own_checkpoint_version = checkpoint_version; is_closed = false; is_skipped = false
  }
  :: position < version ->
    taken_position = version;
    if
    :: is_closed -> compute_summary()
    :: else
    fi;
    position = taken_position
  :: !is_closed ->
#ifdef LIST_SKIP_FIRST
    is_skipped = has_expired;
    compute_summary();
#else
    compute_summary();
    is_skipped = has_expired;
#endif
#ifdef CLOSE_BEFORE_FILTER
    position = version;
#endif
    is_closed = true
#ifdef UNCONFIRMED_CHECKPOINT
  :: true ->
#else
  :: current_owner == id ->
#endif
    atomic {
      saved_position = position; saved_is_closed = is_closed; saved_is_skipped = is_skipped;
      saved_checkpoint_version = own_checkpoint_version
    }
  :: atomic {
    current_owner == id && is_closed && position == version && !has_expired &&
    own_checkpoint_version == checkpoint_version ->
    CHECK(P1, summary == SUMMARIZE(version))
  }
  :: atomic { id == 1 && crash_count == 0 -> crash_count++ }; goto start
  od;
stopped:
  skip
}

proctype run_coarse_rollup() {
  bool is_closed, is_skipped, has_part;
  bit source_version;
  do
  :: atomic {
    source_version != checkpoint_version ->
    source_version = checkpoint_version;
#ifndef KEEP_CLOSED
    is_closed = false; is_skipped = false
#endif
  }
  :: atomic {
#ifndef CLOSE_BY_CLOCK
    saved_is_closed && saved_checkpoint_version == source_version &&
#endif
    !is_closed ->
    is_closed = true;
#ifndef IGNORE_SKIPS
    is_skipped = saved_is_skipped
#endif
  }
  :: is_closed && !is_skipped && source_version == checkpoint_version ->
    has_part = is_computed;
    atomic {
      if
#ifndef CHECK_VERSION_FIRST
      :: source_version != checkpoint_version
#endif
      :: else -> CHECK(P3, has_part)
      fi;
      has_part = false
    }
  od
}

init {
  run run_owner(0);
#ifdef CHAINED
  run run_coarse_rollup();
#endif
end:
  do
  :: atomic { version < CHANGE_COUNT -> version++ }
  :: atomic { current_owner == 0 -> current_owner = 1; run run_owner(1) }
  :: atomic { !has_expired -> has_expired = true }
  :: atomic { checkpoint_version == 0 -> checkpoint_version = 1; summary = 0; is_computed = false }
  od
}
