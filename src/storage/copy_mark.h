#pragma once

#include <filesystem>
#include <string>

#include "base/copy_state.h"
#include "base/time.h"

namespace interlock::storage {

// The file by which a node notices that its data directory is a copy (docs/formats.md).
//
// While the node runs, the mark has the change time of `witness_path`. Any copy has another, even
// one that overwrites the files, but so has the original after chmod or chown. So a running node
// follows that time, and one that stops leaves a mark that names only its own birth time.
// Not thread-safe. The constructor and set_state() throw Error.
class CopyMark {
 public:
  // A missing mark counts as that of an original.
  CopyMark(std::filesystem::path path, std::filesystem::path witness_path);
  ~CopyMark();
  CopyMark(const CopyMark&) = delete;
  CopyMark& operator=(const CopyMark&) = delete;

  CopyState get_state() const { return state_; }
  void set_state(CopyState state);
  // Writes the mark again if the witness's metadata has changed. It looks once a second, and
  // tries again then after an error.
  void refresh(TimePoint now);

 private:
  CopyState read_state() const;

  std::filesystem::path path_;
  std::filesystem::path witness_path_;
  CopyState state_;
  std::string witness_description_;  // As last written.
  TimePoint next_refresh_time_;
};

}  // namespace interlock::storage
