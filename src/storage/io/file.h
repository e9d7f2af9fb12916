#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace interlock::storage {

// An open file descriptor. Every failure throws Error, with the path and the system's message.
class File {
 public:
  File() = default;
  // `flags` are those of open(2). A created file is accessible only to its owner.
  File(std::filesystem::path path, int flags);
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  // Returns fewer than `size` bytes only at the end of the file.
  std::string read_at(std::uint64_t offset, std::size_t size) const;
  void write_at(std::uint64_t offset, std::string_view data) const;
  void sync_data() const;
  std::uint64_t get_size() const;
  // Takes an exclusive lock that ends with this object. Returns false if another holds it.
  bool try_lock() const;

  const std::filesystem::path& get_path() const { return path_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  [[noreturn]] void throw_system_error(std::string_view operation) const;

  friend void sync_directory(const std::filesystem::path& path);

  std::filesystem::path path_;
  int descriptor_ = -1;
};

std::string read_file(const std::filesystem::path& path);

// Makes the creation, renaming and removal of the entries of directory `path` durable.
void sync_directory(const std::filesystem::path& path);

// Creates directory `path` durably, unless it exists.
void create_durable_directory(const std::filesystem::path& path);

// Creates or replaces `path`, atomically and durably. Only its owner can access it.
void replace_file(const std::filesystem::path& path, std::string_view content);
// The same with content that depends on the new file, whose temporary path is the argument.
void replace_file(const std::filesystem::path& path,
                  absl::FunctionRef<std::string(const std::filesystem::path&)> make_content);

}  // namespace interlock::storage
