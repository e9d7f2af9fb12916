#include "node/query_resources.h"

#include <absl/cleanup/cleanup.h>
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

template <typename T>
T check_file_call(T result, std::string_view action) {
  if (result >= 0) return result;
  throw_error(errno == ENOSPC ? error_code::disk_full : error_code::io_error,
              "could not {} a query's temporary file: {}", action,
              std::generic_category().message(errno));
}

}  // namespace

FileSystemSpace read_file_system_space(int descriptor) {
  struct statvfs status{};
  check_file_call(fstatvfs(descriptor, &status), "examine");
  return {status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
}

class DiskQueryResources::UnlinkedFile final : public kv::TemporaryFile {
 public:
  explicit UnlinkedFile(DiskQueryResources& resources) : resources_(resources) {
    std::string path = resources.directory_ / "query-XXXXXX";
    descriptor_ = check_file_call(mkostemp(path.data(), O_CLOEXEC), "create");
    unlink(path.c_str());
  }
  ~UnlinkedFile() override { close(descriptor_); }

  void write(std::uint64_t offset, std::string_view bytes) override {
    resources_.unwritten_bytes_ += bytes.size();
    const absl::Cleanup end_write = [this, size = bytes.size()] {
      resources_.unwritten_bytes_ -= size;
    };
    check_free_space(0);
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

  void check_free_space(std::uint64_t byte_count) const override {
    // In this order, each admitted write counts at least once.
    byte_count += resources_.unwritten_bytes_;
    const FileSystemSpace space = resources_.read_space_(descriptor_);
    const std::uint64_t reserved_bytes = std::min(reserved_disk_bytes, space.total_bytes / 10);
    if (space.free_bytes >= reserved_bytes + byte_count) return;
    throw_error(error_code::disk_full,
                "no space for a temporary file: the disk has {} MiB free, and the node keeps {} "
                "MiB for its data",
                space.free_bytes >> 20, reserved_bytes >> 20);
  }

 private:
  DiskQueryResources& resources_;
  int descriptor_ = -1;
};

std::unique_ptr<kv::TemporaryFile> DiskQueryResources::create_temporary_file() {
  return std::make_unique<UnlinkedFile>(*this);
}

}  // namespace interlock::node
