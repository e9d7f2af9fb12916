#pragma once

#include <cstdint>
#include <optional>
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
  // Returns false if there is no such reader.
  bool drop_reader(std::uint32_t reader_id);
  // Drops the readers that have been silent for too long. Returns the list if it must be logged.
  std::optional<proto::LogReaders> take_record(WallTime now);

  const proto::LogReaders& get_readers() const { return readers_; }
  // Returns the rows of the view interlock_log_readers.
  proto::TextTable get_reader_rows(SiteId site, LogIndex applied_index, WallTime now) const;

 private:
  proto::LogReaders readers_;
  bool has_changed_ = false;
  WallTime record_time_;  // Of the last record. The epoch makes the next one due at once.
};

}  // namespace interlock::site
