/*
 * Coverage of one range epoch by a standby, and the recovery that relies on it.
 *
 * The owner writes counters 1 to WRITE_COUNT, may append its unflushed edits again (early writes),
 * flushes and trims. The feed may skip records, a request may be lost, and the standby may be
 * replaced. The owner dies between any two steps. The sealed log is a prefix of the appended records
 * that includes the acknowledged ones, as range_recovery.pml shows.
 *
 * A set of edits is a bit mask of counters. A position is a number of log records.
 * README.md lists the flags.
 */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
#define LOG_CAPACITY (2 * WRITE_COUNT)

/* Properties. -DCHECKED=<property> disables the assertions of all others. */
#define P1 1         /* the new owner has every unflushed edit of the sealed log */
#define P2 2         /* it shows no edit that a later, cold recovery would lose */
#define P3 4         /* no flushed edit is applied again, and the first flush saves every token */
#define P4 8         /* the counters are dense, so that the range opens */
#define COVERAGE 64  /* fails when a replaced standby recovers from a run, a spool and the log */
#ifndef CHECKED
#define CHECKED (P1 | P2 | P3 | P4)
#endif
#define CHECK(property, condition) assert(!(CHECKED & property) || (condition))

#define BIT(counter)     (1 << (counter))
#define THROUGH(counter) (BIT((counter) + 1) - 2)
#define IS_SUBSET(a, b)  (((a) & ~(b)) == 0)
#define MAX(a, b)        ((a) > (b) -> (a) : (b))

/* The owner and the catalog. */
byte records[LOG_CAPACITY], appended, acknowledged, trimmed, last_counter, flushed_counter;
bool has_appended_again;

/* The feed, and its one outstanding request. */
byte feed_position, feed_last, feed_start;
bool has_request, has_request_gap, has_replaced_standby;
byte request_position, request_base, request_last, request_edits;

/* The standby. run_entries[i] differs from run_counters[i] only if a run has lost an entry. */
bool has_stream;
byte standby_position, standby_base, standby_last, spool, run_counters[2], run_entries[2];

/* Temporaries, which are 0 between steps. */
byte i, in_log, from_log, from_runs, known, served, saved_tokens, start;

#ifdef FEED_UNACKNOWLEDGED
#define FEED_END appended
#else
#define FEED_END acknowledged
#endif

inline skip_assigned_edits() {
#ifndef NO_START_MARKER
  feed_last = last_counter;
  feed_start = last_counter
#else
  /* The new standby believes that dense counters from the flushed one are all. */
  feed_last = flushed_counter
#endif
}

inline recover(sealed, copy_start, damage) {
  in_log = 0; from_log = 0; from_runs = 0; known = 0; start = 0;
  if
#ifndef NO_BASE_CHECK
  :: has_stream && standby_base <= flushed_counter ->
#else
  :: has_stream ->
#endif
    /* A sealer's copy has other offsets, so a position inside it covers none of it. */
#ifdef COPY_HAS_WRITER_OFFSETS
    start = (standby_position > copy_start -> copy_start + standby_position : standby_position);
#else
    start = (standby_position > copy_start -> copy_start : standby_position);
#endif
    if :: damage == 1 -> spool = spool & ~BIT(standby_last) :: else fi;
    if :: damage == 2 -> run_entries[0] = 0 :: else fi;
    for (i : 0 .. 1) {
      if
      :: !IS_SUBSET(run_counters[i], THROUGH(flushed_counter)) ->
        from_runs = from_runs | run_entries[i];
        known = known | run_counters[i]
      :: else
      fi
    }
#ifndef NO_FLUSHED_FILTER
    from_runs = from_runs & ~THROUGH(flushed_counter);
#endif
    spool = spool & ~THROUGH(flushed_counter);
    if
#ifndef NO_END_CHECK
    :: damage == 1 && !IS_SUBSET(THROUGH(standby_last), known | spool | THROUGH(flushed_counter)) ->
      start = 0; from_runs = 0; known = 0; spool = 0
#endif
#ifndef NO_REPAIR
    :: damage == 2 -> start = 0; from_runs = 0; known = 0; spool = 0
#endif
    :: else
    fi
  :: else -> spool = 0
  fi;
  for (i : trimmed .. sealed - 1) {
    in_log = in_log | BIT(records[i]);
    if :: i >= start -> from_log = from_log | BIT(records[i]) :: else fi
  }
  in_log = in_log & ~THROUGH(flushed_counter);
  from_log = from_log & ~THROUGH(flushed_counter) & ~known & ~spool;
  known = known | spool | from_log | THROUGH(flushed_counter);
  served = from_runs | spool | from_log;
#ifdef RUN_TOKENS_COUNT_AS_FLUSHED
  saved_tokens = spool | from_log;
#else
  saved_tokens = served;
#endif
  CHECK(P4, ((known + 2) & known) == 0);
  if
  :: ((known + 2) & known) == 0 ->
    CHECK(P1, IS_SUBSET(in_log, served));
    CHECK(P2, IS_SUBSET(served, in_log | THROUGH(flushed_counter)));
    CHECK(P3, (served & THROUGH(flushed_counter)) == 0 && IS_SUBSET(served, saved_tokens));
    CHECK(COVERAGE, !(has_replaced_standby && from_runs && spool && from_log))
  :: else
  fi
}

active proctype cluster() {
  byte sealed, copy_start, damage;
  do
  :: d_step { last_counter < WRITE_COUNT -> last_counter++; records[appended] = last_counter; appended++ }
  :: d_step { acknowledged < appended -> acknowledged++ }
  :: d_step {
      !has_appended_again && flushed_counter == 0 && last_counter > 0 ->
      has_appended_again = true;
      for (i : 1 .. last_counter) { records[appended] = i; appended++ }
      i = 0
    }
  :: d_step { /* A flush covers only durable edits. */
      acknowledged > 0 && records[acknowledged - 1] > flushed_counter ->
      flushed_counter = records[acknowledged - 1]
    }
  :: d_step { /* The oldest record is trimmed if it is flushed, or has a durable copy. */
      trimmed < acknowledged ->
      known = THROUGH(flushed_counter);
      for (i : trimmed + 1 .. acknowledged - 1) { known = known | BIT(records[i]) }
      if :: known & BIT(records[trimmed]) -> trimmed++ :: else fi;
      i = 0; known = 0
    }
  :: d_step { /* One round of the feed. */
      !has_request ->
      has_request = true;
      request_edits = 0;
      if
      :: feed_position < FEED_END ->
        if
        :: records[feed_position] > feed_last ->
          feed_last = records[feed_position];
          request_edits = BIT(feed_last)
        :: else
        fi;
        feed_position++
      :: else
      fi;
      request_position = feed_position;
      request_base = MAX(feed_start, flushed_counter);
      request_last = feed_last
    }
  :: d_step { /* The feed's memory overflows. */
      feed_position < acknowledged -> feed_position = acknowledged; skip_assigned_edits()
    }
  :: d_step { has_request -> has_request = false; has_request_gap = true }
  :: d_step { /* The standby refuses all requests after a gap. */
      has_request && !has_request_gap ->
      has_request = false;
      has_stream = true;
      standby_position = request_position;
      standby_base = request_base;
      standby_last = request_last;
      spool = spool | request_edits;
      for (i : 0 .. 1) {
        if
        :: IS_SUBSET(run_counters[i], THROUGH(standby_base)) -> run_counters[i] = 0; run_entries[i] = 0
        :: else
        fi
      }
      i = 0
    }
  :: d_step { /* The standby sorts its spool. */
      spool && !(run_counters[0] && run_counters[1]) ->
      i = (run_counters[0] -> 1 : 0);
      run_counters[i] = spool & ~THROUGH(standby_base);
#ifdef COLLECT_IN_RUN
      /* Edit 1 is a delete of a flushed cell, which looks useless within the run. */
      run_entries[i] = run_counters[i] & ~BIT(1);
#else
      run_entries[i] = run_counters[i];
#endif
      spool = 0; i = 0
    }
  :: d_step {
      !has_replaced_standby ->
      has_replaced_standby = true;
      has_stream = false; has_request = false; has_request_gap = false;
      spool = 0; run_counters[0] = 0; run_counters[1] = 0; run_entries[0] = 0; run_entries[1] = 0;
      skip_assigned_edits()
    }
  :: atomic {
      select(sealed : acknowledged .. appended);
      select(copy_start : trimmed .. acknowledged);
      select(damage : 0 .. 2);  /* 1: the spool loses its end; 2: a run is unreadable */
      d_step { recover(sealed, copy_start, damage) }
      sealed = 0; copy_start = 0; damage = 0; i = 0; in_log = 0; from_log = 0; from_runs = 0;
      known = 0; served = 0; saved_tokens = 0; start = 0; spool = 0;
      break
    }
  od
}
