#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>

#include "cli/changes/change_encoder.h"
#include "cli/changes/key_space_map.h"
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

  ChangeEncoder catalog_{nullptr, std::nullopt};
  // It is null for the key spaces that hold no rows of a user's table, such as an index.
  KeySpaceMap<const TableEncoder*> encoders_;
};

}  // namespace interlock::cli
