/*
 * The commit protocol for one transaction that writes at its home site and at one participant.
 * Both sites can change leaders. A message is a flag that stays set, so it may arrive late, many
 * times or never.
 *
 * Checked: the client and both sites agree on the outcome, the participant applies the writes at
 * most once, and no site that voted for a committed transaction forgets it.
 */

#define MAX_FAILOVER_COUNT 2

mtype = { none, running, proposed, durable, expired, committed, aborted };

/* The home site. Its leader in the transaction's term is the coordinator. */
mtype coordinator_state = running;
mtype commit_record = none;
bool has_home_failed_over;
bool has_successor_applied_log;
mtype client_outcome = none;

/* The participant: its leader's memory, and its log. */
byte participant_term;
bool has_executed;      /* The leader remembers the round, or that the transaction has ended. */
mtype prepare_record = none;
mtype decision_record = none;
mtype decision = none;
byte apply_count;

bool is_vote_sent, is_commit_sent, is_abort_sent, is_acknowledgement_sent;

#define IS_COMMITTED (commit_record == durable || commit_record == expired)

#ifdef DEFECT_REQUEST_OF_OTHER_TERM
#define IS_REQUEST_TERM true
#else
#define IS_REQUEST_TERM (participant_term == 0)
#endif

#ifdef DEFECT_DUPLICATE_REQUEST
#define IS_NEW_REQUEST (prepare_record == none)
#else
#define IS_NEW_REQUEST (prepare_record == none && !has_executed)
#endif

#ifdef DEFECT_VOTE_BEFORE_DURABLE
#define CAN_VOTE (prepare_record != none)
#else
#define CAN_VOTE (prepare_record == durable)
#endif

#ifdef DEFECT_CLIENT_REPLY_BEFORE_DURABLE
#define CAN_ANNOUNCE_COMMIT (commit_record == proposed || commit_record == durable)
#else
#define CAN_ANNOUNCE_COMMIT (commit_record == durable)
#endif

#ifdef DEFECT_NO_PENDING_ANSWER
#define IS_PENDING false
#else
#define IS_PENDING (coordinator_state == running || coordinator_state == proposed)
#endif

#ifdef DEFECT_ANSWER_BEFORE_APPLY
#define CAN_SUCCESSOR_ANSWER has_home_failed_over
#else
#define CAN_SUCCESSOR_ANSWER has_successor_applied_log
#endif

#ifdef DEFECT_ACKNOWLEDGEMENT_BEFORE_DURABLE
#define CAN_ACKNOWLEDGE (decision == committed)
#else
#define CAN_ACKNOWLEDGE (decision == committed && decision_record == durable)
#endif

/* An answer from the absence of a record. After its expiry, nobody is in doubt. */
inline answer_abort() {
  is_abort_sent = true;
  if
  :: client_outcome == none && commit_record != expired -> client_outcome = aborted
  :: else
  fi
}

active proctype home_site() {
end:
  do
  :: d_step { coordinator_state == running -> coordinator_state = aborted; answer_abort() }
  :: d_step { coordinator_state == running && is_vote_sent ->
              coordinator_state = proposed;
              /* A deposed leader's proposal can still commit until its successor's first entry. */
              commit_record = (has_successor_applied_log -> none : proposed) }
  :: d_step { commit_record == proposed -> commit_record = durable }
  :: d_step { CAN_ANNOUNCE_COMMIT ->
              coordinator_state = committed;
              is_commit_sent = true;
              assert(client_outcome != aborted);
              client_outcome = committed }
  :: d_step { commit_record == durable && is_acknowledgement_sent -> commit_record = expired }

  :: d_step { !has_home_failed_over -> has_home_failed_over = true }
  :: d_step { has_home_failed_over && !has_successor_applied_log ->
              has_successor_applied_log = true;
              commit_record = (commit_record == proposed -> none : commit_record) }

  /* Queries of the participant or the client. */
  :: d_step { !has_home_failed_over && !IS_PENDING && commit_record != durable -> answer_abort() }
  :: d_step { CAN_SUCCESSOR_ANSWER && (commit_record != durable || !has_successor_applied_log) ->
              answer_abort() }
#ifdef DEFECT_DEPOSED_LEADER_ANSWERS
  /* A leader from before the transaction's term, which has not confirmed its leadership. */
  :: d_step { answer_abort() }
#endif
  od
}

inline decide(outcome) {
  decision = outcome;
  decision_record = proposed
}

active proctype participant() {
end:
  do
  :: d_step { IS_REQUEST_TERM && IS_NEW_REQUEST ->
              has_executed = true;
              prepare_record = proposed;
              decision_record = none;
              decision = none }
  :: d_step { prepare_record == proposed -> prepare_record = durable }
  :: d_step { CAN_VOTE && participant_term == 0 && decision == none -> is_vote_sent = true }
  :: d_step { is_commit_sent && prepare_record == durable && decision == none -> decide(committed) }
  :: d_step { is_abort_sent && prepare_record == durable && decision == none -> decide(aborted) }
  :: d_step { decision_record == proposed ->
              decision_record = durable;
              prepare_record = none;
              apply_count = apply_count + (decision == committed) }
  :: d_step { CAN_ACKNOWLEDGE -> is_acknowledgement_sent = true }

  /* A new leader has only the durable records. */
  :: d_step { participant_term < MAX_FAILOVER_COUNT ->
              participant_term++;
              has_executed = false;
              prepare_record = (prepare_record == proposed -> none : prepare_record);
              decision = (decision_record == proposed -> none : decision);
              decision_record = (decision_record == proposed -> none : decision_record) }
  od
}

active proctype monitor() {
end:
  atomic {
    apply_count > 1 ||
    (apply_count == 1 && !IS_COMMITTED) ||
    (IS_COMMITTED && apply_count == 0 && prepare_record != durable) ||
    (IS_COMMITTED && apply_count == 0 && decision == aborted) ||
    (client_outcome == committed && !IS_COMMITTED) ||
    (client_outcome == aborted && IS_COMMITTED) -> assert(false)
  }
}
