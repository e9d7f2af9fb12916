#include "txn/router/round_trip_log.h"

#include <utility>

namespace interlock::txn {

void RoundTripLog::add_key_spaces(const kv::OperationView& operation, kv::KeySpaceSet& key_spaces) {
  for (const kv::LockView& lock : operation.locks) key_spaces.insert(kv::get_key_space(lock.key));
  if (operation.reservation) key_spaces.insert(kv::get_key_space(operation.reservation->key));
}

void RoundTripLog::record_round_trip(const kv::KeySpaceSet& key_spaces,
                                     const kv::KeySpaceSet& mirrored, kv::RoundTripCause cause) {
  constexpr std::size_t max_entry_count = 4000;
  if (key_spaces.empty()) return;
  // The entries of dropped tables would otherwise accumulate.
  if (counts_.size() == max_entry_count) counts_.clear();
  std::vector<Use> uses;
  uses.reserve(key_spaces.size());
  for (const std::uint64_t key_space : key_spaces)
    uses.push_back({key_space, mirrored.contains(key_space)});
  ++counts_[std::move(uses)].at(static_cast<std::size_t>(cause));
}

std::vector<kv::KeySpaceRoundTrips> RoundTripLog::list_round_trips(
    const kv::KeySpaceSet& mirrored) const {
  std::vector<kv::KeySpaceRoundTrips> entries;
  for (const auto& [uses, counts] : counts_) {
    kv::KeySpaceRoundTrips& entry = entries.emplace_back(kv::KeySpaceRoundTrips{.counts = counts});
    for (const Use& use : uses) {
      if (use.is_mirrored == mirrored.contains(use.key_space))
        entry.key_spaces.push_back(use.key_space);
    }
  }
  return entries;
}

}  // namespace interlock::txn
