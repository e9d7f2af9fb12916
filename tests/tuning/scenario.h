#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tuner/tuner_options.h"

namespace interlock::tuning {

enum class ClientStyle { batch, two_round, interactive, upgrade };
enum class Resolution { timeout, detection, wound_wait };
enum class GrantOrder { fifo, oldest, most_locks, most_retries, home };

// A policy that replaces a site's tuner: the entry for n locks held is timeout * growth^(n - 4).
struct StaticPolicy {
  double timeout_ms = 0;  // 0 leaves the site to its tuner.
  double growth = 1;
  double first_timeout_ms = 0;        // If not 0, entry 0.
  std::vector<double> entry_factors;  // Multiply the entries, from entry 0 on.
  double ageing = 0;                  // The timeouts grow by this share with each retry.
  double backoff_ms = 30;
};

struct SiteScenario {
  double client_count = 200;
  ClientStyle style = ClientStyle::batch;
  double offered_rate = 0;  // Bookings a second on a Poisson schedule. 0 is a closed loop.
  double think_ms = 0;      // Mean delay between the rounds of a transaction.
  std::size_t admission_limit = SIZE_MAX;  // Of running attempts. Retries are admitted first.
  bool retries = true;
  bool is_reachable = true;
  bool is_paused = false;  // The tuner is not called and receives nothing.
  int restart_count = 0;   // Each increase replaces the tuner with one built from its logged state.
  tuner::TunerOptions tuner;
  StaticPolicy policy;
};

struct Scenario {
  std::vector<SiteScenario> sites = std::vector<SiteScenario>(8);
  double duration_s = 60;
  double warmup_s = 10;  // Excluded from the summary.
  std::uint64_t seed = 1;

  // Rows a site. A pool of 0 stands for reservations that never conflict.
  double customer_pool = 300;
  double slot_pool = 850;
  double wagon_pool = 850;
  // If not 0, every row is drawn from one table of this many rows, so that a booking's first row
  // can conflict with another's last.
  double common_pool = 0;
  double skew = 1;             // A row's rank is pool * uniform^skew.
  double hub_share = 0;        // The share of remote rows that live at site 1.
  double rtt_scale = 1;        // Of round trips from 80 to 120 ms.
  double delay_jitter_ms = 1;  // The most that a request arrives late.
  double message_loss = 0;     // The share of the tuners' messages that is lost.

  // The defaults are what the product does. The rest is for journal/lock_scheduling.md.
  Resolution resolution = Resolution::timeout;
  GrantOrder grant_order = GrantOrder::fifo;
  // A part starts this share of (the round's longest round trip - its own) after its round.
  double home_delay = 0.5;
  double remote_delay = 0;
  bool home_first = false;       // Remote parts are sent once the home part has its locks.
  bool free_rows_first = false;  // A part takes its free rows before it waits for any.
  bool direct_notice = true;     // A site where a wait times out tells the other participants.

  double entry_search_ms = 0;  // If not 0, EntrySearch replaces the tuners, from this flat table.

  // Settings to apply at a time in seconds.
  std::multimap<double, std::string> changes;
};

// Applies one setting: "[@SECONDS:][site.N[-M].]NAME=VALUE". Throws std::invalid_argument.
void apply_setting(Scenario& scenario, std::string_view setting);

// Applies settings separated by spaces to the default scenario, which is workload=contended.
Scenario parse_scenario(std::string_view settings);

}  // namespace interlock::tuning
