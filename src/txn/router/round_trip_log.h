#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "kv/key_space_set.h"
#include "kv/operation_view.h"
#include "kv/round_trips.h"

namespace interlock::txn {

// Counts one gateway's round trips by the key spaces that needed another site, in bounded memory.
// Not thread-safe.
class RoundTripLog {
 public:
  // Adds the key spaces that `operation` uses to `key_spaces`.
  static void add_key_spaces(const kv::OperationView& operation, kv::KeySpaceSet& key_spaces);

  // `mirrored` has the key spaces that are mirrored now.
  void record_round_trip(const kv::KeySpaceSet& key_spaces, const kv::KeySpaceSet& mirrored,
                         kv::RoundTripCause cause);
  // Omits each key space whose membership in `mirrored` has changed since its round trips.
  std::vector<kv::KeySpaceRoundTrips> list_round_trips(const kv::KeySpaceSet& mirrored) const;
  void clear() { counts_.clear(); }

 private:
  struct Use {
    std::uint64_t key_space = 0;
    bool is_mirrored = false;
    auto operator<=>(const Use&) const = default;
  };

  absl::btree_map<std::vector<Use>, kv::KeySpaceRoundTrips::Counts> counts_;
};

}  // namespace interlock::txn
