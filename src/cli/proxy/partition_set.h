#pragma once

#include <cstdint>
#include <filesystem>

#include "base/ids.h"

namespace interlock::cli {

// The sites that are cut off from the WAN. The set is a bit mask in a memory-mapped file, so a
// change takes effect in the proxy process at once. Thread-safe.
class PartitionSet {
 public:
  // Creates `file` if it does not exist. An empty path gives a set private to this object.
  explicit PartitionSet(const std::filesystem::path& file);
  ~PartitionSet();
  PartitionSet(const PartitionSet&) = delete;
  PartitionSet& operator=(const PartitionSet&) = delete;

  bool contains(SiteId site) const;
  void insert(SiteId site);
  void clear();

 private:
  std::uint64_t* site_mask_;
};

}  // namespace interlock::cli
