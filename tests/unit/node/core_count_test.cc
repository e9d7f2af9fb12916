#include "node/core_count.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string_view>
#include <thread>

#include "support/temporary_directory.h"

namespace interlock::node {
namespace {

void write_file(const std::filesystem::path& path, std::string_view content) {
  std::filesystem::create_directories(path.parent_path());
  std::ofstream(path) << content;
}

TEST(CoreCountTest, UsesSmallestQuotaOfCgroupAndAncestors) {
  const support::TemporaryDirectory directory;
  const std::filesystem::path& root = directory.get_path();
  const std::size_t unlimited_count = count_usable_cores(root);
  write_file(root / "proc/self/cgroup", "1:name=systemd:/other\n0::/parent/child\n");
  write_file(root / "sys/fs/cgroup/parent/child/cpu.max", "max 100000\n");
  EXPECT_EQ(count_usable_cores(root), unlimited_count);
  write_file(root / "sys/fs/cgroup/parent/cpu.max", "150000 100000\n");
  EXPECT_EQ(count_usable_cores(root), std::min<std::size_t>(unlimited_count, 2));
  write_file(root / "sys/fs/cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(count_usable_cores(root), 1U);
}

TEST(CoreCountTest, UsesAffinityMask) {
  const std::jthread thread([] {
    cpu_set_t mask{};
    CPU_SET(sched_getcpu(), &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
    EXPECT_EQ(count_usable_cores(), 1U);
  });
}

}  // namespace
}  // namespace interlock::node
