/*
 * The epochs of survival "standby", by the rules of docs/standby.md, for three sites.
 *
 * Site 0 has two Raft groups, either of which can be its primary, restart and campaign. Site 1 has
 * a primary and a standby that can take over. Site 2 has one group. There is no time: any group may
 * be unreachable for any step, and an answer stays with its candidate for any time.
 *
 * Checked: a primary of site 0 whose write is witnessed has every acknowledged write.
 */

#define MAX_WRITE_COUNT 2
#ifndef MAX_CAMPAIGN_COUNT
#define MAX_CAMPAIGN_COUNT 2  /* 3 takes minutes. */
#endif

#define STANDBY 0
#define UNVERIFIED 1
#define PRIMARY 2

/* The witnesses of site 0. */
#define FIRST_OF_SITE_1 0
#define SECOND_OF_SITE_1 1
#define SITE_2 2
#define COPY_OF_SITE_1 3  /* What site 2 has witnessed of FIRST_OF_SITE_1. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef WitnessedSite {
  byte leader_epoch;
  byte promised_epochs[2];  /* By group of site 0. 0 once a segment of that epoch is logged. */
  byte campaign_id;         /* Of the last promise. */
  byte writes;              /* A set. */
}

typedef Group {
  byte role;
  byte epoch;
  byte writes;
  bool has_fenced_site_1;  /* It has promised an epoch to SECOND_OF_SITE_1. */
  byte partial_campaign_id;  /* Of `epoch`, if that campaign did not ask every witness. */

  byte campaign_id;
  byte asked_sites;        /* Bit 0 for site 1, and bit 1 for site 2. */
  byte campaign_epoch;     /* 0 without a campaign. */
  byte answered_sites;
  byte answered_writes;
  bool has_unwitnessed_answer;
  bool has_first_of_site_1_answered;
  bool has_later_primary;
  byte rival_epoch;        /* The highest that an answer has promised to the other group. */
}

Group groups[2];
WitnessedSite witnesses[4];
bool has_copy_fenced_site_1;  /* In what site 2 has witnessed of site 0. */
bool is_site_1_fenced;        /* At site 2. */
bool has_site_0_promised;     /* To SECOND_OF_SITE_1, and that is witnessed. */
bool is_site_1_taken_over;
bool has_rolled_back;
bool has_skipped_witness;
byte acknowledged_writes;
byte write_count;
byte campaign_count;

#define TOP_PROMISE(w) MAX(witnesses[w].promised_epochs[0], witnesses[w].promised_epochs[1])
#define IS_RUNNING(w) (w != SECOND_OF_SITE_1 || is_site_1_taken_over)
#define SITE_BIT(w) (w == SITE_2 -> 2 : 1)

#ifdef DEFECT_UNPROMISED_EPOCH_PASSES
#define IS_PROMISED(g, w) true
#else
#define IS_PROMISED(g, w) (witnesses[w].promised_epochs[1 - g] == 0 || \
                           groups[g].partial_campaign_id == 0 || \
                           groups[g].partial_campaign_id == witnesses[w].campaign_id)
#endif
#define ACCEPTS(g, w) (groups[g].epoch >= MAX(TOP_PROMISE(w), witnesses[w].leader_epoch) && \
                       IS_PROMISED(g, w))
#define CAN_STREAM(g, w) (groups[g].role == PRIMARY && IS_RUNNING(w) && ACCEPTS(g, w) && \
                          !(w == FIRST_OF_SITE_1 && groups[g].has_fenced_site_1))

/* An answer to a takeover must be witnessed, and only site 2 can do that for site 1. */
#define CAN_WITNESS(w) (w != FIRST_OF_SITE_1 || !is_site_1_fenced)

#ifdef DEFECT_OPEN_PROMISE_IGNORED
#define IS_RIVAL_ENDED(g) true
#else
#define IS_RIVAL_ENDED(g) (groups[g].rival_epoch <= groups[g].epoch || \
  (groups[1 - g].campaign_epoch != groups[g].rival_epoch && groups[1 - g].epoch <= groups[g].epoch))
#endif

#ifdef DEFECT_REPLACED_WITNESS_COUNTS
#define HAS_CURRENT_ANSWER(g) true
#else
#define HAS_CURRENT_ANSWER(g) !(groups[g].has_first_of_site_1_answered && groups[g].has_fenced_site_1)
#endif

/* The promise covers one region. So a rollback excludes an outage of a witness, and its takeover. */
#ifdef DEFECT_ROLLBACK_BESIDE_OUTAGE
#define EXCLUDES(fault) true
#else
#define EXCLUDES(fault) !fault
#endif

#ifdef DEFECT_TAKEOVER_SKIPS_WITNESS
#define MAY_SKIP_WITNESS(g) true
#else
#define MAY_SKIP_WITNESS(g) (groups[g].role != STANDBY)
#endif

#define HAS_ANSWERED_WRITES(g) (groups[g].role == STANDBY || \
                                (groups[g].answered_writes & ~groups[g].writes) == 0)
#define NEEDS_WITNESSED_ANSWERS(g) (groups[g].role == STANDBY || groups[g].has_later_primary || \
                                    groups[g].rival_epoch > groups[g].epoch)

inline send_segment(g, w) {
  witnesses[w].leader_epoch = groups[g].epoch;
  witnesses[w].promised_epochs[0] = 0;
  witnesses[w].promised_epochs[1] = 0;
  witnesses[w].campaign_id = 0;
  witnesses[w].writes = witnesses[w].writes | groups[g].writes;
  has_copy_fenced_site_1 = has_copy_fenced_site_1 || (w == SITE_2 && groups[g].has_fenced_site_1)
}

inline acknowledge_write(g, w) {
  assert((acknowledged_writes & ~groups[g].writes) == 0);
  groups[g].writes = groups[g].writes | 1 << write_count;
  write_count++;
  acknowledged_writes = groups[g].writes;
  send_segment(g, w)
}

inline copy_witness(from, to) {
  witnesses[to].leader_epoch = witnesses[from].leader_epoch;
  witnesses[to].promised_epochs[0] = witnesses[from].promised_epochs[0];
  witnesses[to].promised_epochs[1] = witnesses[from].promised_epochs[1];
  witnesses[to].campaign_id = witnesses[from].campaign_id;
  witnesses[to].writes = witnesses[from].writes
}

inline end_campaign(g) {
  groups[g].campaign_id = 0;
  groups[g].asked_sites = 0;
  groups[g].campaign_epoch = 0;
  groups[g].answered_sites = 0;
  groups[g].answered_writes = 0;
  groups[g].has_unwitnessed_answer = false;
  groups[g].has_first_of_site_1_answered = false;
  groups[g].has_later_primary = false;
  groups[g].rival_epoch = 0
}

inline record_answer(g, w) {
  groups[g].answered_sites = groups[g].answered_sites | SITE_BIT(w);
  groups[g].answered_writes = groups[g].answered_writes | witnesses[w].writes;
  groups[g].has_first_of_site_1_answered = groups[g].has_first_of_site_1_answered || w == FIRST_OF_SITE_1;
  groups[g].has_later_primary = groups[g].has_later_primary || witnesses[w].leader_epoch > groups[g].epoch;
  groups[g].rival_epoch = MAX(groups[g].rival_epoch, witnesses[w].promised_epochs[1 - g])
}

inline adopt_epoch(g) {
  groups[g].has_fenced_site_1 = groups[g].has_fenced_site_1 || (groups[g].role == STANDBY && has_copy_fenced_site_1);
  groups[g].writes = groups[g].writes | groups[g].answered_writes;
  groups[g].epoch = groups[g].campaign_epoch;
  groups[g].partial_campaign_id = (groups[g].asked_sites == 3 -> 0 : groups[g].campaign_id);
  groups[g].role = PRIMARY;
  end_campaign(g)
}

inline restart_group(g) {
#ifndef DEFECT_RESTART_CONTINUES_EPOCH
  groups[g].role = UNVERIFIED;
#endif
  end_campaign(g)
}

#define HAS_PROMISE(g, w) (groups[g].campaign_id != 0 && \
  witnesses[w].campaign_id == groups[g].campaign_id && (groups[g].answered_sites & SITE_BIT(w)) == 0)

#define WITNESS_STEPS(g, w) \
  :: d_step { CAN_STREAM(g, w) -> send_segment(g, w) } \
  :: d_step { CAN_STREAM(g, w) && write_count < MAX_WRITE_COUNT -> acknowledge_write(g, w) } \
  :: d_step { IS_RUNNING(w) && (groups[g].asked_sites & SITE_BIT(w)) != 0 && \
              groups[g].campaign_epoch > MAX(TOP_PROMISE(w), witnesses[w].leader_epoch) -> \
              witnesses[w].promised_epochs[g] = groups[g].campaign_epoch; \
              witnesses[w].campaign_id = groups[g].campaign_id } \
  :: d_step { HAS_PROMISE(g, w) && IS_RUNNING(w) && MAY_SKIP_WITNESS(g) -> \
              record_answer(g, w); groups[g].has_unwitnessed_answer = true } \
  :: d_step { HAS_PROMISE(g, w) && IS_RUNNING(w) && CAN_WITNESS(w) -> \
              record_answer(g, w); \
              if \
              :: w == FIRST_OF_SITE_1 -> copy_witness(FIRST_OF_SITE_1, COPY_OF_SITE_1) \
              :: else \
              fi }

/* A pre-vote may be outdated or lack any witness, so any later epoch may be chosen. */
#define CAMPAIGN_STEP(g, e, sites) \
  :: d_step { groups[g].campaign_id == 0 && campaign_count < MAX_CAMPAIGN_COUNT && \
              e > groups[g].epoch && (sites == 3 || MAY_SKIP_WITNESS(g)) -> \
              campaign_count++; groups[g].campaign_id = campaign_count; \
              groups[g].campaign_epoch = e; groups[g].asked_sites = sites }
#define CAMPAIGN_STEPS(g, e) CAMPAIGN_STEP(g, e, 1) CAMPAIGN_STEP(g, e, 2) CAMPAIGN_STEP(g, e, 3)

#define GROUP_STEPS(g) \
  WITNESS_STEPS(g, FIRST_OF_SITE_1) \
  WITNESS_STEPS(g, SECOND_OF_SITE_1) \
  WITNESS_STEPS(g, SITE_2) \
  CAMPAIGN_STEPS(g, 1) CAMPAIGN_STEPS(g, 2) CAMPAIGN_STEPS(g, 3) \
  :: d_step { groups[g].campaign_epoch != 0 -> end_campaign(g) } \
  :: d_step { groups[g].role == PRIMARY -> restart_group(g) } \
  :: d_step { groups[g].role != STANDBY && groups[g].writes != 0 && !has_rolled_back && \
              EXCLUDES(has_skipped_witness) && !is_site_1_fenced -> \
              has_rolled_back = true; groups[g].writes = 0; restart_group(g) } \
  :: d_step { groups[g].answered_sites == 3 && HAS_ANSWERED_WRITES(g) && \
              !(NEEDS_WITNESSED_ANSWERS(g) && groups[g].has_unwitnessed_answer) -> adopt_epoch(g) } \
  :: d_step { groups[g].asked_sites % 3 != 0 && groups[g].answered_sites == groups[g].asked_sites && \
              HAS_ANSWERED_WRITES(g) && !groups[g].has_later_primary && IS_RIVAL_ENDED(g) && \
              HAS_CURRENT_ANSWER(g) && EXCLUDES(has_rolled_back) -> \
              has_skipped_witness = true; adopt_epoch(g) } \
  :: d_step { groups[g].role != STANDBY && !has_site_0_promised && !has_rolled_back -> \
              groups[g].has_fenced_site_1 = true } \
  :: d_step { groups[g].has_fenced_site_1 && !has_site_0_promised && CAN_STREAM(g, SITE_2) -> \
              send_segment(g, SITE_2); has_site_0_promised = true }

active proctype cluster() {
  groups[0].role = PRIMARY;
end:
  do
  GROUP_STEPS(0)
  GROUP_STEPS(1)
  :: d_step { !is_site_1_fenced && !has_rolled_back -> is_site_1_fenced = true }
  :: d_step { is_site_1_fenced && has_site_0_promised && !is_site_1_taken_over ->
              is_site_1_taken_over = true;
              copy_witness(COPY_OF_SITE_1, SECOND_OF_SITE_1) }
  od
}
