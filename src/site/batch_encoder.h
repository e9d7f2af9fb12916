#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "kv/key_space_set.h"

namespace interlock::site {

// The entry of a proto::ChangeBatch.
struct EncodedEntry {
  std::string bytes;
  std::uint32_t uncompressed_bytes = 0;
  LogicalTime closed_timestamp = 0;
};

EncodedEntry encode_entry(std::string entry, bool may_compress);

// Turns log entries into batches of the change stream. During a bulk load the readers are at
// different positions, so it keeps the large batches for those that come later. Not thread-safe.
class BatchEncoder {
 public:
  struct Request {
    bool operator==(const Request&) const = default;

    LogIndex first_index = 0;
    LogIndex last_index = 0;
    LogicalTime closed_timestamp = 0;  // One that is not in the log, or 0.
    bool lacks_versions = false;
    bool may_compress = false;
  };

  // `payloads` are the entries that `request` names.
  EncodedEntry encode_entries(const Request& request, const kv::KeySpaceSet& key_spaces,
                              std::span<const std::shared_ptr<const std::string>> payloads,
                              TimePoint now);

 private:
  struct CachedBatch {
    Request request;
    kv::KeySpaceSet key_spaces;
    TimePoint expiry;
    EncodedEntry entry;
  };

  std::deque<CachedBatch> cache_;  // Oldest first.
  std::size_t cached_bytes_ = 0;
};

}  // namespace interlock::site
