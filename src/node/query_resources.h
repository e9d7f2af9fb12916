#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "kv/query_resources.h"

namespace interlock::node {

// Keeps the temporary files of queries on the disk of the data directory.
class DiskQueryResources final : public kv::QueryResources {
 public:
  DiskQueryResources(std::size_t memory_limit, std::filesystem::path directory)
      : QueryResources(memory_limit), directory_(std::move(directory)) {}

  std::unique_ptr<kv::TemporaryFile> create_temporary_file() override;

 private:
  const std::filesystem::path directory_;
};

}  // namespace interlock::node
