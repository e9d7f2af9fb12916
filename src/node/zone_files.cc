#include "node/zone_files.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <chrono>
#include <cstdlib>

namespace interlock::node {
namespace {

std::optional<std::string> describe_zone_file(const std::string& name) {
  const char* variable = std::getenv("TZDIR");  // As Abseil does.
  const char* directory = variable && *variable ? variable : "/usr/share/zoneinfo";
  struct stat file = {};
  if (::stat(fmt::format("{}/{}", directory, name).c_str(), &file) != 0) return std::nullopt;
  return fmt::format("{}:{}:{}.{}", file.st_ino, file.st_size, file.st_ctim.tv_sec,
                     file.st_ctim.tv_nsec);
}

}  // namespace

std::optional<std::string> read_zone_version(const std::string& name) {
  // A scan may look a zone up for each row.
  thread_local absl::flat_hash_map<std::string, std::optional<std::string>> versions;
  thread_local std::chrono::steady_clock::time_point expiry_time;
  if (const auto now = std::chrono::steady_clock::now(); now >= expiry_time) {
    versions.clear();
    expiry_time = now + std::chrono::milliseconds(1);
  }
  const auto [entry, is_new] = versions.try_emplace(name);
  if (is_new) entry->second = describe_zone_file(name);
  return entry->second;
}

}  // namespace interlock::node
