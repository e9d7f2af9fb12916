#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/ids.h"
#include "proto/log_export.pb.h"
#include "storage/io/file.h"

// The files of a log archive; docs/backup.md has their format. Failures are thrown as Error.
namespace interlock::cli {

using PagePredicate = absl::FunctionRef<bool(const proto::LogPage&)>;

// Returns the id under which the sites know this archive. Creates the manifest if it is missing.
std::uint32_t open_archive_manifest(const std::filesystem::path& directory,
                                    SiteId founding_site_count);

// Throws if the newest files of `site` are missing, so that its archive seems to end earlier.
void check_archive_end(const std::filesystem::path& directory, SiteId site);

// Visits the pages of `site` in order, until `visitor` returns false. It starts with the newest
// file whose first page satisfies `can_start_at`, or else with the oldest. A page that an
// interrupted writer left incomplete is skipped, and any other damage is an error.
void visit_archived_pages(const std::filesystem::path& directory, SiteId site,
                          PagePredicate can_start_at, PagePredicate visitor);

// Visits all pages of `site` in order, except those that follow damage in their file. Calls
// `on_file_start` before the pages of each file.
void visit_readable_pages(const std::filesystem::path& directory, SiteId site,
                          absl::FunctionRef<void(const proto::LogPage&)> visitor,
                          const std::function<void()>& on_file_start = nullptr);

// Appends one site's pages. It never changes an existing file.
class ArchiveWriter {
 public:
  ArchiveWriter(const std::filesystem::path& directory, SiteId site);

  // Returns the position after the archived pages, if there are any.
  const std::optional<proto::LogPosition>& get_position() const { return position_; }
  // Sets the page's format_version. It is durable on return.
  void append_page(proto::LogPage& page);

 private:
  const SiteId site_;
  const std::filesystem::path site_directory_;
  std::optional<proto::LogPosition> position_;
  std::uint64_t segment_number_ = 0;  // Of the last one.
  storage::File segment_;
  std::uint64_t offset_ = 0;
};

}  // namespace interlock::cli
