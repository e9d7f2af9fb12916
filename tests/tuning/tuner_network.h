#pragma once

#include <memory>
#include <vector>

#include "base/random.h"
#include "tuner/tuner.h"
#include "tuning/entry_search.h"
#include "tuning/event_queue.h"
#include "tuning/scenario.h"

namespace interlock::tuning {

Duration get_one_way_delay(const Scenario& scenario, int from_site, int to_site);

// Runs every site's production Tuner, with WAN delay and faults between them, and answers for the
// sites that have a StaticPolicy instead.
class TunerNetwork {
 public:
  // `scenario` may change between calls.
  TunerNetwork(const Scenario& scenario, EventQueue& events);

  tuner::Tuner& get_tuner(int site) { return *sites_[site].tuner; }
  tuner::TimeoutTable get_timeouts(int site, std::uint32_t retry_count) const;
  Duration get_retry_backoff(int site) const;

  // Applies restarts and reachability, and runs the tuners whose deadline has passed.
  void poll_tuners();

  // Call at the end of each second.
  void record_second(double commit_count) { entry_search_.record_second(commit_count); }

  std::uint64_t get_sent_byte_count() const { return sent_byte_count_; }

 private:
  struct Site {
    std::unique_ptr<tuner::Tuner> tuner;
    proto::TunerState logged_state;
    int restart_count = -1;
  };
  struct Broadcast {
    proto::TunerMessage message;
    int pending_count = 0;
  };

  bool is_connected(int first_site, int second_site) const;
  void broadcast_message(int source, proto::TunerMessage message);

  const Scenario& scenario_;
  EventQueue& events_;
  Random random_;
  std::vector<Site> sites_;
  EntrySearch entry_search_;
  std::map<std::uint64_t, Broadcast> broadcasts_;
  std::uint64_t broadcast_count_ = 0;
  std::uint64_t sent_byte_count_ = 0;
};

}  // namespace interlock::tuning
