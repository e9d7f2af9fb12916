#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace interlock::site {

// One bit for each recent transaction id of a site: whether it committed. It keeps the newest
// max_block_count id blocks that have a commit, so every replica has the same horizon.
class OutcomeHistory {
 public:
  static constexpr std::size_t max_block_count = 8192;

  void record_commit(TransactionId id);
  // Returns committed, aborted if there is no record, or unknown below the horizon.
  proto::TransactionStatus get_status(TransactionId id) const;

  void save_state(proto::SiteState& state) const;
  void restore_state(const proto::SiteState& state);

 private:
  std::uint64_t horizon_ = 0;
  absl::btree_map<std::uint64_t, std::string> committed_bits_;  // By the block's first id.
};

}  // namespace interlock::site
