#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_space_set.h"
#include "mirror/entry_format.h"
#include "mvcc/version_batch.h"

// Reduces log records to what a reader of the change stream needs. Thread-safe.
namespace interlock::site {

// Returns the records of the log entries `payloads` as one entry, with only the writes and
// reservations of `key_spaces`, and adds their timestamps to `timestamps`. It keeps every decision,
// because it cannot tell which prepares the reader has.
std::string filter_entries(std::span<const std::shared_ptr<const std::string>> payloads,
                           const kv::KeySpaceSet& key_spaces, mirror::EntryTimestamps& timestamps);

// Returns an entry with the records of those `prepares` that write to `key_spaces`.
std::string filter_prepares(std::span<const std::shared_ptr<const mvcc::WriteSet>> prepares,
                            const kv::KeySpaceSet& key_spaces);

}  // namespace interlock::site
