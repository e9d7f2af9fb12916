// A randomized model of journal/survival_specification.md, whose rules the comments name.
#pragma once

#include <deque>
#include <queue>
#include <random>
#include <string>

#include "model/survival/group.h"

namespace interlock::survival_model {

struct SnapshotResult {
  int site;
  Read read;
  Time timestamp, start_time;
  bool is_current;
  bool is_copy = false;  // A page that starts a mirror. It has no timestamp.
};

// How often each event has happened, over all runs.
inline std::map<std::string, long> counters;

class Simulation {
 public:
  explicit Simulation(unsigned seed) : generator_(seed) {}
  std::string run_seed();  // Returns the name of a violation, or "".

 private:
  using Handler = std::function<void(Group&)>;
  struct Event {
    Time time;
    long sequence;
    std::function<void()> action;
    bool operator<(const Event& other) const {
      return std::pair(time, sequence) > std::pair(other.time, other.sequence);
    }
  };

  // events.cc: events and the network.
  long draw(long count);
  void schedule(Time delay, std::function<void()> action);
  void schedule_for(Group& group, Time delay, std::function<void()> action);
  void print_event(const char* name, const Group& group, long value = 0) const;
  bool is_linked(int from, int to) const;
  void send_packet(const Group& from, Group& to, Handler handler);
  void wait_until(Group& group, std::function<bool()> is_ready, std::function<void()> action);
  void run_waiters(Group& group);

  // log.cc: the log and its witnesses.
  Time read_clock(const Group& group) const;
  void advance_clock(Group& group, Time time);
  void renew_bound(Group& group);
  Time get_lease(const Group& group) const;
  static bool is_active(const Group& group);
  static long get_witnessed_index(const Group& group);
  bool has_region_lease(const Group& group) const;
  bool may_reply(const Group& group) const;
  void wait_for_witness(Group& group, long index, std::function<void()> action);
  bool is_witness(const Group& group, int site) const;
  void append_record(Group& group, Record record, unsigned witness_set = 0);
  void wait_for_commit(Group& group, long index, std::function<void()> action);
  void flush_log(Group& group);
  void send_to_site(Group& from, int site, const Handler& handler,
                    bool needs_acknowledgement = false, long needed_index = -1);
  void send_committed_message(Group& from, int site, const Handler& handler,
                              bool needs_acknowledgement, Time clock);
  bool accept_sender(Group& to, int site, long epoch, long term);
  void record_witnessed(Group& group, const Entry* position);
  bool record_chosen_entry(int site, const Entry* position);
  Time get_witnessed_bound(const Group& group) const;
  void update_witness_set(Group& group);
  unsigned choose_witness_set(const Group& group) const;

  // participant.cc: participants.
  bool has_conflict(const Group& group, const Transaction& transaction) const;
  void execute_part(Group& group, Transaction& transaction, Time deadline);
  void send_no_vote(Group& group, Transaction& transaction);
  void start_part(Group& group, Transaction& transaction);
  bool is_eligible(const Group& group, const Transaction& transaction) const;
  static bool needs_prepare(const Transaction& transaction, int site);
  void finish_part(Group& group, Branch& branch);
  void receive_decision(Group& group, const Transaction& transaction, bool is_committed,
                        Time timestamp);
  void sweep_branches(Group& group);

  // coordinator.cc: coordinators.
  static bool is_pending(const Group& home, const Transaction& transaction);
  void answer_inquiry(Group& home, const Transaction& transaction, int site);
  void send_decision(Group& home, const Transaction& transaction, int site);
  void end_transaction(Group& home, const Transaction& transaction);
  void cancel_intent(Group& home, const Transaction& transaction);
  void abort_transaction(Group& home, Transaction& transaction, bool is_no_vote);
  void begin_transaction(Group& home);
  void request_clock(Group& home, int id, int site);
  void renew_lease(Group& home, int id, int site);
  long get_mark_index(const Group& group, int key, Time timestamp) const;
  void try_commit(Group& home, int id, bool may_renew = true);
  void send_read_results(Group& home, Transaction& transaction, Time timestamp);
  void request_status(Transaction& transaction);

  // reads.cc: reads without locks. Each result is checked against the final timestamp order.
  void read_snapshot(Group& group, int key, Time timestamp, Time start_time, Time uncertainty_limit,
                     Group& client);
  static long get_commit_index(const Group& group, int key);
  void read_closed_state(int site, const Entry* position, int key);
  void read_feed(Group& group, int key);
  void copy_page(Group& group, int key);
  void take_sequence_value(Group& group);
  void append_chunks(Group& group, long chunk_count);
  void read_mirror(Group& group, int site, int key);
  void run_client();

  // takeover.cc: leaders, takeover and recovery.
  void reset_leader(Group& group);
  void elect_leader(Group& group);
  void start_leader(Group& group);
  void resume_transactions(Group& group);
  void query_participants(Group& home, const Transaction& transaction);
  void receive_recovered_vote(Group& home, const Transaction& transaction, int site, bool is_yes);
  void check_restart(Group& group);
  void run_timer(Group& group);
  void send_to_standby(Group& group, Group& standby);
  void start_campaign(Group& candidate);
  void run_campaign(Group& candidate, const std::shared_ptr<Campaign>& campaign);
  void receive_fence(Group& group, Group& candidate, const std::shared_ptr<Campaign>& campaign);
  void try_takeover(Group& candidate);

  // faults.cc: faults, and the liveness decisions that real nodes take from timeouts and pre-votes.
  Group* draw_group(const std::function<bool(const Group&)>& is_suitable);
  Group* draw_primary(int site);
  Group* find_serving_group(int site);
  Group& add_group(int site, int region, Role role);
  bool is_fenced(const Group& primary);
  bool is_protected();
  void supervise_sites();
  bool wins_pre_vote(const Group& candidate);
  void cut_links(int region, Time duration, int outgoing_percent, int incoming_percent,
                 bool only_delays);
  void restart_group(Group& group, bool rolls_back, long entry_count = -1);
  void inject_loss(int region, long kind);
  void inject_standby_loss(Group& standby);
  void inject_clock_jump(Time mean_interval);
  void inject_skewed_loss();
  void inject_island();
  void inject_failback_island();
  void inject_late_messages();
  void inject_loss_after_cancel(Group& home, const Transaction& transaction);
  void inject_witness_election();
  void inject_fault();

  // checker.cc.
  std::string check_history();

  std::mt19937_64 generator_;
  std::priority_queue<Event> events_;
  Time now_ = 0, last_campaign_time_ = -100000, loss_time_ = -100000;
  long sequence_ = 0, term_count_ = 0, epoch_count_ = 0;
  const int site_count_ = defects[three_regions_protect] ? 3 : 4 + draw(2);
  const long commit_delay_ = fault_schedule == Schedule::witness_elections ? 200
                             : draw(2)                                     ? 3
                                                                           : 60,
             failure_percent_ = draw(2) * 8;
  const long loss_per_mille_ = draw(2) * draw(40), delay_per_mille_ = draw(2) * draw(60),
             blind_percent_ = draw(3) * 40;
  const long client_interval_ = 6 + draw(30), fault_interval_ = 200 + draw(1200),
             flush_delay_ = draw(2) ? 3 : 40;
  const long key_count_ = 2 + draw(keys_per_site - 1), suspicion_delay_ = draw(2) ? 500 : 3000;
  const long fault_mask_ = draw(1024) | draw(1024);
  Time cut_until_[max_site_count][max_site_count] = {},
       slow_until_[max_site_count][max_site_count] = {};
  std::array<Time, max_site_count> serving_times_ = {},
                                   campaign_times_ = {-9000, -9000, -9000, -9000, -9000};
  std::deque<Entry> entries_;
  std::deque<Group> groups_;
  std::deque<Transaction> transactions_;
  std::vector<SnapshotResult> results_;
  std::array<const Entry*, max_site_count> chosen_ =
      {};  // For the checker: the last entry that any leader has counted as witnessed.
  std::set<std::pair<int, long>> sequence_values_;
  bool has_repeated_value_ = false, has_forked_log_ = false, has_lost_standby_ = false;
};

}  // namespace interlock::survival_model
