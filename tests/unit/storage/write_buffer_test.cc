#include "storage/rows/write_buffer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>
#include <vector>

namespace interlock::storage {
namespace {

TEST(WriteBufferTest, MergingKeepsTheNewestWritesInFewRuns) {
  WriteBuffer buffer(std::size_t{16} << 20);
  std::map<std::string, std::string> expected_rows;
  std::mt19937 generator(1);
  RunList runs;
  for (int batch_index = 1; batch_index <= 40; ++batch_index) {
    std::string batch;
    for (int index = 0; index < 5000; ++index) {
      const std::string key = std::to_string(generator() % 100'000);
      kv::append_write(batch,
                       {kv::WriteKind::put, key, expected_rows[key] = std::to_string(batch_index)});
    }
    std::vector<kv::Write> writes;
    kv::visit_writes(batch, [&](const kv::Write& write) { writes.push_back(write); });
    buffer.append_batch(batch, writes);
    buffer.collect_runs(runs);
    if (batch_index % 4 == 0) buffer.merge_runs();
  }

  runs.clear();
  buffer.collect_runs(runs);
  EXPECT_LE(runs.size(), 4);
  std::map<std::string, std::string> rows;
  RunMerger merger(runs);
  while (const kv::Write* write = merger.take_write()) rows.emplace(write->key, write->value);
  EXPECT_TRUE(rows == expected_rows);
}

}  // namespace
}  // namespace interlock::storage
