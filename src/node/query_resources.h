#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <utility>

#include "kv/query_resources.h"

namespace interlock::node {

struct FileSystemSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t free_bytes = 0;
};

// Of the disk that has the file `descriptor`. Throws Error.
FileSystemSpace read_file_system_space(int descriptor);

// Keeps the temporary files of queries on the disk of the data directory. It must outlive them.
class DiskQueryResources final : public kv::QueryResources {
 public:
  DiskQueryResources(std::size_t memory_limit, std::filesystem::path directory,
                     std::function<FileSystemSpace(int)> read_space = read_file_system_space)
      : QueryResources(memory_limit),
        directory_(std::move(directory)),
        read_space_(std::move(read_space)) {}

  std::unique_ptr<kv::TemporaryFile> create_temporary_file() override;

 private:
  class UnlinkedFile;

  const std::filesystem::path directory_;
  const std::function<FileSystemSpace(int)> read_space_;
  std::atomic<std::uint64_t> unwritten_bytes_ = 0;  // Of the writes in progress.
};

}  // namespace interlock::node
