#pragma once

#include <cstddef>
#include <filesystem>

namespace interlock::node {

// Returns how many cores this process can use: those of its affinity mask, limited by the CPU quota
// of its cgroup (version 2) and of each ancestor, rounded up. `root` contains proc/ and sys/.
std::size_t count_usable_cores(const std::filesystem::path& root = "/");

}  // namespace interlock::node
