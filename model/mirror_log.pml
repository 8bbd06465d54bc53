/*
 * Model G: the catalog's mirror and its logs, through one takeover and one restore.
 *
 * Every record is an assignment, so a restore must reach each index that a coordinator ever
 * publishes. The mirror is represented by its last index. A log has a set of records, which omits
 * those that the mirror had, and at most one state. The second term has two logs. A mirror write may stall
 * forever, and a deposed coordinator never halts.
 *
 * No write of a log asks the NameNode. It counts during a lease, which a check of the catalog's
 * directory grants and the restore waits out.
 *
 * Mutants: PUBLISH_BEFORE_SYNC, NO_DIRECTORY_CHECK, NO_LEASE_WAIT, SKIP_INHERITED_RECORDS,
 * DELETE_BEFORE_CATCH_UP, DELETE_BEFORE_NEW_STATE, DELETE_LATER_TERM, RESTORE_IGNORES_LOGS.
 */
#define P1 1
#define COVERAGE 64
#ifndef CHECKED
#define CHECKED P1
#endif
#define CHECK(property, condition) assert(!(CHECKED & property) || (condition))

#define MAX_INDEX 2
#define LOG_COUNT 3
#define MAX(first, second) ((first) > (second) -> (first) : (second))
/* The set of the indexes in (start, end], with bit i - 1 for index i. */
#define RECORDS(start, end) (((1 << (end)) - 1) & ~((1 << (start)) - 1))

/* File store. The catalog's directory belongs to active_term, and to nobody after the restore. */
byte active_term, durable_index, mirror_index, log_records[LOG_COUNT], log_states[LOG_COUNT];

byte published_index, restored_index;
bit is_restored, has_lease[2];

#ifdef NO_DIRECTORY_CHECK
#define OWNS_DIRECTORY true
#else
#define OWNS_DIRECTORY (active_term == term)
#endif

inline publish(index) {
  published_index = MAX(published_index, index);
  CHECK(P1, !is_restored || published_index <= restored_index)
}

proctype coordinator(byte term) {
  byte known_index = durable_index, mirrored_index, copied_index;
#ifdef SKIP_INHERITED_RECORDS
  byte inherited_index = durable_index;
#else
  byte inherited_index = mirror_index;
#endif
  byte log_id = term, deletion_end, index;
  /* The indexes of the writes that have reached the store, and await the check or the lease. */
  byte written_mirror_index, written_log_index;
  bit has_written_state;
end:
  do
  :: d_step { active_term == term && durable_index < MAX_INDEX -> durable_index++; known_index++ }
  :: d_step { !has_lease[term] && OWNS_DIRECTORY -> has_lease[term] = 1 }
  :: d_step {
       known_index > written_mirror_index ->
       written_mirror_index = known_index; mirror_index = MAX(mirror_index, known_index)
     }
  :: d_step {
       written_mirror_index > mirrored_index && OWNS_DIRECTORY ->
       mirrored_index = written_mirror_index; publish(mirrored_index)
     }
  :: d_step {
       known_index > written_log_index ->
#ifndef PUBLISH_BEFORE_SYNC
       index = MAX(written_log_index, MAX(mirrored_index, inherited_index));
       log_records[log_id] = log_records[log_id] | RECORDS(index, known_index);
#endif
       index = 0; written_log_index = known_index
     }
  :: d_step { /* A state replaces the log's earlier content once it counts. */
       known_index > written_log_index ->
       written_log_index = known_index; log_states[log_id] = known_index; has_written_state = 1
     }
  :: d_step {
       has_lease[term] ->
       copied_index = MAX(copied_index, MAX(written_log_index, inherited_index));
       publish(copied_index);
#ifdef DELETE_BEFORE_NEW_STATE
       deletion_end = log_id
#else
       deletion_end = (has_written_state -> log_id : deletion_end)
#endif
     }
  :: d_step { /* A log has failed. */
       log_id == 1 ->
       log_id++; written_log_index = 0; has_written_state = 0
     }
  :: d_step { /* The mirror has caught up, so the present log is trimmed too. */
#ifdef DELETE_BEFORE_CATCH_UP
       mirrored_index > 0 ->
#else
       mirrored_index > 0 && mirrored_index >= MAX(copied_index, written_log_index) ->
#endif
       log_records[log_id] = 0; log_states[log_id] = 0; deletion_end = log_id;
#ifdef DELETE_LATER_TERM
       deletion_end = LOG_COUNT
#endif
     }
  :: d_step { /* The deletion runs at any later time. */
       deletion_end > 0 ->
       for (index : 0 .. deletion_end - 1) { log_records[index] = 0; log_states[index] = 0 };
       index = 0; deletion_end = 0
     }
  od
}

init {
  byte index, records;
  run coordinator(0);
  if
  :: atomic { active_term = 1; run coordinator(1) }
  :: skip
  fi;

  /* The restore renames the catalog, waits, and then reads one directory at a time. */
  active_term = 2;
#ifndef NO_LEASE_WAIT
  d_step { has_lease[0] = 0; has_lease[1] = 0 };
#endif
  restored_index = mirror_index;
#ifndef RESTORE_IGNORES_LOGS
  for (index : 0 .. LOG_COUNT - 1) {
    d_step {
      restored_index = MAX(restored_index, log_states[index]); records = records | log_records[index]
    }
  };
#endif
  atomic {
    for (index : 0 .. MAX_INDEX - 1) {
      restored_index = restored_index + ((records >> restored_index) & 1)
    };
    is_restored = 1;
    CHECK(P1, published_index <= restored_index);
    CHECK(COVERAGE, published_index <= mirror_index)
  }
}
