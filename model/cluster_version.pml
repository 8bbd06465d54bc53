/*
 * One finalization of the cluster version. Two servers and two coordinators restart with either
 * release at any step, and an operator may restore the catalog once, with either release.
 *
 * Property I13: once anything of the new version exists, no old process is a member, and no active
 * coordinator has the old version.
 * Property P4: once anything of the new version exists, no old coordinator fences the active one.
 * Each flag removes one safeguard: IGNORE_DISCONNECTED_SERVER, CHECK_IN_EARLIER_EVENT,
 * NO_REGISTRATION_CHECK, ACT_BEFORE_SYNC, NO_MIRROR_WAIT, NO_CATALOG_MARKER, NO_ROOT_MARKER,
 * NO_MARKERS_AT_TAKEOVER, OLD_SNAPSHOT_FORMAT.
 */
#define ALL 0
#define I13 1
#define P4 2
#define COVERAGE 3
#ifndef CHECKED
#define CHECKED ALL
#endif
#define check(property, condition) assert((CHECKED != ALL && CHECKED != property) || (condition))

#define SERVER_COUNT 2
#define MAX_TERM 4

/* Durable state. */
byte current_term;
bool is_recorded;
bool is_mirrored;
bool has_catalog_marker;
bool has_root_marker;
bool has_new_data;
bool is_registered[SERVER_COUNT];
bool was_restored;

/* The catalog in the memory of the current term, which may be ahead of its log. */
bool is_active;
bool is_active_new;
bool is_appended;

bool is_new[SERVER_COUNT];
bool is_connected[SERVER_COUNT];

#define is_old_member(server) (is_registered[server] && !is_new[server])
#ifdef IGNORE_DISCONNECTED_SERVER
#define is_ready(server) (!is_connected[server] || is_new[server])
#else
#define is_ready(server) (!is_registered[server] || (is_connected[server] && is_new[server]))
#endif

inline end_term() {
  current_term++;
  is_active = false;
  is_active_new = false;
  is_appended = false;
  is_connected[0] = false;
  is_connected[1] = false
}

/* A superseded coordinator may still do this. */
inline write_markers() {
#ifndef NO_CATALOG_MARKER
  has_catalog_marker = true;
#endif
#ifndef NO_ROOT_MARKER
  has_root_marker = true;
#endif
}

active [SERVER_COUNT] proctype server() {
  do
  /* The death of an incarnation, and a start with either release. */
  :: atomic {
       is_registered[_pid] = false;
       is_connected[_pid] = false;
       if
       :: is_new[_pid] = false
       :: is_new[_pid] = true
       fi
     }
  /* A registration, whose incarnation may have been allocated at any earlier time. */
  :: d_step {
#ifdef NO_REGISTRATION_CHECK
       is_active ->
#else
       is_active && (is_new[_pid] || !is_appended) ->
#endif
       is_registered[_pid] = true;
       is_connected[_pid] = true
     }
  od
}

active [2] proctype coordinator() {
  byte term;
  bool is_finalized;

  do
  /* The previous release renames the catalog, and fails at a record that it does not know. */
  :: atomic {
       current_term < MAX_TERM && !has_catalog_marker ->
       check(P4, !(has_new_data && is_active));
       end_term();
#ifdef OLD_SNAPSHOT_FORMAT
       is_recorded = false;
#endif
       is_active = !is_recorded
     }
  :: atomic {
       current_term < MAX_TERM ->
       end_term();
       term = current_term;
       is_recorded = is_recorded || has_catalog_marker || has_root_marker;
       is_finalized = is_recorded;
       is_appended = is_recorded;
       is_active = true;
       is_active_new = true
     };
     if
     :: is_finalized ->
#ifndef NO_MARKERS_AT_TAKEOVER
        write_markers();
#endif
        /* Servers get no message before the mirror has the record. */
        d_step { term == current_term -> is_mirrored = true };
        has_new_data = true
     :: else ->
#ifdef CHECK_IN_EARLIER_EVENT
        term == current_term && is_ready(0) && is_ready(1);
        d_step { term == current_term -> is_appended = true };
#else
        d_step { term == current_term && is_ready(0) && is_ready(1) -> is_appended = true };
#endif
#ifdef ACT_BEFORE_SYNC
        has_new_data = true;
#endif
        d_step { term == current_term -> is_recorded = true };
#ifndef NO_MIRROR_WAIT
        d_step { term == current_term -> is_mirrored = true };
#endif
        write_markers();
        has_new_data = true
     fi
  od
}

active proctype operator() {
  atomic {
    if
    /* The new release, from the mirror or from any earlier copy of it. */
    :: if
       :: is_recorded = is_mirrored
       :: has_new_data -> is_recorded = false
       fi;
       has_catalog_marker = is_recorded || has_root_marker
    /* The previous release, which reads only a mirror without the record. */
    :: !is_mirrored ->
       is_recorded = false;
       has_catalog_marker = false
    fi;
    was_restored = true;
    end_term()
  }
}

active proctype monitor() {
  atomic {
    has_new_data ->
    check(I13, !is_old_member(0) && !is_old_member(1) && (!is_active || (is_active_new && is_appended)));
    assert(CHECKED != COVERAGE || !(was_restored && is_active && is_connected[0] && current_term == MAX_TERM))
  }
}
