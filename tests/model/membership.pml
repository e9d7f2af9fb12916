/*
 * Membership changes together with the restart rule of docs/replication.md. Messages are modelled
 * as in restart.pml. Every node that is not a voter is a learner, and a leader may promote any of
 * them, or remove any voter but itself. A set of nodes is a bit mask.
 *
 * Checked: no two leaders share a term, committed entries never conflict, and each leader holds
 * every entry committed in an earlier term.
 */

/* Two competing removals have disjoint majorities only with four nodes. */
#if defined(FOUR_NODES) || defined(DEFECT_CHANGE_BEFORE_FIRST_COMMIT)
#define NODE_COUNT 4
#define FOUNDING_VOTERS 15
#define MAX_INDEX 3
#define MAX_RESTART_COUNT 0
#else
#define NODE_COUNT 3
#if defined(TWO_FOUNDING_VOTERS) || defined(DEFECT_PROMOTION_WITHOUT_PREVIOUS_MAJORITY)
#define FOUNDING_VOTERS 3
#else
#define FOUNDING_VOTERS 7
#endif
#if defined(TWO_RESTARTS) || defined(DEFECT_PREVIOUS_MAJORITY_MAY_BE_EMPTY)
#define MAX_INDEX 3
#define MAX_RESTART_COUNT 2
#else
#define MAX_INDEX 4
#define MAX_RESTART_COUNT 1
#endif
#endif
#define MAX_TERM 3

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* Each entry has the configuration that is in effect at it. */
typedef Entry {
  unsigned term : 2;
  unsigned voters : 4;
  unsigned previous_voters : 4;  /* 0 unless the configuration is transitional. */
  unsigned generation : 2
}

typedef Node {
  Entry log[MAX_INDEX + 1];  /* Index 0 has the founding configuration. */
  byte term = 1;
  byte role;
  byte last_index;
  byte commit_index;         /* Of a leader. */
  bool is_recovering;
  bool is_initialized;
  bool has_lost_data;        /* For the fault model only. */

  /* A candidate's sets. */
  byte granted_votes;
  byte admitted_votes;
  byte empty_disks;
  byte late_voters;          /* They restarted between the pre-vote and their votes. */

  byte match_indexes[NODE_COUNT];
  byte admission_indexes[NODE_COUNT];  /* 0 until the member's current incarnation is known. */
  bool is_unanimous
}

Node nodes[NODE_COUNT];
byte committed_terms[MAX_INDEX + 1];
byte commit_terms[MAX_INDEX + 1];  /* The term in which each entry was first committed. */
byte committed_voters = FOUNDING_VOTERS;
bool has_leader[MAX_TERM + 1];
byte restart_count;
hidden byte i, j;

#define BIT(n) (1 << (n))
#define CONTAINS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define HAS_MAJORITY(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define LAST(n) nodes[n].log[nodes[n].last_index]
#define IS_VOTER(n) CONTAINS(LAST(n).voters, n)
#define CAN_REACH(a, b) (nodes[a].role == LEADER && nodes[a].term >= nodes[b].term)
#define CAN_APPEND(n) (nodes[n].role == LEADER && nodes[n].last_index < MAX_INDEX)
#define IS_UP_TO_DATE(a, b) (LAST(a).term > LAST(b).term || \
    (LAST(a).term == LAST(b).term && nodes[a].last_index >= nodes[b].last_index))

#ifdef DEFECT_REMOVED_VOTER_IGNORES_LOGS
#define IS_LEARNER(n) !IS_VOTER(n)
#else
#define IS_LEARNER(n) !CONTAINS(LAST(n).voters | LAST(n).previous_voters, n)
#endif

#define IMPLIED_GENERATION(n) (LAST(n).generation - (LAST(n).previous_voters != 0))
#define GRANTS_VOTE(b, a) \
    (IS_UP_TO_DATE(a, b) || (IS_LEARNER(b) && LAST(a).generation > IMPLIED_GENERATION(b)))

#if defined(DEFECT_LEARNER_COUNTS)
#define IS_QUORUM(n, set) (2 * COUNT(set) > COUNT(LAST(n).voters))
#elif defined(DEFECT_PROMOTION_WITHOUT_PREVIOUS_MAJORITY)
#define IS_QUORUM(n, set) HAS_MAJORITY(set, LAST(n).voters)
#else
#define IS_QUORUM(n, set) (HAS_MAJORITY(set, LAST(n).voters) && (LAST(n).previous_voters == 0 || \
    HAS_MAJORITY(set, LAST(n).voters & LAST(n).previous_voters)))
#endif

#ifdef DEFECT_UNANIMOUS_WITHOUT_REMOVED_VOTER
#define UNANIMOUS_VOTERS(n) LAST(n).voters
#else
#define UNANIMOUS_VOTERS(n) (LAST(n).voters | LAST(n).previous_voters)
#endif

#ifdef DEFECT_PREVIOUS_MAJORITY_MAY_BE_EMPTY
#define IS_PREVIOUS_MAJORITY_EMPTY(n) false
#else
#define IS_PREVIOUS_MAJORITY_EMPTY(n) HAS_MAJORITY(nodes[n].empty_disks, LAST(n).previous_voters)
#endif

#define IS_UNANIMOUS(n) (nodes[n].granted_votes == UNANIMOUS_VOTERS(n) && \
    (nodes[n].late_voters & nodes[n].granted_votes) == 0 && \
    !HAS_MAJORITY(nodes[n].empty_disks, LAST(n).voters) && !IS_PREVIOUS_MAJORITY_EMPTY(n))

#define COMMITTED(n) nodes[n].log[nodes[n].commit_index]

#ifdef DEFECT_CHANGE_BEFORE_FIRST_COMMIT
#define HAS_COMMITTED_IN_TERM(n) true
#else
#define HAS_COMMITTED_IN_TERM(n) (COMMITTED(n).term == nodes[n].term)
#endif

#ifdef DEFECT_CHANGE_BEFORE_PREVIOUS_COMMITS
#define IS_CONFIGURATION_COMMITTED(n) true
#else
#define IS_CONFIGURATION_COMMITTED(n) (COMMITTED(n).generation == LAST(n).generation && \
    COMMITTED(n).previous_voters == LAST(n).previous_voters)
#endif

#define CAN_CHANGE(n) (CAN_APPEND(n) && HAS_COMMITTED_IN_TERM(n) && IS_CONFIGURATION_COMMITTED(n))

#define HOLDER(n, b, index) ((nodes[n].match_indexes[b] >= index) << (b))
#define HOLDERS(n, index) (BIT(n) | HOLDER(n, 0, index) | HOLDER(n, 1, index) | \
    HOLDER(n, 2, index) | HOLDER(n, NODE_COUNT - 1, index))

/* `skip` follows a final loop because spin does not allow a jump out of a d_step. */
inline clear_votes(n) {
  nodes[n].granted_votes = 0;
  nodes[n].admitted_votes = 0;
  nodes[n].empty_disks = 0;
  nodes[n].late_voters = 0
}

inline become_follower(n, new_term) {
  nodes[n].term = new_term;
  nodes[n].role = FOLLOWER;
  nodes[n].commit_index = 0;
  nodes[n].is_unanimous = false;
  for (i : 0 .. NODE_COUNT - 1) {
    nodes[n].match_indexes[i] = 0;
    nodes[n].admission_indexes[i] = 0
  }
  clear_votes(n)
}

inline copy_entry(target, source) {
  target.term = source.term;
  target.voters = source.voters;
  target.previous_voters = source.previous_voters;
  target.generation = source.generation
}

inline append_entry(n) {
  copy_entry(nodes[n].log[nodes[n].last_index + 1], LAST(n));
  nodes[n].last_index++;
  LAST(n).term = nodes[n].term
}

inline truncate_log(n, new_last_index) {
  for (i : new_last_index + 1 .. MAX_INDEX) {
    nodes[n].log[i].term = 0;
    nodes[n].log[i].voters = 0;
    nodes[n].log[i].previous_voters = 0;
    nodes[n].log[i].generation = 0
  }
  nodes[n].last_index = new_last_index
}

inline toggle_voter(n, voter) {
  append_entry(n);
  LAST(n).previous_voters = LAST(n).voters;
  LAST(n).voters = LAST(n).voters ^ BIT(voter);
  LAST(n).generation++
}

inline finish_recovery(n) {
  nodes[n].is_recovering = false;
  nodes[n].is_initialized = true;
  nodes[n].has_lost_data = false
}

inline cast_vote(voter, n) {
  nodes[n].granted_votes = nodes[n].granted_votes | BIT(voter);
  nodes[n].admitted_votes = nodes[n].admitted_votes | ((!nodes[voter].is_recovering) << voter);
  nodes[n].empty_disks = nodes[n].empty_disks | ((!nodes[voter].is_initialized) << voter);
  nodes[n].admission_indexes[voter] = nodes[n].last_index + 1
}

inline become_leader(n, by_unanimous_vote) {
  assert(!has_leader[nodes[n].term]);
  has_leader[nodes[n].term] = true;
  for (i : 1 .. MAX_INDEX) {
    assert(committed_terms[i] == 0 || commit_terms[i] > nodes[n].term ||
           committed_terms[i] == nodes[n].log[i].term)
  }
  for (i : 0 .. NODE_COUNT - 1) {
    nodes[n].admission_indexes[i] = (by_unanimous_vote && i != n && CONTAINS(LAST(n).voters, i) ->
                                     nodes[n].admission_indexes[i] : 0)
  }
  clear_votes(n);
  nodes[n].role = LEADER;
  nodes[n].is_unanimous = by_unanimous_vote;
  finish_recovery(n);
  append_entry(n)
}

inline replicate_entries(a, b, index) {
  become_follower(b, nodes[a].term);
  for (j : 1 .. index) {
    if
    :: nodes[b].log[j].term != nodes[a].log[j].term ->
       truncate_log(b, j);
       copy_entry(nodes[b].log[j], nodes[a].log[j])
    :: else
    fi
  }
  if
  :: nodes[b].is_recovering && nodes[a].admission_indexes[b] != 0 &&
     (nodes[a].is_unanimous || nodes[a].commit_index >= nodes[a].admission_indexes[b]) &&
     index >= nodes[a].admission_indexes[b] ->
     finish_recovery(b);
     nodes[a].admission_indexes[b] = 0
  :: else
  fi;
  if
  :: !nodes[b].is_recovering && nodes[a].match_indexes[b] < index ->
     nodes[a].match_indexes[b] = index
  :: else
  fi
}

inline commit_entries(n, index) {
  nodes[n].commit_index = index;
  for (i : 1 .. index) {
    if
    :: committed_terms[i] == 0 ->
       committed_terms[i] = nodes[n].log[i].term;
       commit_terms[i] = nodes[n].term;
       committed_voters = nodes[n].log[i].voters
    :: else -> assert(committed_terms[i] == nodes[n].log[i].term)
    fi
  }
  skip
}

inline advance_commit_index(n) {
  for (j : nodes[n].commit_index + 1 .. nodes[n].last_index) {
    i = HOLDERS(n, j);
    if
    :: nodes[n].log[j].term == nodes[n].term && IS_QUORUM(n, i) -> commit_entries(n, j)
    :: else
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
    nodes[i].late_voters = nodes[i].late_voters |
        ((nodes[i].role == CANDIDATE && !CONTAINS(nodes[i].granted_votes, n)) << n)
  }
  skip
}

/* An old disk has the first `kept_count` entries. */
inline replace_disk(n, is_old_disk, kept_count) {
  restart_node(n);
  truncate_log(n, kept_count);
  nodes[n].term = (kept_count == 0 -> 1 : LAST(n).term);
  nodes[n].is_initialized = is_old_disk;
  nodes[n].has_lost_data = true
}

/* A disk is lost only while there are three voters. One may be old; any number may be empty. */
#define CAN_LOSE_DISK (restart_count < MAX_RESTART_COUNT && COUNT(committed_voters) == 3)
#define HAS_OLD_DISK(n) (nodes[n].has_lost_data && nodes[n].is_initialized)
#define CAN_EMPTY_DISK (CAN_LOSE_DISK && !HAS_OLD_DISK(0) && !HAS_OLD_DISK(1) && !HAS_OLD_DISK(2))
#define CAN_ROLL_BACK(n) (CAN_LOSE_DISK && nodes[n].is_initialized && \
    !nodes[0].has_lost_data && !nodes[1].has_lost_data && !nodes[2].has_lost_data)

#define PEER_STEPS(a, b) \
  :: d_step { nodes[a].role == CANDIDATE && nodes[a].term > nodes[b].term && GRANTS_VOTE(b, a) && \
              CONTAINS(UNANIMOUS_VOTERS(a) & ~nodes[a].granted_votes, b) -> \
              become_follower(b, nodes[a].term); cast_vote(b, a) } \
  :: d_step { CAN_REACH(a, b) && nodes[a].last_index >= 2 -> \
              replicate_entries(a, b, nodes[a].last_index - 1) } \
  :: d_step { CAN_REACH(a, b) -> replicate_entries(a, b, nodes[a].last_index) } \
  :: d_step { CAN_CHANGE(a) && LAST(a).previous_voters == 0 -> toggle_voter(a, b) } \
  :: d_step { CAN_REACH(a, b) && CAN_APPEND(a) && nodes[b].is_recovering && \
              nodes[a].admission_indexes[b] == 0 -> \
              append_entry(a); \
              nodes[a].admission_indexes[b] = nodes[a].last_index; \
              nodes[a].match_indexes[b] = 0; \
              nodes[a].is_unanimous = false }

proctype run_node(byte own) {
end:
  do
  :: d_step { IS_VOTER(own) && nodes[own].term < MAX_TERM && nodes[own].last_index < MAX_INDEX ->
              become_follower(own, nodes[own].term + 1);
              nodes[own].role = CANDIDATE;
              cast_vote(own, own) }
  :: d_step { CONTAINS(nodes[own].admitted_votes, own) &&
              IS_QUORUM(own, nodes[own].admitted_votes) -> become_leader(own, false) }
  :: d_step { IS_UNANIMOUS(own) -> become_leader(own, true) }
  :: d_step { nodes[own].role == LEADER -> advance_commit_index(own) }
  :: d_step { CAN_CHANGE(own) && LAST(own).previous_voters != 0 ->
              append_entry(own); LAST(own).previous_voters = 0 }
  :: d_step { restart_count < MAX_RESTART_COUNT -> restart_node(own) }
  :: d_step { CAN_EMPTY_DISK -> replace_disk(own, false, 0) }
  :: d_step { CAN_ROLL_BACK(own) -> replace_disk(own, true, 0) }
  :: d_step { CAN_ROLL_BACK(own) && nodes[own].last_index > 2 -> replace_disk(own, true, 2) }
  PEER_STEPS(own, ((own + 1) % NODE_COUNT))
  PEER_STEPS(own, ((own + 2) % NODE_COUNT))
#if NODE_COUNT == 4
  PEER_STEPS(own, ((own + 3) % NODE_COUNT))
#endif
  od
}

/* The learners start as admitted, which saves an entry. */
init {
  atomic {
    d_step {
      for (j : 0 .. NODE_COUNT - 1) {
        nodes[j].log[0].voters = FOUNDING_VOTERS;
        nodes[j].is_initialized = true
      }
      become_leader(0, false)
    }
    run run_node(0);
    run run_node(1);
    run run_node(2);
#if NODE_COUNT == 4
    run run_node(3)
#endif
  }
}
