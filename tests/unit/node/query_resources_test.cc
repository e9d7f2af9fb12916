#include "node/query_resources.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <list>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/error.h"
#include "pgwire/connection_memory.h"
#include "support/temporary_directory.h"

namespace interlock::node {
namespace {

// The disk has only the temporary files, which stay open until the end of a test.
class TemporarySpaceTest : public testing::Test {
 protected:
  static constexpr std::uint64_t disk_bytes = std::uint64_t{10} << 20;
  static constexpr std::uint64_t usable_bytes = disk_bytes / 10 * 9;

  FileSystemSpace measure_space(int descriptor) {
    const std::lock_guard lock(mutex_);
    descriptors_.insert(descriptor);
    return {disk_bytes, disk_bytes - std::min(count_used_bytes(), disk_bytes)};
  }

  std::uint64_t count_used_bytes() const {
    std::uint64_t byte_count = 0;
    for (const int descriptor : descriptors_) {
      struct stat status{};
      CHECK(fstat(descriptor, &status) == 0);
      byte_count += status.st_size;
    }
    return byte_count;
  }

  // Calls `write` until the disk refuses it.
  static void fill_disk(const std::function<void()>& write) {
    try {
      while (true) write();
    } catch (const Error& error) {
      EXPECT_EQ(error.code, error_code::disk_full);
    }
  }

  void fill_file(kv::TemporaryFile& file) const {
    std::uint64_t offset = 0;
    fill_disk([&] { file.write(std::exchange(offset, offset + block_.size()), block_); });
  }

  const std::string block_ = std::string(std::size_t{64} << 10, 'x');
  std::mutex mutex_;
  std::set<int> descriptors_;
  support::TemporaryDirectory directory_;
  DiskQueryResources resources_{disk_bytes, directory_.get_path(),
                                [this](int descriptor) { return measure_space(descriptor); }};
};

TEST_F(TemporarySpaceTest, ConcurrentFilesLeaveTheReserve) {
  std::vector<std::unique_ptr<kv::TemporaryFile>> files(16);
  for (auto& file : files) file = resources_.create_temporary_file();
  {
    std::vector<std::jthread> writers;
    writers.reserve(files.size());
    for (const auto& file : files) writers.emplace_back([&] { fill_file(*file); });
  }
  EXPECT_LE(count_used_bytes(), usable_bytes);
  EXPECT_GE(count_used_bytes(), usable_bytes - 2 * files.size() * block_.size());
}

TEST_F(TemporarySpaceTest, UnreadResultsLeaveHalfToQueries) {
  std::list<pgwire::OutputFile> output_files;
  std::list<pgwire::SpilledBytes> results;
  for (int count = 0; count < 3; ++count) {
    pgwire::OutputFile& file = output_files.emplace_back(resources_);
    results.emplace_back(file).write_bytes(block_);
  }
  for (pgwire::OutputFile& file : output_files)
    fill_disk([&] { results.emplace_back(file).write_bytes(block_); });
  EXPECT_EQ(count_used_bytes(), usable_bytes / 2);
  const std::unique_ptr<kv::TemporaryFile> query_file = resources_.create_temporary_file();
  fill_file(*query_file);
  EXPECT_EQ(count_used_bytes(), usable_bytes);
  results.clear();
  EXPECT_EQ(resources_.get_spilled_output().get_used_bytes(), 0U);
}

}  // namespace
}  // namespace interlock::node
