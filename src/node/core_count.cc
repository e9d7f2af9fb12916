#include "node/core_count.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <string_view>
#include <thread>

namespace interlock::node {
namespace {

// The result is relative to the cgroup file system, and empty if it is unknown.
std::filesystem::path read_cgroup_path(const std::filesystem::path& root) {
  constexpr std::string_view prefix = "0::/";
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return {};
}

}  // namespace

std::size_t count_usable_cores(const std::filesystem::path& root) {
  std::size_t core_count = std::thread::hardware_concurrency();
  if (cpu_set_t mask{}; sched_getaffinity(0, sizeof(mask), &mask) == 0)
    core_count = CPU_COUNT(&mask);
  for (std::filesystem::path cgroup = read_cgroup_path(root);; cgroup = cgroup.parent_path()) {
    std::ifstream file(root / "sys/fs/cgroup" / cgroup / "cpu.max");
    std::size_t quota_us = 0;  // "max", which does not parse, means no limit.
    std::size_t period_us = 0;
    if (file >> quota_us >> period_us && period_us > 0)
      core_count = std::min(core_count, (quota_us + period_us - 1) / period_us);
    if (!cgroup.has_relative_path()) return std::max<std::size_t>(core_count, 1);
  }
}

}  // namespace interlock::node
