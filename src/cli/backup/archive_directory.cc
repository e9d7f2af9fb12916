#include "cli/backup/archive_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "cli/backup/manifest_fields.h"
#include "cli/common/log_follower.h"
#include "storage/io/checksummed_message.h"

namespace interlock::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;
using PageSize = boost::endian::little_uint32_buf_t;

constexpr std::uint32_t archive_format_version = 2;
constexpr const char* archive_manifest_name = "archive.json";
// It bounds what a restore reads to find a time.
constexpr std::uint64_t max_segment_bytes = std::uint64_t{128} << 20;

struct Manifest {
  std::uint32_t reader_id;
  std::uint32_t site_count;
  // The number of each site's newest file, by site. Release 0.4.0 did not record it.
  std::map<std::string, std::uint64_t> last_files = {};
};

// An archive of version 1 has none.
std::optional<Manifest> read_archive_manifest(const fs::path& directory) {
  const fs::path path = directory / archive_manifest_name;
  if (!fs::exists(path)) return std::nullopt;
  try {
    const auto manifest = nlohmann::json::parse(storage::read_file(path));
    if (manifest.at("format_version") != archive_format_version) {
      throw_error(error_code::feature_not_supported,
                  "\"{}\" has format_version={}, but this build reads only {}", path.native(),
                  manifest.at("format_version").dump(), archive_format_version);
    }
    return Manifest{get_integer_field<std::uint32_t>(manifest, "reader_id", path),
                    get_integer_field<std::uint32_t>(manifest, "site_count", path),
                    manifest.value("last_files", decltype(Manifest::last_files)())};
  } catch (const nlohmann::json::exception& error) {
    throw_error(error_code::data_corrupted, "\"{}\" is malformed: {}", path.native(), error.what());
  }
}

void write_archive_manifest(const fs::path& directory, const Manifest& manifest) {
  const nlohmann::ordered_json json = {{"format_version", archive_format_version},
                                       {"reader_id", manifest.reader_id},
                                       {"site_count", manifest.site_count},
                                       {"last_files", manifest.last_files}};
  storage::replace_file(directory / archive_manifest_name, json.dump(2) + "\n");
}

void record_last_file(const fs::path& directory, SiteId site, std::uint64_t segment_number) {
  static std::mutex mutex;  // Each site has a thread.
  const std::scoped_lock lock(mutex);
  std::optional<Manifest> manifest = read_archive_manifest(directory);
  if (!manifest) return;
  manifest->last_files[fmt::to_string(site)] = segment_number;
  write_archive_manifest(directory, *manifest);
}

std::string format_segment_name(std::uint64_t number) {
  return fmt::format("{:012}.pages", number);
}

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

// Returns the size that `frame` starts with. Missing bytes count as zeros.
std::uint32_t load_page_size(std::string_view frame) {
  PageSize size(0);
  frame.copy(reinterpret_cast<char*>(size.data()), sizeof size);
  return size.value();
}

std::optional<proto::LogPage> decode_page(std::string_view encoded) {
  proto::LogPage page;
  try {
    storage::decode_checksummed(encoded, {}, page);
  } catch (const Error&) {  // Its advice is for a data directory.
    return std::nullopt;
  }
  return page;
}

// `tail` is the rest of a file, from a page that cannot be decoded. The writer syncs each page
// before the next, so an interrupted write leaves the start of one page, and then at most zeros.
// No checksum covers the size, and a damaged one is recognized by the intact pages that it hides.
bool is_interrupted_write(std::string_view tail) {
  const std::size_t written_size = tail.find_last_not_of('\0') + 1;
  if (written_size <= sizeof(PageSize)) return true;
  if (written_size >= sizeof(PageSize) + load_page_size(tail)) return false;
  if (decode_page(tail.substr(sizeof(PageSize)))) return false;
  // After its size and its checksum, a page has the version of encode_checksummed().
  constexpr std::string_view version = "\1\0\0\0"sv;
  constexpr std::size_t version_offset = sizeof(PageSize) + sizeof(std::uint64_t);
  for (std::size_t offset = tail.find(version, version_offset + 1);
       offset != std::string_view::npos; offset = tail.find(version, offset + 1)) {
    const std::string_view frame = tail.substr(offset - version_offset);
    const std::size_t size = load_page_size(frame);
    if (sizeof(PageSize) + size <= frame.size() &&
        decode_page(frame.substr(sizeof(PageSize), size)))
      return false;
  }
  return true;
}

// Returns false if `visitor` did.
bool visit_segment(const fs::path& path, PagePredicate visitor) {
  const storage::File file(path, O_RDONLY);
  const std::uint64_t file_size = file.get_size();  // An archiver may be appending.
  for (std::uint64_t offset = 0; offset < file_size;) {
    const std::uint32_t size = load_page_size(file.read_at(offset, sizeof(PageSize)));
    const std::uint64_t end_offset = offset + sizeof(PageSize) + size;
    std::optional<proto::LogPage> page;
    if (end_offset <= file_size) page = decode_page(file.read_at(offset + sizeof(PageSize), size));
    if (!page) {
      if (is_interrupted_write(file.read_at(offset, file_size - offset))) break;
      Error error(error_code::data_corrupted,
                  fmt::format("archive file \"{}\" is corrupt at byte {}", path.native(), offset));
      error.hint =
          "Use another copy of the file. Otherwise, the archive ends there once you truncate the "
          "file to that size, and remove the site's later files.";
      throw error;
    }
    if (!visitor(*page)) return false;
    offset = end_offset;
  }
  return true;
}

// The segment's writer may have ended before that page's sync, or because it failed. Linux then
// marks the page cache clean, so the bytes reach the disk only if written again.
void sync_last_page(const fs::path& path) {
  const storage::File file(path, O_RDWR);
  const std::uint64_t file_size = file.get_size();
  std::uint64_t last_offset = 0;
  for (std::uint64_t offset = 0; offset < file_size;) {
    const std::uint32_t size = load_page_size(file.read_at(offset, sizeof(PageSize)));
    if (size == 0) break;
    last_offset = std::exchange(offset, offset + sizeof(PageSize) + size);
  }
  file.write_at(last_offset, file.read_at(last_offset, file_size - last_offset));
  file.sync_data();
}

bool is_same_position(const proto::LogPosition& left, const proto::LogPosition& right) {
  const auto is_same_or_unknown = [](std::uint32_t first, std::uint32_t second) {
    return first == second || first == 0 || second == 0;
  };
  return left.index() == right.index() && left.term() == right.term() &&
         is_same_or_unknown(left.history_id(), right.history_id()) &&
         is_same_or_unknown(left.checksum(), right.checksum());
}

}  // namespace

std::uint32_t open_archive_manifest(const fs::path& directory, SiteId founding_site_count) {
  std::optional<Manifest> manifest = read_archive_manifest(directory);
  if (!manifest) {
    manifest = {generate_reader_id(), founding_site_count};
    write_archive_manifest(directory, *manifest);
  }
  if (manifest->site_count != founding_site_count) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "the archive \"{}\" is of another cluster: it has {} sites, and this one has {}",
                directory.native(), manifest->site_count, founding_site_count);
  }
  return manifest->reader_id;
}

void check_archive_end(const fs::path& directory, SiteId site) {
  std::optional<Manifest> manifest = read_archive_manifest(directory);
  const std::uint64_t last_number = manifest ? manifest->last_files[fmt::to_string(site)] : 0;
  const fs::path site_directory = get_site_directory(directory, site);
  const std::vector<fs::path> segments = list_segments(site_directory);
  if (last_number <= (segments.empty() ? 0 : std::stoull(segments.back().stem()))) return;
  Error error(error_code::data_corrupted,
              fmt::format("the archive's last file of site {}, \"{}\", is missing", site,
                          (site_directory / format_segment_name(last_number)).native()));
  error.hint = fmt::format(
      "Use a complete copy of the archive. To do without the commits in the missing files, remove "
      "the site from last_files in {}.",
      archive_manifest_name);
  throw std::move(error);
}

void visit_archived_pages(const fs::path& directory, SiteId site, PagePredicate can_start_at,
                          PagePredicate visitor) {
  read_archive_manifest(directory);
  const std::vector<fs::path> segments = list_segments(get_site_directory(directory, site));
  std::size_t first_index = segments.size();
  for (bool is_found = false; !is_found && first_index > 0;) {
    visit_segment(segments[--first_index], [&](const proto::LogPage& page) {
      is_found = can_start_at(page);
      return false;
    });
  }
  std::optional<proto::LogPosition> position;
  for (const fs::path& path : segments | std::views::drop(first_index)) {
    const bool continues = visit_segment(path, [&](const proto::LogPage& page) {
      if (position && !is_same_position(*position, page.start())) {
        throw_error(error_code::data_corrupted,
                    "archive file \"{}\" starts after index {}, and does not continue the files "
                    "before it, which end at index {}: one is missing, damaged or of another "
                    "archive",
                    path.native(), page.start().index(), position->index());
      }
      position = make_end_position(page);
      return visitor(page);
    });
    if (!continues) return;
  }
}

void visit_readable_pages(const fs::path& directory, SiteId site,
                          absl::FunctionRef<void(const proto::LogPage&)> visitor,
                          const std::function<void()>& on_file_start) {
  read_archive_manifest(directory);
  for (const fs::path& path : list_segments(get_site_directory(directory, site))) {
    if (on_file_start) on_file_start();
    try {
      visit_segment(path, [&](const proto::LogPage& page) {
        visitor(page);
        return true;
      });
    } catch (const Error& error) {
      // A later release may have written the end of the archive.
      if (error.code != error_code::data_corrupted &&
          error.code != error_code::feature_not_supported)
        throw;
    }
  }
}

ArchiveWriter::ArchiveWriter(const fs::path& directory, SiteId site)
    : site_(site), site_directory_(get_site_directory(directory, site)) {
  storage::create_durable_directory(site_directory_);
  const std::vector<fs::path> segments = list_segments(site_directory_);
  if (segments.empty()) return;
  segment_number_ = std::stoull(segments.back().stem());
  sync_last_page(segments.back());
  // In version 1, only a page with entries gives a position that identifies its history.
  const auto identifies_history = [](const proto::LogPage& page) {
    return !page.entries().empty() || page.start().history_id() != 0;
  };
  visit_archived_pages(directory, site, identifies_history, [&](const proto::LogPage& page) {
    if (!position_ || identifies_history(page)) position_ = make_end_position(page);
    return true;
  });
}

void ArchiveWriter::append_page(proto::LogPage& page) {
  if (!segment_.is_open() || offset_ >= max_segment_bytes) {
    segment_ = storage::File(site_directory_ / format_segment_name(++segment_number_),
                             O_WRONLY | O_CREAT | O_EXCL);
    offset_ = 0;
    storage::sync_directory(site_directory_);
    record_last_file(site_directory_.parent_path(), site_, segment_number_);
  }
  // The last byte is then not 0, so is_interrupted_write() takes any damage for what it is.
  page.set_format_version(archive_format_version);
  std::string frame = storage::encode_checksummed(page);
  const PageSize size(frame.size());
  frame.insert(0, reinterpret_cast<const char*>(size.data()), sizeof size);
  segment_.write_at(offset_, frame);
  segment_.sync_data();
  offset_ += frame.size();
  position_ = make_end_position(page);
}

}  // namespace interlock::cli
