// Prints the booking rate around one fault, in virtual time. See docs/simulation.md.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <map>

#include "simulation/bookings/booking_experiment.h"

int main(int argument_count, char** arguments) {
  using namespace interlock;
  using simulation::BookingFault;
  const std::map<std::string, BookingFault> faults = {
      {"none", BookingFault::none},
      {"isolate_site", BookingFault::isolate_site},
      {"pause_leader", BookingFault::pause_leader},
      {"stall_links", BookingFault::stall_links},
      {"cut_leader_from_other_sites", BookingFault::cut_leader_from_other_sites},
      {"cut_leader_link", BookingFault::cut_leader_link},
      {"throttle_leader_disk", BookingFault::throttle_leader_disk},
      {"lose_leader_packets", BookingFault::lose_leader_packets},
      {"throttle_site_disks", BookingFault::throttle_site_disks},
      {"lose_site_packets", BookingFault::lose_site_packets},
      {"lose_wide_area_packets", BookingFault::lose_wide_area_packets},
      {"kill_region", BookingFault::kill_region}};
  simulation::BookingOptions options;
  double round_trip_ms = to_milliseconds(options.min_round_trip);
  CLI::App application("Runs bookings on a simulated cluster through one fault");
  application.add_option("--fault", options.fault)->transform(CLI::CheckedTransformer(faults));
  application.add_flag("--survival", options.has_survival, "Voters in three regions");
  application.add_option("--seed", options.seed);
  application.add_option("--clients", options.clients_per_site, "For each site");
  application.add_option("--round-trip-ms", round_trip_ms,
                         "The shortest; the longest is 1.5 times");
  CLI11_PARSE(application, argument_count, arguments);
  options.min_round_trip = from_milliseconds(round_trip_ms);

  const simulation::BookingRecord record = run_bookings(options);
  const double normal_rate = record.compute_rate(1s - options.warmup_duration, 0s);
  const auto compute_percent = [&](Duration start_time, Duration end_time) {
    return 100 * record.compute_rate(start_time, end_time) / normal_rate;
  };
  std::vector<double> timeline;
  for (Duration time{}; time < options.fault_duration; time += 200ms) {
    timeline.push_back(compute_percent(time, time + 200ms));
  }
  fmt::print("normal_rate={:.0f} fault_rate={:.1f}% longest_gap_ms={:.0f} elections={} aborts={}\n",
             normal_rate, compute_percent(0s, options.fault_duration),
             to_milliseconds(record.find_longest_gap()), record.election_count,
             record.abort_counts);
  fmt::print("percent of the normal rate in each 200 ms: {:.0f}\n", fmt::join(timeline, " "));
}
