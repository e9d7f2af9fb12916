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

TEST(WriteBufferTest, CachedRowThatFillsTheBufferIsNotAWrite) {
  for (const kv::WriteKind last_kind : {kv::WriteKind::erase, kv::WriteKind::put}) {
    WriteBuffer buffer(200);
    const auto apply_write = [&](const kv::Write& write) {
      std::string batch;
      kv::append_write(batch, write);
      kv::visit_writes(batch,
                       [&](const kv::Write& parsed) { buffer.append_batch(batch, {&parsed, 1}); });
    };
    apply_write({kv::WriteKind::put, "written", "other row"});
    const std::size_t offset = buffer.get_written_bytes();
    apply_write({last_kind, "written", ""});
    Lookup lookup("cached");
    const std::string row(buffer.get_free_bytes() - lookup.key.key.size(), 'x');
    buffer.cache_row(lookup.key, row);

    EXPECT_FALSE(buffer.has_write_after(lookup.key, offset));
    EXPECT_TRUE(buffer.has_write_after(HashedKey("written"), offset));
    EXPECT_TRUE(buffer.find_earlier_row(lookup, offset));
    EXPECT_EQ(lookup.row, row);
  }
}

}  // namespace
}  // namespace interlock::storage
