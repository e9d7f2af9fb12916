#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/time.h"
#include "raft/options.h"
#include "storage/rows/rocksdb_row_store.h"
#include "tuner/tuner_options.h"
#include "txn/contention_options.h"

namespace interlock::node {

// Settings as written, by key: "tuner.mode", or "site.3.tuner.mode" for one site.
using SettingValues = std::map<std::string, std::string>;

// The settings of one site. docs/configuration.md describes each.
struct Settings {
  tuner::TunerOptions tuner;
  txn::ContentionOptions contention;
  raft::Options raft{.flush_interval = 100us};
  storage::RowStoreOptions row_store;
  std::size_t mirror_memory_bytes = std::size_t{768} << 20;  // For all of a node's mirrors.
  bool has_mirrors_on_followers = true;                      // See site::ReplicaOptions.
  std::size_t sql_thread_count = 0;                          // 0 derives it from the core count.
  std::size_t worker_thread_count = 0;                       // Likewise.
  std::optional<bool> has_wan_thread;  // Likewise if unset. See journal/replica_thread.md.
  std::size_t query_memory_bytes = std::size_t{512} << 20;
  std::size_t max_connection_count = 5000;
  std::optional<Duration> slow_statement_duration = 5s;
  Duration max_tick_interval = 4ms;  // See site::TickSchedule.
  std::string wan_congestion_control = "bbr";
  bool rebalances_clients = false;
  bool is_tls_required_on_loopback = false;
  std::optional<bool> requires_acceptance;  // See site::ReplicaOptions.
};

// Adds `assignment`, which has the form KEY=VALUE, to `values`. Throws Error if the key is unknown
// or the value is invalid.
void assign_setting(SettingValues& values, std::string_view assignment);

// Throws Error if a key is unknown, names a site above `site_count`, or has an invalid value.
void validate_settings(const SettingValues& values, SiteId site_count);

// Applies the general `values` to the defaults, then those of `site`. Throws Error.
Settings resolve_settings(const SettingValues& values, SiteId site);

}  // namespace interlock::node
