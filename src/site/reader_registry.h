#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "proto/records.pb.h"

namespace interlock::site {

// Returns the index after which `readers` need every log entry, or UINT64_MAX.
LogIndex get_needed_index(const proto::LogReaders& readers);

// A leader's list of the archives and change feeds that follow its site, and of the last backup.
// The leader logs the list, so that every replica keeps the entries that those readers need, and
// the next leader knows their lag. Not thread-safe.
class ReaderRegistry {
 public:
  explicit ReaderRegistry(proto::LogReaders readers) : readers_(std::move(readers)) {}

  // Adds `reader`, or replaces the one with its id and kind.
  void update_reader(proto::LogReader reader, WallTime now);
  // Adds `reader` of another site, which will start at this one when it reaches its addition.
  void inherit_reader(proto::LogReader reader);
  // Records that the site is not active yet at `index`.
  void set_inactive_index(LogIndex index);
  // Returns false if there is no such reader.
  bool drop_reader(std::uint32_t reader_id);
  // Drops the readers that have been silent for too long. Returns the list if it must be logged.
  std::optional<proto::LogReaders> take_record(WallTime now);

  const proto::LogReaders& get_readers() const { return readers_; }
  // Describes a reader that still needs the log, or returns an empty string.
  std::string describe_awaited_reader(WallTime now) const;
  // Returns the rows of the view interlock_log_readers.
  proto::TextTable get_reader_rows(SiteId site, LogIndex applied_index, WallTime now) const;

 private:
  proto::LogReader* find_reader(const proto::LogReader& reader);
  void add_reader(proto::LogReader reader);

  proto::LogReaders readers_;
  absl::flat_hash_set<std::uint32_t> dropped_ids_;  // A late message must not add them again.
  bool has_changed_ = false;
  WallTime record_time_;  // Of the last record. The epoch makes the next one due at once.
};

}  // namespace interlock::site
