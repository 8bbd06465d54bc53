/*
 * The index of a metrics table: one series, a server that writes its samples with a cache of
 * postings, and drops of all rows, each of which may stop after any step. With LOSS_COUNT, the
 * posting can also be lost, as by a forced promotion or an accepted loss, and is then repaired.
 *
 * Property: a read finds a stored sample, if that was acknowledged and no unfinished drop can have
 * removed its posting. Each flag removes one safeguard: CACHE_IGNORES_VERSION, NO_VERSION_CHECK,
 * CACHE_DURING_DROP, DROP_SAMPLES_FIRST, and with losses READ_IGNORES_MARK, READ_CHECKS_FIRST,
 * MARK_KEEPS_VERSION, CLEAR_ANY_MARK, CLEAR_BEFORE_POSTINGS.
 */
#ifndef LOSS_COUNT
#define LOSS_COUNT 0
#endif
#ifndef DROP_COUNT
#define DROP_COUNT 2
#endif
#define SAMPLE_COUNT 3

/* A change of the table takes effect at one instant for all servers; see schema_change.pml. */
byte version = 1;
bool is_drop_marked;
/* Stands for index_repair_version: the number of the loss that is not repaired yet, or 0. */
byte repair_mark;

bool has_posting;
bool is_stored[SAMPLE_COUNT];
bool is_acknowledged[SAMPLE_COUNT];
bool is_drop_running;
/* The write started before a drop failed, whose outcome is then unknown for it. */
bool is_started[SAMPLE_COUNT];
bool may_be_dropped[SAMPLE_COUNT];

#define is_findable(sample) \
  (!is_acknowledged[sample] || !is_stored[sample] || may_be_dropped[sample] || has_posting)

active proctype writer() {
  byte sample, batch_version, cached_version;
  bool is_cached, needs_posting, needs_sample, uses_cache;
  do
  :: atomic {
       sample < SAMPLE_COUNT;
       is_started[sample] = true;
       batch_version = version;
#ifdef CACHE_DURING_DROP
       uses_cache = true;
#else
       uses_cache = !is_drop_marked;
#endif
#ifdef CACHE_IGNORES_VERSION
       is_cached = cached_version != 0;
#else
       is_cached = cached_version == batch_version;
#endif
       needs_posting = !is_cached;
       needs_sample = true
     }
     do
     :: atomic { needs_posting; has_posting = true; needs_posting = false }
     :: atomic { needs_sample; is_stored[sample] = true; needs_sample = false }
     :: !needs_posting && !needs_sample -> break
     od;
     atomic {
       if
#ifndef NO_VERSION_CHECK
       :: batch_version != version -> skip
#endif
       :: else ->
          is_acknowledged[sample] = true;
          cached_version = (uses_cache -> batch_version : cached_version)
       fi;
       sample++
     }
  od
}

inline drop_samples() {
  atomic { is_stored[0] = false; is_stored[1] = false; is_stored[2] = false }
}

inline continue_or_fail() {
  if
  :: skip
  :: goto failed
  fi
}

active proctype dropper() {
  byte drop_count;
start:
  atomic { drop_count < DROP_COUNT; drop_count++; is_drop_running = true; version++; is_drop_marked = true }
  continue_or_fail();
#ifdef DROP_SAMPLES_FIRST
  drop_samples();
#endif
  has_posting = false;
  continue_or_fail();
  atomic { version++; is_drop_marked = false }
  continue_or_fail();
#ifndef DROP_SAMPLES_FIRST
  drop_samples();
#endif
  is_drop_running = false;
  goto start;
failed:
  atomic {
    may_be_dropped[0] = is_started[0];
    may_be_dropped[1] = is_started[1];
    may_be_dropped[2] = is_started[2];
    is_drop_running = false
  }
  goto start
}

/* A lost sample is no longer stored, so the cache can have a series of which nothing remains. */
active proctype lose_writes() {
  byte loss_count;
  do
  :: atomic {
       loss_count < LOSS_COUNT;
       loss_count++;
       has_posting = false;
       if
       :: drop_samples()
       :: skip
       fi;
#ifndef MARK_KEEPS_VERSION
       version++;
#endif
       repair_mark = loss_count
     }
  od
}

/* The server may crash or stall at any step, and a second one may repair at the same time. */
active [2] proctype repair_index() {
  byte own_mark;
  bool has_sample;
  do
  :: atomic { repair_mark != 0; own_mark = repair_mark }
     has_sample = is_stored[0] || is_stored[1] || is_stored[2];
#ifndef CLEAR_BEFORE_POSTINGS
     has_posting = has_posting || has_sample;
#endif
     atomic {
       if
#ifndef CLEAR_ANY_MARK
       :: repair_mark != own_mark
#endif
       :: else -> repair_mark = 0; version++
       fi
     }
#ifdef CLEAR_BEFORE_POSTINGS
     has_posting = has_posting || has_sample;
#endif
     atomic { own_mark = 0; has_sample = false }
  od
}

/* A read that does not trust the index scans the samples, and so finds all of them. */
active proctype reader() {
  byte read_version;
  bool is_found;
#ifdef READ_IGNORES_MARK
  read_version = version;
#else
  atomic { repair_mark == 0; read_version = version }
#endif
  is_found = is_drop_running || (is_findable(0) && is_findable(1) && is_findable(2));
#ifndef READ_CHECKS_FIRST
  read_version == version;
#endif
  assert(is_found)
}
