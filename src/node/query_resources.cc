#include "node/query_resources.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace interlock::node {
namespace {

// A node stops if it cannot write its log, so queries leave it this much, or a tenth of the disk if
// that is less.
constexpr std::uint64_t reserved_disk_bytes = std::uint64_t{4} << 30;
constexpr std::uint64_t space_check_interval_bytes = std::uint64_t{8} << 20;

template <typename T>
T check_file_call(T result, std::string_view action) {
  if (result >= 0) return result;
  throw_error(errno == ENOSPC ? error_code::disk_full : error_code::io_error,
              "could not {} a query's temporary file: {}", action,
              std::generic_category().message(errno));
}

class UnlinkedFile final : public kv::TemporaryFile {
 public:
  explicit UnlinkedFile(const std::filesystem::path& directory) {
    std::string path = directory / "query-XXXXXX";
    descriptor_ = check_file_call(mkostemp(path.data(), O_CLOEXEC), "create");
    unlink(path.c_str());
  }
  ~UnlinkedFile() override { close(descriptor_); }

  void write(std::uint64_t offset, std::string_view bytes) override {
    if (size_ >= next_space_check_) check_free_space();
    size_ = std::max(size_, offset + bytes.size());
    while (!bytes.empty()) {
      const ssize_t size = check_file_call(
          pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write");
      bytes.remove_prefix(size);
      offset += size;
    }
  }

  void read(std::uint64_t offset, std::span<char> bytes) const override {
    while (!bytes.empty()) {
      const ssize_t size = check_file_call(
          pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset)), "read");
      if (size == 0) throw Error(error_code::io_error, "a query's temporary file ends early");
      bytes = bytes.subspan(size);
      offset += size;
    }
  }

 private:
  void check_free_space() {
    next_space_check_ = size_ + space_check_interval_bytes;
    struct statvfs status{};
    check_file_call(fstatvfs(descriptor_, &status), "examine");
    const std::uint64_t free_bytes = status.f_bavail * status.f_frsize;
    if (free_bytes >= std::min(reserved_disk_bytes, status.f_blocks * status.f_frsize / 10)) return;
    throw_error(error_code::disk_full,
                "the query's temporary file has {} MiB, and the node keeps the remaining {} MiB of "
                "its disk for data",
                size_ >> 20, free_bytes >> 20);
  }

  int descriptor_ = -1;
  std::uint64_t size_ = 0;
  std::uint64_t next_space_check_ = 0;
};

}  // namespace

std::unique_ptr<kv::TemporaryFile> DiskQueryResources::create_temporary_file() {
  return std::make_unique<UnlinkedFile>(directory_);
}

}  // namespace interlock::node
