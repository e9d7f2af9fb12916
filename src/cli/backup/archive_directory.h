#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "proto/changes.pb.h"
#include "storage/io/file.h"

// The files of a log archive; docs/backup.md has their format. Failures are thrown as Error.
namespace interlock::cli {

// Visits the pages of `site` in order, until `visitor` returns false. A page that an interrupted
// writer left incomplete is skipped.
void visit_archived_pages(const std::filesystem::path& directory, SiteId site,
                          absl::FunctionRef<bool(const proto::LogPage&)> visitor);

// Appends one site's pages. It never changes an existing file.
class ArchiveWriter {
 public:
  ArchiveWriter(const std::filesystem::path& directory, SiteId site);

  // Returns the position after the archived pages, if there are any.
  const std::optional<proto::StreamPosition>& get_position() const { return position_; }
  // The page is durable on return.
  void append_page(const proto::LogPage& page);

 private:
  const std::filesystem::path site_directory_;
  std::optional<proto::StreamPosition> position_;
  std::uint64_t segment_number_ = 0;  // Of the last one.
  storage::File segment_;
  std::uint64_t offset_ = 0;
};

}  // namespace interlock::cli
