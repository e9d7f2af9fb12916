/*
 * Leased locks. Two one-round transactions access one row at each of two sites. Transaction 0
 * reads at site 0 and transaction 1 writes there; at site 1, either one writes and the other reads.
 * Write locks are logged. Read locks are leased, and a site drops them when their lease has passed
 * or its leader changes.
 *
 * Checked: if both commit, both sites ordered them alike. That rules out write skew and reads of
 * part of a transaction's writes.
 */

#define MAX_CLOCK 4

mtype = { unrequested, waiting, held, lost, released, running, committed };

typedef Access {
  mtype lock_state = unrequested;
  bool is_write;
  byte reply_clock;
  byte lease;
}

typedef Site {
  byte clock;
  byte bound = 1;  /* Committed to the log. */
  Access accesses[2];
  byte first_transaction;
}

Site sites[2];
mtype outcomes[2] = running;
byte timestamps[2];

#define ACCESS(s, t) sites[s].accesses[t]
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define HAS_REPLIED(s, t) (ACCESS(s, t).lock_state == held || ACCESS(s, t).lock_state == lost)
#define TIMESTAMP(t) MAX(ACCESS(0, t).reply_clock, ACCESS(1, t).reply_clock)
#define IS_LEASED(s, t) (ACCESS(s, t).lock_state == held && !ACCESS(s, t).is_write)

#ifdef DEFECT_LEASE_BEYOND_BOUND
#define NEW_LEASE(s) (sites[s].bound + 1)
#else
#define NEW_LEASE(s) sites[s].bound
#endif

#ifdef DEFECT_NO_LEASE_CHECK
#define IS_WITHIN_LEASE(s, t) true
#else
#define IS_WITHIN_LEASE(s, t) (ACCESS(s, t).is_write || TIMESTAMP(t) <= ACCESS(s, t).lease)
#endif

#ifdef DEFECT_DROP_BEFORE_EXPIRY
#define HAS_EXPIRED(s, t) true
#else
#define HAS_EXPIRED(s, t) (sites[s].clock > ACCESS(s, t).lease)
#endif

#ifdef DEFECT_LOST_LEASE_EXTENDED
#define CAN_EXTEND(s, t) HAS_REPLIED(s, t)
#else
#define CAN_EXTEND(s, t) IS_LEASED(s, t)
#endif

inline grant_lock(s, t) {
  ACCESS(s, t).lock_state = held;
#ifndef DEFECT_CLOCK_READ_BEFORE_GRANT
  ACCESS(s, t).reply_clock = sites[s].clock;
#endif
  ACCESS(s, t).lease = (ACCESS(s, t).is_write -> 0 : NEW_LEASE(s));
  if
  :: ACCESS(s, 1 - t).lock_state == unrequested || ACCESS(s, 1 - t).lock_state == waiting ->
     sites[s].first_transaction = t
  :: else
  fi
}

inline request_lock(s, t) {
  ACCESS(s, t).lock_state = waiting;
#ifdef DEFECT_CLOCK_READ_BEFORE_GRANT
  ACCESS(s, t).reply_clock = sites[s].clock;
#endif
}

inline release_lock(s, t) {
  ACCESS(s, t).lock_state = released;
#ifndef DEFECT_RELEASE_KEEPS_CLOCK
  sites[s].clock = MAX(sites[s].clock, MIN(timestamps[t] + 1, MAX_CLOCK));
#endif
}

inline change_leader(s) {
#ifndef DEFECT_NEW_LEADER_BELOW_BOUND
  sites[s].clock = MAX(sites[s].clock, sites[s].bound + 1);
#endif
  ACCESS(s, 0).lock_state = (IS_LEASED(s, 0) -> lost : ACCESS(s, 0).lock_state);
  ACCESS(s, 1).lock_state = (IS_LEASED(s, 1) -> lost : ACCESS(s, 1).lock_state)
}

#define ACCESS_STEPS(s, t) \
  :: d_step { ACCESS(s, t).lock_state == unrequested -> request_lock(s, t) } \
  :: d_step { ACCESS(s, t).lock_state == waiting && ACCESS(s, 1 - t).lock_state != held -> \
              grant_lock(s, t) } \
  :: d_step { IS_LEASED(s, t) && HAS_EXPIRED(s, t) -> ACCESS(s, t).lock_state = lost } \
  :: d_step { CAN_EXTEND(s, t) && outcomes[t] == running -> ACCESS(s, t).lease = NEW_LEASE(s) } \
  :: d_step { ACCESS(s, t).lock_state == held && outcomes[t] == committed -> release_lock(s, t) }

#define SITE_STEPS(s) \
  :: d_step { sites[s].clock < MAX_CLOCK -> sites[s].clock++ } \
  :: d_step { sites[s].bound < MAX_CLOCK - 1 -> sites[s].bound++ } \
  :: d_step { change_leader(s) } \
  ACCESS_STEPS(s, 0) \
  ACCESS_STEPS(s, 1)

#define COMMIT_STEP(t) \
  :: d_step { outcomes[t] == running && HAS_REPLIED(0, t) && HAS_REPLIED(1, t) && \
              IS_WITHIN_LEASE(0, t) && IS_WITHIN_LEASE(1, t) -> \
              outcomes[t] = committed; \
              timestamps[t] = TIMESTAMP(t); \
              assert(outcomes[1 - t] != committed || \
                     sites[0].first_transaction == sites[1].first_transaction) }

active proctype cluster() {
  ACCESS(0, 1).is_write = true;
  if
  :: ACCESS(1, 0).is_write = true
  :: ACCESS(1, 1).is_write = true
  fi;
  do
  SITE_STEPS(0)
  SITE_STEPS(1)
  COMMIT_STEP(0)
  COMMIT_STEP(1)
  od
}
