#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "cli/changes/change_encoder.h"
#include "cli/common/log_follower.h"

namespace interlock::cli {

// Describes logged writes as the changes of docs/backup.md, with the current definitions.
class WriteFormatter {
 public:
  // Reads the catalog through `follower`. Throws Error.
  explicit WriteFormatter(LogFollower follower);

  // Takes a write batch for each site, and returns a JSON array.
  std::string format_writes(const absl::btree_map<SiteId, std::string>& writes) const;

 private:
  void append_site_writes(std::string& output, SiteId site, std::string_view writes) const;

  ChangeEncoder catalog_{nullptr};
  // By key space. It is null for those that hold no rows of a user's table, such as an index.
  absl::flat_hash_map<std::uint64_t, const TableEncoder*> encoders_;
};

}  // namespace interlock::cli
