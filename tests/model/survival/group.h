// A Group is one site's nodes in one region.
#pragma once

#include <functional>
#include <memory>
#include <tuple>

#include "model/survival/state.h"

namespace interlock::survival_model {

struct Branch {
  Transaction* transaction;
  bool holds_locks = false, has_lost_read_locks = false;
  Time lease = 0, hold_limit = 0;
};

struct Vote {
  Time lease;
  bool is_eligible;
};

struct Coordination {
  Transaction* transaction;
  std::map<int, Vote> votes = {};
  std::vector<std::pair<int, Time>> assigners = {};  // Home site and timestamp limit.
  std::set<int> fresh_clock_sites = {};
  long intent_index = 0;
  Time read_timestamp = 0;
};

struct Promise {
  const Entry* position;
  long base_index;
  bool has_entries;
};

struct Campaign {
  long epoch;
  Time start_time;
  std::map<int, Promise> promises = {};
  std::set<int> asked_sites = {};
};

struct Waiter {
  std::function<bool()> is_ready;
  std::function<void()> action;
};

enum class Role { primary, standby, destroyed };
struct Group {
  int id, site, region;
  Role role;
  long epoch = 0;
  // Entries after `committed` are only proposed: an election may drop them.
  const Entry *log_end = nullptr, *committed = nullptr, *witnessed = nullptr;
  // Replies that a follower's gateway takes from a commit record. They outlast an election.
  std::vector<Waiter> gateway_waiters;
  long standby_index = 0;
  bool awaits_restart_check = false, has_old_disks = false;
  State state;
  // The rest is lost with the leader.
  long term = 0;
  Time clock_offset = 0, start_time = 0;
  bool is_flush_scheduled = false, is_commit_scheduled = false;
  long next_sequence_value = 0;
  std::array<Time, max_site_count> fence_apply_times = {};  // Only for a planted defect.
  std::array<Time, max_site_count> accept_times = {}, heard_times = {};
  std::array<int, max_site_count> routes = {0, 1, 2, 3,
                                            4};  // The group that last spoke for each site.
  std::map<int, Branch> branches;
  std::map<int, Coordination> coordinations;
  std::map<int, std::set<int>> recovered_votes;
  std::set<int> restart_answers;
  std::vector<Waiter> waiters;
  std::tuple<const Entry*, const Entry*, long, Time> waiter_inputs;
  std::shared_ptr<Campaign> campaign;
};

}  // namespace interlock::survival_model
