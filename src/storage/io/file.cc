#include "storage/io/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "storage/io/failure.h"

namespace interlock::storage {

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) throw_system_error("open");
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

File::~File() {
  if (is_open()) ::close(descriptor_);
}

std::string File::read_at(std::uint64_t offset, std::size_t size) const {
  std::string data(size, '\0');
  std::size_t read_size = 0;
  while (read_size < size) {
    const ssize_t count = ::pread(descriptor_, &data[read_size], size - read_size,
                                  static_cast<off_t>(offset + read_size));
    if (count < 0) throw_system_error("read");
    if (count == 0) break;
    read_size += count;
  }
  data.resize(read_size);
  return data;
}

void File::write_at(std::uint64_t offset, std::string_view data) const {
  while (!data.empty()) {
    const ssize_t count =
        ::pwrite(descriptor_, data.data(), data.size(), static_cast<off_t>(offset));
    if (count < 0) throw_system_error("write");
    data.remove_prefix(count);
    offset += count;
  }
}

void File::sync_data() const {
  if (::fdatasync(descriptor_) != 0) throw_system_error("fdatasync");
}

std::uint64_t File::get_size() const {
  struct stat attributes{};
  if (::fstat(descriptor_, &attributes) != 0) throw_system_error("stat");
  return attributes.st_size;
}

bool File::try_lock() const {
  if (::flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
  if (errno != EWOULDBLOCK) throw_system_error("lock");
  return false;
}

void File::throw_system_error(std::string_view operation) const {
  const std::error_code code(errno, std::generic_category());
  const std::string cause =
      fmt::format("{} of \"{}\" failed: {}", operation, path_.native(), code.message());
  throw code.value() == ENOSPC || code.value() == EDQUOT ? make_disk_full_error(cause)
                                                         : make_io_error(cause);
}

std::string read_file(const std::filesystem::path& path) {
  const File file(path, O_RDONLY);
  return file.read_at(0, file.get_size());
}

void sync_directory(const std::filesystem::path& path) {
  const File directory(path, O_RDONLY | O_DIRECTORY);
  if (::fsync(directory.descriptor_) != 0) directory.throw_system_error("fsync");
}

void create_durable_directory(const std::filesystem::path& path) {
  std::error_code code;
  const std::filesystem::path parent = path.parent_path();
  if (parent.has_relative_path() && !std::filesystem::exists(parent, code)) {
    create_durable_directory(parent);
  }
  const bool is_created = std::filesystem::create_directories(path, code);
  if (code) {
    throw make_io_error(fmt::format("mkdir of \"{}\" failed: {}", path.native(), code.message()));
  }
  // A parent that may not be listed cannot be synced. Its owner has then created `path`.
  if (is_created || ::access((path / "..").c_str(), R_OK) == 0) sync_directory(path / "..");
}

void replace_file(const std::filesystem::path& path, std::string_view content) {
  replace_file(path, [&](const std::filesystem::path&) { return std::string(content); });
}

void replace_file(const std::filesystem::path& path,
                  absl::FunctionRef<std::string(const std::filesystem::path&)> make_content) {
  const File temporary(path.native() + ".tmp", O_WRONLY | O_CREAT | O_TRUNC);
  temporary.write_at(0, make_content(temporary.get_path()));
  temporary.sync_data();
  std::filesystem::rename(temporary.get_path(), path);
  sync_directory(absolute(path).parent_path());
}

}  // namespace interlock::storage
