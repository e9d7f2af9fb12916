#include "cli/backup/archive_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <ranges>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/common/log_follower.h"
#include "storage/io/checksummed_message.h"

namespace interlock::cli {
namespace {

namespace fs = std::filesystem;
using PageSize = boost::endian::little_uint32_buf_t;

constexpr std::uint64_t max_segment_bytes = std::uint64_t{256} << 20;

fs::path get_site_directory(const fs::path& directory, SiteId site) {
  return directory / fmt::format("site{}", site);
}

std::vector<fs::path> list_segments(const fs::path& site_directory) {
  std::vector<fs::path> paths;
  if (!fs::exists(site_directory)) return paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(site_directory)) {
    const fs::path& path = entry.path();
    if (path.extension() == ".pages" && std::isdigit(path.filename().native().front()) != 0) {
      paths.push_back(path);
    }
  }
  std::ranges::sort(paths);
  return paths;
}

// Returns false if `visitor` did.
bool visit_segment(const fs::path& path, absl::FunctionRef<bool(const proto::LogPage&)> visitor) {
  const storage::File file(path, O_RDONLY);
  const std::uint64_t file_size = file.get_size();
  for (std::uint64_t offset = 0; offset + sizeof(PageSize) <= file_size;) {
    PageSize size(0);
    file.read_at(offset, sizeof size).copy(reinterpret_cast<char*>(size.data()), sizeof size);
    const std::uint64_t end_offset = offset + sizeof size + size.value();
    if (size.value() == 0 || end_offset > file_size) break;
    proto::LogPage page;
    try {
      storage::decode_checksummed(file.read_at(offset + sizeof size, size.value()), path.native(),
                                  page);
    } catch (const Error&) {
      if (end_offset == file_size) break;
      throw_error(error_code::data_corrupted, "archive file \"{}\" is corrupt at byte {}",
                  path.native(), offset);
    }
    if (!visitor(page)) return false;
    offset = end_offset;
  }
  return true;
}

}  // namespace

void visit_archived_pages(const fs::path& directory, SiteId site,
                          absl::FunctionRef<bool(const proto::LogPage&)> visitor) {
  std::optional<std::uint64_t> last_index;
  for (const fs::path& path : list_segments(get_site_directory(directory, site))) {
    const bool continues = visit_segment(path, [&](const proto::LogPage& page) {
      if (last_index.value_or(page.start().index()) != page.start().index()) {
        throw_error(error_code::data_corrupted,
                    "archive file \"{}\" starts after index {}, but the files before it end at "
                    "index {}: one is missing or damaged",
                    path.native(), page.start().index(), *last_index);
      }
      last_index = get_end_position(page).index();
      return visitor(page);
    });
    if (!continues) return;
  }
}

ArchiveWriter::ArchiveWriter(const fs::path& directory, SiteId site)
    : site_directory_(get_site_directory(directory, site)) {
  storage::create_durable_directory(site_directory_);
  const std::vector<fs::path> segments = list_segments(site_directory_);
  if (!segments.empty()) segment_number_ = std::stoull(segments.back().stem());
  for (const fs::path& path : segments | std::views::reverse) {
    storage::File(path, O_RDONLY).sync_data();  // Its writer may have ended before it did so.
    visit_segment(path, [this](const proto::LogPage& page) {
      position_ = get_end_position(page);
      return true;
    });
    if (position_) break;
  }
}

void ArchiveWriter::append_page(const proto::LogPage& page) {
  if (!segment_.is_open() || offset_ >= max_segment_bytes) {
    segment_ = storage::File(site_directory_ / fmt::format("{:012}.pages", ++segment_number_),
                             O_WRONLY | O_CREAT | O_EXCL);
    offset_ = 0;
    storage::sync_directory(site_directory_);
  }
  std::string frame = storage::encode_checksummed(page);
  const PageSize size(frame.size());
  frame.insert(0, reinterpret_cast<const char*>(size.data()), sizeof size);
  segment_.write_at(offset_, frame);
  segment_.sync_data();
  offset_ += frame.size();
  position_ = get_end_position(page);
}

}  // namespace interlock::cli
