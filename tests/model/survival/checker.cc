#include "model/survival/simulation.h"

namespace interlock::survival_model {

std::string Simulation::check_history() {
  std::vector<const State*> states;
  for (int site = 0; site < site_count_; ++site) {
    const Group* group = find_serving_group(site);
    if (!group) return has_forked_log_ ? "forked_log" : "site_not_served";
    states.push_back(&group->state);
  }
  std::map<int, Time> timestamps;
  for (const State* state : states) timestamps.insert(state->commits.begin(), state->commits.end());
  for (const Transaction& transaction : transactions_) {
    const auto commit = timestamps.find(transaction.id);
    if (transaction.is_reported_committed && commit == timestamps.end()) return "lost_commit";
    if (transaction.has_failed_part && commit != timestamps.end()) return "failed_part_committed";
    if (transaction.is_reported_aborted && commit != timestamps.end()) return "aborted_but_applied";
    for (const auto& [site, part] : transaction.parts) {
      if (std::ranges::all_of(part, [](Access a) { return a.mode == Mode::read; })) continue;
      if (states[site]->prepared.contains(transaction.id)) return "left_in_doubt";
      const auto applied = states[site]->applied.find(transaction.id);
      if ((applied == states[site]->applied.end()) != (commit == timestamps.end()))
        return "half_applied";
      if (commit != timestamps.end() && applied->second != commit->second)
        return "timestamps_differ";
    }
  }
  for (const SnapshotResult& result : results_)
    for (const int id : result.read.writers)
      if (!timestamps.contains(id)) return "read_of_lost_write";
  for (const auto& [id, timestamp] : timestamps) {
    const Transaction& transaction = transactions_[id];
    for (const auto& [site, reads] : transaction.reads)
      for (const Read& read : reads) {
        Observation expected = states[site]->read_key(read.key, timestamp);
        std::erase(expected, id);
        if (expected != read.writers) return "not_serializable";
      }
  }
  for (const SnapshotResult& result : results_) {
    if (result.is_copy) continue;
    const State& state = *states[result.site];
    if (state.read_key(result.read.key, result.timestamp) != result.read.writers)
      return "inconsistent_read";
    for (const Version& version : state.versions[result.read.key]) {
      const Time acknowledge_time = transactions_[version.id].acknowledge_time;
      if (result.is_current && acknowledge_time >= 0 && acknowledge_time < result.start_time &&
          version.timestamp > result.timestamp)
        return "stale_read";
    }
  }
  for (const State* state : states)
    for (int key = 0; key < keys_per_site; ++key) {
      Time latest_start_time = -1;
      for (const int id : state->read_key(key, 1L << 60)) {
        const Transaction& transaction = transactions_[id];
        if (transaction.acknowledge_time >= 0 && transaction.acknowledge_time < latest_start_time)
          return "later_write_lost_to_earlier";
        latest_start_time = std::max(latest_start_time, transaction.start_time);
      }
    }
  for (const State* state : states)
    if (!state->intents.empty()) return "left_in_doubt";
  if (has_repeated_value_) return "repeated_sequence_value";
  counters["checked_commits"] += timestamps.size(), counters["checked_reads"] += results_.size();
  return has_forked_log_ ? "forked_log" : "";
}

}  // namespace interlock::survival_model
