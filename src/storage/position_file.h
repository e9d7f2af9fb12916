#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "proto/raft.pb.h"
#include "storage/data_directory.h"
#include "storage/io/file.h"

namespace interlock::storage {

// Holds a node's position record (raft::PositionRecorder) in shared memory, which outlasts the
// process but not a reboot, and which no snapshot of the data directory includes.
//
// A node has one such file on each machine. The record names the id of the data directory that it
// describes. A directory gets a new id whenever it does not match, so a record never vouches for
// one that has since run on another machine. Not thread-safe.
class PositionFile {
 public:
  // Opens or creates the file of `identity`, and locks it. Throws Error.
  PositionFile(const std::filesystem::path& data_directory, const NodeIdentity& identity);

  // For a directory that starts a new history. The file may be missing.
  static void erase_file(const NodeIdentity& identity);

  // Returns nullopt if there is no intact record.
  std::optional<proto::RaftPositionRecord> read_record() const;
  // Null erases the record. It neither syncs nor allocates space.
  void write_record(const proto::RaftPositionRecord* record) const;

 private:
  File file_;
  std::string position_id_;
};

}  // namespace interlock::storage
