#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

// The load and the faults of tools/measure_faults, in virtual time. See docs/simulation.md.
namespace interlock::simulation {

// Each affects the last site, except `stall_links`.
enum class BookingFault {
  none,
  isolate_site,
  pause_leader,
  // Every link between sites holds its messages for 200 to 400 ms, as TCP does after a lost packet.
  stall_links,
  // Partial failures of one node.
  cut_leader_from_other_sites,
  cut_leader_link,  // To the leader of site 1.
  throttle_leader_disk,
  lose_leader_packets,
  // The same for all nodes of the site.
  throttle_site_disks,
  lose_site_packets,
  lose_wide_area_packets,  // Only on the links to other sites.
  kill_region,             // The home region of the last site.
};

struct BookingOptions {
  std::uint64_t seed = 1;
  BookingFault fault = BookingFault::none;
  SiteId site_count = 8;
  bool has_survival = false;  // Clients then connect to their site's leader.
  int clients_per_site = 40;  // There are 10 wagons for each, as in the `booking` workload.
  Duration min_round_trip = 80ms;
  Duration warmup_duration = 3s;
  Duration fault_duration = 5s;
  Duration mean_stall_interval = 10s;  // Of each link.
  Duration throttled_sync_duration = 100ms;
};

struct BookingRecord {
  // The times of the commits, from the start of the fault, in order. With `isolate_site` they are
  // those of the clients that avoid the last site, and with `pause_leader` those of the last site.
  // With `kill_region` they are those of the other sites.
  std::vector<Duration> commit_times;
  std::map<std::string, int> abort_counts;  // By SQLSTATE, for the same clients during the fault.

  std::uint64_t election_count = 0;  // At all sites, during the fault.

  // Returns the commits per second in [start_time, end_time).
  double compute_rate(Duration start_time, Duration end_time) const;
  // Returns the longest time without a commit after the start of the fault.
  Duration find_longest_gap() const;
};

BookingRecord run_bookings(const BookingOptions& options);

}  // namespace interlock::simulation
