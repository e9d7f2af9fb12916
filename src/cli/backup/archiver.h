#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace interlock::cli {

// Appends the log of every site that has a catalog to the archive in `directory`, until it throws.
// It follows the sites that are added, and lets a closed site retire once it has that log's end.
[[noreturn]] void archive_cluster(const std::vector<std::string>& connection_strings,
                                  const std::filesystem::path& directory);

}  // namespace interlock::cli
