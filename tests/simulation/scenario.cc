#include "simulation/scenario.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/context.h"

namespace interlock::simulation {
namespace {

// Small limits make checkpoints, log reads and snapshots happen within seconds.
raft::Options draw_raft_options(Random& random) {
  raft::Options options;
  options.checkpoint_entry_count = draw_choice<std::uint64_t>(random, {10, 40, 200, 200'000});
  options.retained_log_bytes = draw_choice<std::uint64_t>(random, {0, 1000, 1 << 20});
  options.max_retained_log_bytes =
      options.retained_log_bytes + draw_choice<std::uint64_t>(random, {0, 4000, 1 << 20});
  options.max_cache_bytes = draw_choice<std::size_t>(random, {0, 2000, 1 << 20});
  options.max_message_bytes = draw_choice<std::size_t>(random, {100, 1000, 1 << 20});
  options.max_inflight_bytes = draw_choice<std::size_t>(random, {2000, 1 << 20});
  return options;
}

void add_region_faults(Random& random, Scenario& scenario) {
  // RegionFaultInjector replaces disks. Alone, it can also check the time of a takeover.
  const bool has_other_faults = random.draw_chance(0.5);
  std::erase_if(scenario.fault_kinds, [&](FaultKind kind) {
    return !has_other_faults || kind == FaultKind::restore_old_disk ||
           kind == FaultKind::erase_disk;
  });
  scenario.load_duration *= scenario.load_duration < 20s ? 2 : 1;
}

}  // namespace

Scenario draw_scenario(Random& random) {
  Scenario scenario;
  scenario.node_counts.resize(draw_choice<std::size_t>(random, {1, 2, 2, 3, 3, 3, 3, 4}));
  for (NodeId& count : scenario.node_counts) {
    count = draw_choice<NodeId>(random, {1, 1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 5});
  }
  scenario.min_round_trip = draw_choice<Duration>(random, {2ms, 20ms, 80ms, 80ms, 80ms, 160ms});
  scenario.max_round_trip = scenario.min_round_trip * 3 / 2;
  scenario.max_disk_latency = draw_choice<Duration>(random, {300us, 3ms, 30ms});
  scenario.raft = draw_raft_options(random);
  scenario.versions.base_interval = draw_choice<Duration>(random, {0ms, 100ms, 2s});
  scenario.versions.retention = draw_choice<Duration>(random, {100ms, 2s, 10s, 10s});
  if (random.draw_chance(0.6)) {
    scenario.tuner.initial_timeout_ms = draw_choice<double>(random, {5, 100, 1000, 5000});
  }
  scenario.tuner.retry_backoff_enabled = random.draw_chance(0.7);

  // A few runs outlast the transaction deadline and the lifetime of id blocks.
  const bool is_long = random.draw_chance(0.04);
  scenario.load_duration = is_long ? 45s : draw_choice<Duration>(random, {4s, 8s, 12s});
  // With many clients, transactions keep arriving while a fault blocks the earlier ones.
  scenario.clients_per_site = draw_choice<std::size_t>(random, {3, 8, 30});
  const auto transaction_count = draw_choice<std::int64_t>(random, {150, 300, 600});
  scenario.mean_think_time = scenario.load_duration * scenario.clients_per_site *
                             scenario.node_counts.size() / transaction_count;
  scenario.rows_per_site = draw_choice(random, {1, 1, 2, 2, 4, 8});
  scenario.max_statement_count = draw_choice<std::size_t>(random, {2, 3, 4, 6});
  scenario.remote_probability = draw_choice(random, {0.05, 0.4, 0.4, 0.8});
  scenario.counter_probability = draw_choice(random, {0.0, 0.0, 0.4, 0.4, 0.95});
  scenario.read_probability = draw_choice(random, {0.1, 0.3, 0.5});
  scenario.scan_probability = draw_choice(random, {0.0, 0.1, 0.4});
  scenario.multisite_probability = draw_choice(random, {0.0, 0.2, 0.9});
  scenario.idle_probability = draw_choice(random, {0.01, 0.05, 0.3});
  scenario.audited_site_count =
      std::min<SiteId>(draw_choice(random, {0, 1, 2, 2}), scenario.get_site_count());
  scenario.has_schema_changes = random.draw_chance(0.3);

  const double kind_probability = draw_choice(random, {0.0, 0.1, 0.5});
  if (random.draw_chance(0.95)) {
    scenario.fault_kinds.push_back(static_cast<FaultKind>(random.draw_below(fault_kind_count)));
  }
  for (std::size_t kind = 0; kind < fault_kind_count; ++kind) {
    if (random.draw_chance(kind_probability)) {
      scenario.fault_kinds.push_back(static_cast<FaultKind>(kind));
    }
  }
  scenario.mean_fault_interval =
      scenario.load_duration / draw_choice<std::int64_t>(random, {2, 5, 12, 25});
  scenario.max_fault_duration = is_long ? 40s : draw_choice<Duration>(random, {1s, 3s, 7s});
  return scenario;
}

Scenario draw_mirror_scenario(Random& random) {
  Scenario scenario = draw_scenario(random);
  while (scenario.get_site_count() < 2) scenario = draw_scenario(random);
  scenario.has_mirrors = true;
  scenario.has_mirrors_on_followers = random.draw_chance(0.7);
  scenario.min_unversioned_bytes_per_second = draw_choice<std::size_t>(random, {2000, 1 << 20});
  scenario.mirror.versions = scenario.versions;
  scenario.mirror.checkpoint_log_bytes = draw_choice<std::size_t>(random, {0, 4000, 1 << 20});
  scenario.mirror.max_copy_bytes = draw_choice<std::size_t>(random, {100, 1 << 20, 1 << 20});
  return scenario;
}

std::vector<kv::RegionId> draw_voter_regions(Random& random, kv::RegionId region_count) {
  std::vector<kv::RegionId> regions;
  while (regions.size() < 3) {
    const kv::RegionId region = 1 + random.draw_below(region_count);
    if (std::ranges::count(regions, region) == 0) regions.push_back(region);
  }
  if (random.draw_chance(0.25)) regions.insert(regions.end(), {regions[0], regions[1]});
  return regions;
}

void add_survival(Random& random, Scenario& scenario) {
  scenario.region_count = 3 + random.draw_below(3);
  for (NodeId& count : scenario.node_counts) {
    count = scenario.node_regions.emplace_back(draw_voter_regions(random, scenario.region_count))
                .size();
  }
  add_region_faults(random, scenario);
}

void add_standby(Random& random, Scenario& scenario) {
  scenario.has_standby = true;
  // The standby gets the entries of every site, across the WAN.
  scenario.raft.max_message_bytes *= 10;
  scenario.raft.max_inflight_bytes *= 10;
  scenario.node_counts.resize(draw_choice<std::size_t>(random, {3, 3, 4}));
  const std::size_t site_count = scenario.node_counts.size();
  scenario.region_count = site_count + random.draw_below(2);
  for (std::size_t index = 0; NodeId & count : scenario.node_counts) {
    const kv::RegionId region = ++index;
    auto& regions = scenario.node_regions.emplace_back(draw_choice(random, {1, 3, 3}), region);
    const kv::RegionId standby_region =
        (region + random.draw_below(scenario.region_count - 1)) % scenario.region_count + 1;
    regions.insert(regions.end(), draw_choice(random, {1, 1, 1, 2}), standby_region);
    count = regions.size();
  }
  add_region_faults(random, scenario);
}

std::string format_scenario(const Scenario& scenario) {
  return fmt::format(
      "node_counts={} round_trip_ms={} disk_ms={} load_ms={} clients_per_site={} rows_per_site={} "
      "initial_timeout_ms={} checkpoint_entry_count={} schema_changes={} fault_kind_count={}",
      fmt::join(scenario.node_counts, ","), to_milliseconds(scenario.min_round_trip),
      to_milliseconds(scenario.max_disk_latency), to_milliseconds(scenario.load_duration),
      scenario.clients_per_site, scenario.rows_per_site,
      scenario.tuner.initial_timeout_ms.value_or(0), scenario.raft.checkpoint_entry_count,
      scenario.has_schema_changes, scenario.fault_kinds.size());
}

}  // namespace interlock::simulation
