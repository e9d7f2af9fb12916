/*
 * The catalog of a transaction (docs/catalog.md). A schema change at another site creates a name
 * or revokes a privilege, and writes a row. Meanwhile a transaction plans two statements with its
 * gateway's cached catalog, and commits. Each statement is either a round at the home leader, or
 * speculated at the gateway.
 *
 * Checked:
 *  - no result shows the change's row to a transaction that has found its name absent;
 *  - no such transaction commits after the change;
 *  - no statement that starts after the change is acknowledged returns a result without it.
 */

#define LEASE_TICKS 1

mtype = { unsent, prepared, committed, acknowledged, aborted, new_name, revocation };

mtype change_kind;
mtype change_state = unsent; /* At the change's coordinator. */
mtype home_state = unsent;   /* In the home site's log. It may lack the decision. */

/* The gateway's cache: what it has loaded of home_state, and the ticks that its lease has left. */
mtype cached_state = unsent;
byte lease_ticks;
byte ticks_since_commit;
bool has_expired_lease;

#define IS_COMMITTED (change_state == committed || change_state == acknowledged)
/* A catalog version is 1 with the change, and 0 without. */
#define GET_VERSION(state) (state == prepared || state == committed)
#ifdef DEFECT_VERSION_OMITS_PREPARE
#define SITE_VERSION (home_state == committed)
#else
#define SITE_VERSION GET_VERSION(home_state)
#endif

bool has_absent_name; /* The read set. */
bool is_unconfirmed;  /* The running statement was planned without the change. */
bool has_failed;

active proctype change() {
  if
  :: change_kind = new_name
  :: change_kind = revocation
  fi;
  atomic { change_state = prepared; home_state = prepared }
  if
  :: change_state = aborted
  :: change_state = committed;
#ifndef DEFECT_NO_LEASE_WAIT
     end: has_expired_lease || ticks_since_commit >= LEASE_TICKS;
#endif
     change_state = acknowledged
  fi
}

active proctype environment() {
  end: do
  :: atomic { home_state == prepared && IS_COMMITTED -> home_state = committed }
  :: atomic { home_state == prepared && change_state == aborted -> home_state = aborted }
  :: atomic { IS_COMMITTED && !has_expired_lease -> has_expired_lease = true; lease_ticks = 0 }
  :: atomic { lease_ticks > 0 || (IS_COMMITTED && ticks_since_commit < LEASE_TICKS) ->
       lease_ticks = (lease_ticks > 0 -> lease_ticks - 1 : 0);
       ticks_since_commit = IS_COMMITTED }
  od
}

/* The gateway asks the leader, and loads what differs. Time passes until it has the answer. */
inline confirm_catalog() {
  atomic { expiry_count = has_expired_lease; tick_count = ticks_since_commit }
  atomic {
    answer = (SITE_VERSION != GET_VERSION(cached_state) || cached_state == prepared ->
              home_state : cached_state);
  }
  atomic {
    cached_state = answer;
#ifdef DEFECT_LATE_ANSWER_RENEWS_LEASE
    expiry_count = has_expired_lease;
#endif
#ifdef DEFECT_LEASE_STARTS_AT_ANSWER
    tick_count = ticks_since_commit;
#endif
    lease_ticks = (cached_state != prepared && expiry_count == has_expired_lease &&
                   tick_count == ticks_since_commit -> LEASE_TICKS : 0)
  }
}

/* A prepared change that affects the read set fails it too, which stands for the wait. */
inline validate_reads() {
  atomic {
#ifdef DEFECT_PREPARED_CHANGE_NOT_COMPARED
    if :: cached_state == committed ->
#else
    if :: GET_VERSION(cached_state) ->
#endif
#ifdef DEFECT_ABSENT_NAME_NOT_RECORDED
         has_failed = has_failed || is_unconfirmed
#else
         has_failed = has_failed || is_unconfirmed || has_absent_name
#endif
    :: else
    fi;
    validated_version = GET_VERSION(cached_state)
  }
}

active proctype transaction() {
  byte statement_count;
  bool validated_version, follows_acknowledgment, has_old_plan, sees_row, reported_version;
  bool expiry_count, tick_count;
  mtype answer;

  change_kind != 0;
  do
  :: statement_count < 2 && !has_failed ->
     atomic { statement_count++; follows_acknowledgment = change_state == acknowledged }
     /* Another session may refresh the cache. */
     if :: confirm_catalog() :: skip fi;
     atomic {
       /* The statement may not depend on the change at all. */
       if :: has_old_plan = cached_state != committed :: has_old_plan = false fi;
       is_unconfirmed = has_old_plan;
       has_absent_name = has_absent_name || (has_old_plan && change_kind == new_name)
     }
     validate_reads();
     if
     :: /* A round. The leader reports its version once the operations have run. */
#ifdef DEFECT_VERSION_READ_BEFORE_ROUND
        reported_version = SITE_VERSION;
        sees_row = IS_COMMITTED;
#else
        sees_row = IS_COMMITTED;
        reported_version = SITE_VERSION;
#endif
        if
        :: reported_version != validated_version -> confirm_catalog(); validate_reads()
        :: else
        fi
     :: /* Speculated. Its timestamp may be above that of the gateway's newest position. */
        if :: sees_row = IS_COMMITTED :: sees_row = false fi;
#ifdef DEFECT_SPECULATION_IGNORES_TIMESTAMP
        reported_version = validated_version;
#else
        reported_version = validated_version || sees_row;
#endif
        if
        :: lease_ticks == 0 || reported_version != validated_version ->
           confirm_catalog(); validate_reads()
        :: else
        fi
     fi;
     atomic {
       assert(has_failed || !(has_absent_name && sees_row));
       assert(has_failed || !(has_old_plan && follows_acknowledgment));
       is_unconfirmed = false; has_old_plan = false; sees_row = false
     }
  :: else -> break
  od;

  /* The coordinator compares the versions in the step that takes the commit's timestamp. */
  do
  :: has_failed -> break
#ifdef DEFECT_COMMIT_NOT_CHECKED
  :: atomic { !has_failed -> assert(!(has_absent_name && IS_COMMITTED)) } break
#else
  :: atomic { !has_failed && SITE_VERSION == validated_version ->
              assert(!(has_absent_name && IS_COMMITTED)) } break
#endif
  :: !has_failed && SITE_VERSION != validated_version -> confirm_catalog(); validate_reads()
  od
}
