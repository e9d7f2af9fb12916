/*
 * Raft with the restart rule of docs/replication.md, for three nodes.
 *
 * A request is handled in one step. Its response is recorded at the requester, which acts on it any
 * time later, so votes and acknowledgements outlive the incarnation that sent them.
 *
 * Checked: no two leaders share a term, committed entries never conflict, and each leader holds
 * every entry committed in an earlier term.
 */

#define NODE_COUNT 3
#define MAX_INDEX 3

/* Figure 8 needs four terms, and two empty disks need two restarts. Both at once are too slow. */
#if defined(DEFECT_RESUMPTION_WITH_OLD_LOG) || defined(DEFECT_RESUMPTION_REPEATS) || \
    defined(DEFECT_WITNESS_AND_POSITION_RECORD)
#define GRACEFUL_STOPS
#endif
#if defined(DEFECT_WITNESS_AND_POSITION_RECORD) || defined(DEFECT_LOST_POSITION_IGNORED) || \
    defined(DEFECT_RECORDED_TERM_IGNORED)
#define POSITION_RECORDS
#endif
#if defined(TWO_RESTARTS) || defined(DEFECT_EMPTY_DISKS_RECOVER) || defined(GRACEFUL_STOPS) || \
    defined(POSITION_RECORDS)
#define MAX_TERM 3
#define MAX_RESTART_COUNT 2
#else
#define MAX_TERM 4
#define MAX_RESTART_COUNT 1
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define NO_VOTE 0
#define RECOVERING_VOTE 1
#define COUNTED_VOTE 2

typedef Node {
  byte term = 1;
  byte role;
  byte entry_terms[MAX_INDEX + 1];  /* Index 0 is a sentinel. */
  byte last_index;
  byte commit_index;                /* Of a leader. */
  bool is_recovering;
  bool is_initialized = true;
  bool has_lost_data;               /* For the fault model only; the protocol cannot see it. */

  /* A candidate's and a leader's view of each member. */
  byte votes[NODE_COUNT];
  byte initialized_vote_count;
  bool has_late_voter[NODE_COUNT];    /* It restarted between the pre-vote and its vote. */
  byte match_indexes[NODE_COUNT];
  byte admission_indexes[NODE_COUNT]; /* 0 until the member's current incarnation is known. */
  bool is_unanimous;

  /* What a witness holds of this node's graceful stop. The term is 0 if there is nothing. */
  byte stop_term;
  byte stop_index;
  byte stop_entry_term;

  /* The entry that its position record names and its disk lacks. The index is 0 if there is none. */
  byte lost_index;
  byte lost_entry_term;
}

Node nodes[NODE_COUNT];
byte committed_terms[MAX_INDEX + 1];
byte commit_terms[MAX_INDEX + 1];   /* The term in which each entry was first committed. */
bool has_leader[MAX_TERM + 1];
byte restart_count;
hidden byte i, j, recorded_term;

#define LAST_TERM(n) nodes[n].entry_terms[nodes[n].last_index]
#define IS_UP_TO_DATE(a, b) (LAST_TERM(a) > LAST_TERM(b) || \
    (LAST_TERM(a) == LAST_TERM(b) && nodes[a].last_index >= nodes[b].last_index))
#define COUNT_VOTES(n, kind) ((nodes[n].votes[0] >= kind) + (nodes[n].votes[1] >= kind) + \
    (nodes[n].votes[2] >= kind))
#define IS_UNANIMOUS(n) (COUNT_VOTES(n, RECOVERING_VOTE) == NODE_COUNT && HAS_SAME_VOTERS(n) && \
    nodes[n].initialized_vote_count >= MIN_INITIALIZED_COUNT)
#define CAN_REACH(a, b) (nodes[a].role == LEADER && nodes[a].term >= nodes[b].term)

#ifdef DEFECT_EMPTY_DISKS_RECOVER
#define MIN_INITIALIZED_COUNT 0
#else
#define MIN_INITIALIZED_COUNT 2
#endif

#ifdef DEFECT_VOTER_RESTARTS_DURING_ELECTION
#define HAS_SAME_VOTERS(n) true
#else
#define HAS_SAME_VOTERS(n) \
    !(nodes[n].has_late_voter[0] || nodes[n].has_late_voter[1] || nodes[n].has_late_voter[2])
#endif

#ifdef DEFECT_RECOVERING_NODE_VOTES
#define VOTE_OF(n) COUNTED_VOTE
#else
#define VOTE_OF(n) (nodes[n].is_recovering -> RECOVERING_VOTE : COUNTED_VOTE)
#endif

#ifdef DEFECT_RECOVERING_NODE_ACKNOWLEDGES
#define COUNTS_FOR_COMMIT(n) true
#else
#define COUNTS_FOR_COMMIT(n) !nodes[n].is_recovering
#endif

#ifdef DEFECT_UNCONFIRMED_LEADER_ADMITS
#define IS_ADMISSION_CONFIRMED(a, b) true
#else
#define IS_ADMISSION_CONFIRMED(a, b) \
    (nodes[a].is_unanimous || nodes[a].commit_index >= nodes[a].admission_indexes[b])
#endif

#ifdef DEFECT_ADMISSION_BEFORE_CATCH_UP
#define HAS_CAUGHT_UP(a, b, index) true
#else
#define HAS_CAUGHT_UP(a, b, index) (index >= nodes[a].admission_indexes[b])
#endif

#ifdef DEFECT_FIGURE_8
#define CAN_COMMIT(n, index) true
#else
#define CAN_COMMIT(n, index) (nodes[n].entry_terms[index] == nodes[n].term)
#endif

/* `skip` follows a final loop because spin does not allow a jump out of a d_step. */
inline become_follower(n, new_term) {
  nodes[n].term = new_term;
  nodes[n].role = FOLLOWER;
  nodes[n].commit_index = 0;
  nodes[n].initialized_vote_count = 0;
  nodes[n].is_unanimous = false;
  for (i : 0 .. NODE_COUNT - 1) {
    nodes[n].votes[i] = NO_VOTE;
    nodes[n].has_late_voter[i] = false;
    nodes[n].match_indexes[i] = 0;
    nodes[n].admission_indexes[i] = 0
  }
  skip
}

inline append_entry(n) {
  nodes[n].last_index++;
  LAST_TERM(n) = nodes[n].term
}

inline truncate_log(n, new_last_index) {
  for (i : new_last_index + 1 .. MAX_INDEX) { nodes[n].entry_terms[i] = 0 }
  nodes[n].last_index = new_last_index
}

inline forget_stop(n) {
  nodes[n].stop_term = 0;
  nodes[n].stop_index = 0;
  nodes[n].stop_entry_term = 0
}

/* Any other end of a recovery names a new incarnation, which fences the stopped one. */
inline finish_recovery(n) {
  forget_stop(n);
  nodes[n].lost_index = 0;
  nodes[n].lost_entry_term = 0;
  nodes[n].is_recovering = false;
  nodes[n].is_initialized = true;
  nodes[n].has_lost_data = false
}

#ifdef DEFECT_LOST_POSITION_IGNORED
#define HAS_DATA_FOR(voter, candidate) nodes[voter].is_initialized
#else
#define HAS_DATA_FOR(voter, candidate) (nodes[voter].is_initialized && \
    (LAST_TERM(candidate) > nodes[voter].lost_entry_term || \
     (LAST_TERM(candidate) == nodes[voter].lost_entry_term && \
      nodes[candidate].last_index >= nodes[voter].lost_index)))
#endif

inline cast_vote(voter, candidate) {
  nodes[candidate].votes[voter] = VOTE_OF(voter);
  nodes[candidate].initialized_vote_count =
      nodes[candidate].initialized_vote_count + HAS_DATA_FOR(voter, candidate);
  /* Marks the voter's incarnation as known, until it restarts. */
  nodes[candidate].admission_indexes[voter] = nodes[candidate].last_index + 1
}

inline become_leader(n, by_unanimous_vote) {
  assert(!has_leader[nodes[n].term]);
  has_leader[nodes[n].term] = true;
  for (i : 1 .. MAX_INDEX) {
    assert(committed_terms[i] == 0 || commit_terms[i] > nodes[n].term ||
           committed_terms[i] == nodes[n].entry_terms[i])
  }
  for (i : 0 .. NODE_COUNT - 1) {
    nodes[n].votes[i] = NO_VOTE;
    nodes[n].has_late_voter[i] = false;
    nodes[n].admission_indexes[i] =
        (by_unanimous_vote && i != n -> nodes[n].admission_indexes[i] : 0)
  }
  nodes[n].initialized_vote_count = 0;
  nodes[n].role = LEADER;
  nodes[n].is_unanimous = by_unanimous_vote;
  finish_recovery(n);
  append_entry(n)
}

inline replicate_entries(a, b, index) {
  become_follower(b, nodes[a].term);
  for (j : 1 .. index) {
    if
    :: nodes[b].entry_terms[j] != nodes[a].entry_terms[j] ->
       truncate_log(b, j);
       nodes[b].entry_terms[j] = nodes[a].entry_terms[j]
    :: else
    fi
  }
  if
  :: nodes[b].is_recovering && nodes[a].admission_indexes[b] != 0 &&
     IS_ADMISSION_CONFIRMED(a, b) && HAS_CAUGHT_UP(a, b, index) ->
     finish_recovery(b);
     nodes[a].admission_indexes[b] = 0
  :: else
  fi;
  if
  :: COUNTS_FOR_COMMIT(b) && nodes[a].match_indexes[b] < index -> nodes[a].match_indexes[b] = index
  :: else
  fi
}

inline commit_entries(n, index) {
  nodes[n].commit_index = index;
  for (i : 1 .. index) {
    if
    :: committed_terms[i] == 0 ->
       committed_terms[i] = nodes[n].entry_terms[i];
       commit_terms[i] = nodes[n].term
    :: else -> assert(committed_terms[i] == nodes[n].entry_terms[i])
    fi
  }
  skip
}

inline restart_node(n) {
  restart_count++;
  become_follower(n, nodes[n].term);
  nodes[n].is_recovering = true;
  for (i : 0 .. NODE_COUNT - 1) {
    nodes[i].admission_indexes[n] = 0;
    nodes[i].has_late_voter[n] = nodes[i].has_late_voter[n] ||
        (nodes[i].role == CANDIDATE && nodes[i].votes[n] == NO_VOTE)
  }
  skip
}

/* The oldest disk is the one from the bootstrap, which claims to be initialized. */
inline replace_disk(n, is_old_disk) {
  restart_node(n);
  truncate_log(n, 0);
  nodes[n].term = 1;
  nodes[n].is_initialized = is_old_disk;
  nodes[n].has_lost_data = true
}

#ifdef GRACEFUL_STOPS
#define CAN_STOP(n) (restart_count < MAX_RESTART_COUNT && !nodes[n].is_recovering)
#else
#define CAN_STOP(n) false
#endif

#ifdef DEFECT_RESUMPTION_WITH_OLD_LOG
#define HAS_STOPPED_LOG(n) true
#else
#define HAS_STOPPED_LOG(n) (nodes[n].term >= nodes[n].stop_term && \
    nodes[n].entry_terms[nodes[n].stop_index] == nodes[n].stop_entry_term)
#endif

inline record_stop(n) {
  nodes[n].stop_term = nodes[n].term;
  nodes[n].stop_index = nodes[n].last_index;
  nodes[n].stop_entry_term = LAST_TERM(n)
}

/* A witness that restarts only removes this step, so it is not modelled. */
inline resume_incarnation(n) {
  become_follower(n, nodes[n].term);
#ifdef DEFECT_RESUMPTION_REPEATS
  nodes[n].is_recovering = false;
  nodes[n].has_lost_data = false
#else
  finish_recovery(n)
#endif
}

#ifdef POSITION_RECORDS
#define HAS_POSITION_RECORD(n) (restart_count < MAX_RESTART_COUNT && !nodes[n].is_recovering)
#else
#define HAS_POSITION_RECORD(n) false
#endif

/* The disk meets the position record, so the node only loses its memory. */
inline continue_incarnation(n) {
  restart_count++;
#ifdef DEFECT_WITNESS_AND_POSITION_RECORD
  record_stop(n);
#endif
  become_follower(n, nodes[n].term)
}

inline roll_back_without_reboot(n) {
  nodes[n].lost_index = nodes[n].last_index;
  nodes[n].lost_entry_term = LAST_TERM(n);
  recorded_term = nodes[n].term;
  replace_disk(n, true);
#ifndef DEFECT_RECORDED_TERM_IGNORED
  nodes[n].term = recorded_term;
#endif
  skip
}

/* One that its node cannot notice. */
#define HAS_OLD_DISK(n) \
    (nodes[n].has_lost_data && nodes[n].is_initialized && nodes[n].lost_index == 0)

#define PEER_STEPS(a, b) \
  :: d_step { nodes[a].role == CANDIDATE && nodes[a].term > nodes[b].term && IS_UP_TO_DATE(a, b) && \
              nodes[a].votes[b] == NO_VOTE -> become_follower(b, nodes[a].term); cast_vote(b, a) } \
  :: d_step { CAN_REACH(a, b) && nodes[a].last_index >= 1 -> replicate_entries(a, b, 1) } \
  :: d_step { CAN_REACH(a, b) && nodes[a].last_index >= 2 -> \
              replicate_entries(a, b, nodes[a].last_index) } \
  :: d_step { nodes[a].role == LEADER && nodes[a].match_indexes[b] > nodes[a].commit_index && \
              CAN_COMMIT(a, nodes[a].match_indexes[b]) -> \
              commit_entries(a, nodes[a].match_indexes[b]) } \
  :: d_step { CAN_REACH(a, b) && nodes[b].is_recovering && nodes[a].admission_indexes[b] == 0 && \
              nodes[a].last_index < MAX_INDEX -> \
              append_entry(a); \
              nodes[a].admission_indexes[b] = nodes[a].last_index; \
              nodes[a].match_indexes[b] = 0; \
              nodes[a].is_unanimous = false }

/* Only one node at a time may have an old disk; any number may have empty ones, or old ones
 * that a position record reveals. */
#define NODE_STEPS(n, b, c) \
  :: d_step { nodes[n].term < MAX_TERM && nodes[n].last_index < MAX_INDEX -> \
              become_follower(n, nodes[n].term + 1); nodes[n].role = CANDIDATE; cast_vote(n, n) } \
  :: d_step { nodes[n].votes[n] == COUNTED_VOTE && COUNT_VOTES(n, COUNTED_VOTE) >= 2 -> \
              become_leader(n, false) } \
  :: d_step { IS_UNANIMOUS(n) -> become_leader(n, true) } \
  :: d_step { restart_count < MAX_RESTART_COUNT -> restart_node(n) } \
  :: d_step { restart_count < MAX_RESTART_COUNT && !HAS_OLD_DISK(b) && !HAS_OLD_DISK(c) -> \
              replace_disk(n, false) } \
  :: d_step { restart_count < MAX_RESTART_COUNT && !nodes[b].has_lost_data && \
              !nodes[c].has_lost_data -> replace_disk(n, true) } \
  :: d_step { CAN_STOP(n) -> record_stop(n); restart_node(n) } \
  :: d_step { CAN_STOP(n) && !nodes[b].has_lost_data && !nodes[c].has_lost_data -> \
              record_stop(n); replace_disk(n, true) } \
  :: d_step { nodes[n].is_recovering && nodes[n].is_initialized && nodes[n].stop_term != 0 && \
              HAS_STOPPED_LOG(n) -> resume_incarnation(n) } \
  :: d_step { HAS_POSITION_RECORD(n) -> continue_incarnation(n) } \
  :: d_step { HAS_POSITION_RECORD(n) && nodes[n].last_index > 0 && !HAS_OLD_DISK(b) && \
              !HAS_OLD_DISK(c) -> roll_back_without_reboot(n) } \
  PEER_STEPS(n, b) \
  PEER_STEPS(n, c)

active proctype site() {
  d_step { become_leader(0, false) }
end:
  do
  NODE_STEPS(0, 1, 2)
  NODE_STEPS(1, 2, 0)
  NODE_STEPS(2, 0, 1)
  od
}
