#pragma once

#include <filesystem>
#include <optional>

#include "proto/raft.pb.h"
#include "storage/io/file.h"

namespace interlock::storage {

// Holds a node's position record (raft::PositionRecorder) in shared memory, which outlasts the
// process but not a reboot, and which no snapshot of the data directory includes.
//
// The data directory names the file. It gets a new name whenever that file is missing or in use, so
// a record never describes a directory that has since run on another machine. Not thread-safe.
class PositionFile {
 public:
  // Locks the file that `data_directory` names, or creates one. Throws Error.
  explicit PositionFile(const std::filesystem::path& data_directory);

  // Returns nullopt if there is no intact record.
  std::optional<proto::RaftPositionRecord> read_record() const;
  // Null erases the record. It neither syncs nor allocates space.
  void write_record(const proto::RaftPositionRecord* record) const;

 private:
  File file_;
};

}  // namespace interlock::storage
