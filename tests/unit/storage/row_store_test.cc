#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <map>
#include <random>
#include <set>
#include <thread>
#include <vector>

#include "base/random.h"
#include "kv/worker_task.h"
#include "kv/write_batch.h"
#include "storage/io/failure.h"
#include "storage/io/file.h"
#include "storage/rows/rocksdb_row_store.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::storage {
namespace {

using Rows = std::vector<std::pair<std::string, std::string>>;

const kv::KeyRange all_keys{"", "\xff"};

std::string make_key(std::uint64_t number) {
  return fmt::format("space-{:02}{:08}", number / 1000, number);
}

std::string make_puts(std::uint64_t first_number, std::uint64_t count, std::string_view row) {
  std::string batch;
  for (std::uint64_t number = first_number; number < first_number + count; ++number) {
    kv::append_write(batch, {kv::WriteKind::put, make_key(number), row});
  }
  return batch;
}

Rows scan_rows(const kv::RowReader& store, const kv::KeyRange& range,
               kv::ScanOrder order = kv::ScanOrder::ascending, std::size_t limit = SIZE_MAX) {
  Rows rows;
  store.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
    rows.emplace_back(key, row);
    return rows.size() < limit;
  });
  return rows;
}

class RowStoreTest : public StorageFixture {
 protected:
  std::unique_ptr<kv::RowStore> open_store(const std::string& name = "rows") {
    return open_row_store(directory / name, {.memory_bytes = 4 << 20}, get_post_function());
  }

  void save_checkpoint(kv::RowStore& store, LogIndex index) {
    wait_for_callback(
        [&](const auto& on_done) { store.save_checkpoint({index, 7, "state"}, on_done); });
  }

  void copy_chunks(kv::SnapshotReader& reader, kv::SnapshotWriter& writer) {
    for (bool has_ended = false; !has_ended;) {
      wait_for_callback([&](const auto& on_done) {
        reader.read_chunk([&, on_done](std::optional<std::string> chunk) {
          has_ended = !chunk;
          has_ended ? on_done() : writer.write_chunk(std::move(*chunk), on_done);
        });
      });
    }
  }
};

TEST_F(RowStoreTest, EstimatesTheRowCountOfCompressedFiles) {
  constexpr std::uint64_t row_count = 90'000;
  const auto store = open_store();
  store->apply_writes(make_puts(0, row_count, std::string(40, 'r')));
  save_checkpoint(*store, 1);
  EXPECT_NEAR(store->estimate_row_count(all_keys), row_count, row_count / 10.0);
  EXPECT_NEAR(store->estimate_row_count({make_key(0), make_key(row_count / 3)}), row_count / 3.0,
              row_count / 15.0);
  EXPECT_LT(store->estimate_byte_count(all_keys), row_count * 40 / 2);
}

TEST_F(RowStoreTest, LongTaskDoesNotEvictCachedRows) {
  struct ScopedTask final : kv::WorkerTask {
    ScopedTask() { current_task = this; }
    ~ScopedTask() { current_task = nullptr; }
    void begin_disk_wait() override {}
    void end_disk_wait() override {}
  };
  constexpr std::uint64_t row_count = 30'000;  // Twice the store's memory.
  const std::string row(300, 'r');
  const auto store = open_store();
  store->apply_writes(make_puts(0, row_count, row));
  save_checkpoint(*store, 1);
  const auto read_rows = [&](std::uint64_t first_number, std::uint64_t end_number) {
    for (std::string found_row; first_number < end_number; ++first_number) {
      ASSERT_TRUE(store->read_row(make_key(first_number), found_row));
      ASSERT_EQ(found_row, row);
    }
    save_checkpoint(*store, 2);  // It drops the oldest buffers.
  };
  const auto is_cached = [&](std::uint64_t number) {
    const std::string key = make_key(number);
    bool result = false;
    store->prefetch_rows(std::array<std::string_view, 1>{key}, {&result, 1});
    return result;
  };

  read_rows(0, 1);
  {
    const ScopedTask task;
    read_rows(1, row_count);
  }
  EXPECT_TRUE(is_cached(0));
  EXPECT_TRUE(is_cached(1));
  EXPECT_FALSE(is_cached(row_count - 1));
  read_rows(1, row_count);
  EXPECT_FALSE(is_cached(0));
}

TEST_F(RowStoreTest, ScansOfQueuesSeeRowsPutAmongTombstones) {
  Random random(1);
  std::set<std::string> keys;
  auto store = open_store();
  std::array<std::uint64_t, 3> tails = {0, 1'000'000, 2'000'000};
  std::tuple<std::shared_ptr<const kv::PinnedRows>, kv::KeyRange, Rows> pinned;
  for (int step = 1; step <= 3000; ++step) {
    const std::uint64_t queue = random.draw_below(tails.size());
    const std::uint64_t first = queue * 1'000'000;
    const kv::KeyRange range{fmt::format("queue--{:09}", first + random.draw_below(2) * 300),
                             fmt::format("queue--{:09}", first + 999'999)};
    std::string batch;
    for (std::uint64_t count = random.draw_below(60); count > 0; --count) {
      const bool is_requeued = random.draw_chance(0.002);
      const std::string key = fmt::format(
          "queue--{:09}", is_requeued ? first + random.draw_below(1000) : tails[queue]++);
      kv::append_write(batch, {kv::WriteKind::put, key, "row"});
      keys.insert(key);
    }
    store->apply_writes(std::exchange(batch, {}));
    auto expected = keys.lower_bound(range.begin);
    const std::size_t limit = 1 + random.draw_below(80);
    const Rows rows = scan_rows(*store, range, kv::ScanOrder::ascending, limit);
    if (random.draw_chance(0.1)) pinned = {store->pin_rows(), range, rows};
    if (const auto& [pin, pin_range, pin_rows] = pinned; !pin_rows.empty()) {
      ASSERT_EQ(scan_rows(*pin, pin_range, kv::ScanOrder::ascending, pin_rows.size()), pin_rows);
    }
    for (const auto& [key, row] : rows) {
      ASSERT_EQ(key, *expected);
      expected = keys.erase(expected);
      kv::append_write(batch, {kv::WriteKind::erase, key});
    }
    ASSERT_TRUE(rows.size() == limit || expected == keys.lower_bound(range.end));
    store->apply_writes(batch);
    if (step % 500 == 0) save_checkpoint(*store, step);
  }
}

// A batch has absent, repeated and unordered keys, and more bytes than RocksDB returns at once.
TEST_F(RowStoreTest, ReadsBatchesOfUncachedRows) {
  constexpr std::uint64_t key_count = 200;
  const auto make_batch_key = [](std::uint64_t number) {
    return fmt::format("batch---{:03}", number);
  };
  const auto make_row = [](std::uint64_t number) -> std::optional<std::string> {
    if (number % 7 == 0) return std::nullopt;
    return std::string(number % 10 == 1 ? 700'000 : number, 'r') + std::to_string(number);
  };
  auto store = open_store();
  std::string batch;
  for (std::uint64_t number = 0; number < key_count; ++number) {
    if (const auto row = make_row(number))
      kv::append_write(batch, {kv::WriteKind::put, make_batch_key(number), *row});
  }
  store->apply_writes(std::move(batch));
  save_checkpoint(*store, 1);
  store.reset();
  store = open_store();

  Random random(1);
  for (int trial = 0; trial < 10; ++trial) {
    std::vector<std::uint64_t> numbers;
    std::vector<std::string> keys;
    while (keys.size() < 50)
      keys.push_back(make_batch_key(numbers.emplace_back(random.draw_below(key_count))));
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    std::array<bool, 50> is_cached{};
    store->prefetch_rows(views, is_cached);
    EXPECT_TRUE(trial > 0 || std::ranges::count(is_cached, true) == 0);
    std::size_t index = 0;
    store->read_rows(views, [&](std::string_view key, std::optional<std::string_view> row) {
      EXPECT_EQ(key, keys[index]);
      EXPECT_TRUE(row == make_row(numbers[index])) << key;
      return ++index < keys.size();
    });
    ASSERT_EQ(index, keys.size());
    store->prefetch_rows(views, is_cached);
    for (index = 0; index < keys.size(); ++index)
      EXPECT_EQ(is_cached.at(index), make_row(numbers[index]).value_or("").size() < 1000);
  }
}

TEST_F(RowStoreTest, DeletedRowsGiveBackTheirDiskSpace) {
  constexpr std::uint64_t row_count = 2000;
  Random random(1);
  std::string row(4000, '\0');
  for (char& byte : row) byte = static_cast<char>(random.draw_bits());
  auto store = open_store();
  store->apply_writes(make_puts(0, row_count, row));
  save_checkpoint(*store, 1);
  const auto count_table_bytes = [&] {
    std::uintmax_t byte_count = 0;
    std::error_code error;  // A compaction may remove the file.
    for (const auto& entry : std::filesystem::directory_iterator(directory / "rows/database-1")) {
      const std::uintmax_t size = entry.file_size(error);
      if (!error && entry.path().extension() == ".sst") byte_count += size;
    }
    return byte_count;
  };
  const std::uintmax_t initial_byte_count = count_table_bytes();
  std::string batch;
  for (std::uint64_t number = 0; number < row_count; ++number) {
    kv::append_write(batch, {kv::WriteKind::erase, make_key(number)});
  }
  store->apply_writes(batch);
  for (int poll_count = 0; poll_count < 600 && count_table_bytes() > initial_byte_count / 10;
       ++poll_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    wait_for_callback(get_post_function());
  }
  EXPECT_LE(count_table_bytes(), initial_byte_count / 10);
}

std::size_t count_table_files(const std::filesystem::path& database_path) {
  return std::ranges::count_if(
      std::filesystem::directory_iterator(database_path),
      [](const auto& entry) { return entry.path().extension() == ".sst"; });
}

TEST_F(RowStoreTest, FlushOfAnErasedRangeWritesNoFileForEachKeySpace) {
  auto store = open_store();
  for (std::uint64_t key_space = 0; key_space < 16; ++key_space)
    store->apply_writes(make_puts(1000 * key_space, 1, "row"));
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase_range, make_key(50'000), make_key(51'000)});
  store->apply_writes(batch);
  save_checkpoint(*store, 1);
  EXPECT_LE(count_table_files(directory / "rows/database-1"), 4);
}

TEST_F(RowStoreTest, SmallFilesOfAscendingKeysAreMerged) {
  auto store = open_store();
  for (std::uint64_t number = 0; number < 60; ++number) {
    store->apply_writes(make_puts(number, 1, "row"));
    save_checkpoint(*store, number + 1);
  }
  // Each level may keep a series below the minimum for a merge.
  const auto has_few_files = [&] { return count_table_files(directory / "rows/database-1") < 32; };
  for (int poll_count = 0; poll_count < 600 && !has_few_files(); ++poll_count)
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_TRUE(has_few_files());
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 60);
}

TEST_F(RowStoreTest, PinnedRowsIgnoreLaterWritesAndFlushes) {
  constexpr std::uint64_t key_count = 3000;
  using Model = std::map<std::string, std::string>;
  Random random(1);
  Model current;
  auto store = open_store();
  std::vector<std::pair<std::shared_ptr<const kv::PinnedRows>, Model>> pins(8);
  for (std::uint64_t step = 1; step <= 2000; ++step) {
    std::string batch;
    const std::uint64_t write_count = random.draw_chance(0.005) ? 4000 : random.draw_below(20);
    for (std::uint64_t index = 0; index < write_count; ++index) {
      const std::string key = make_key(random.draw_below(random.draw_chance(0.3) ? 10 : key_count));
      if (random.draw_chance(0.2)) {
        kv::append_write(batch, {kv::WriteKind::erase, key});
        current.erase(key);
      } else {
        current[key] = std::string(random.draw_below(400), static_cast<char>(random.draw_bits()));
        kv::append_write(batch, {kv::WriteKind::put, key, current[key]});
      }
    }
    store->apply_writes(batch);
    if (step % 400 == 0) save_checkpoint(*store, step);
    auto& [pinned, expected] = pins[random.draw_below(1 + random.draw_below(pins.size()))];
    if (!pinned || random.draw_chance(0.05))
      std::tie(pinned, expected) = std::pair(store->pin_rows(), current);

    const std::uint64_t first = random.draw_below(random.draw_chance(0.5) ? 10 : key_count);
    const kv::KeyRange range{make_key(first), make_key(first + 50)};
    ASSERT_EQ(scan_rows(*pinned, range),
              Rows(expected.lower_bound(range.begin), expected.lower_bound(range.end)));
    std::string row;
    ASSERT_EQ(pinned->read_row(range.begin, row), expected.contains(range.begin));
    if (expected.contains(range.begin)) {
      ASSERT_EQ(row, expected.at(range.begin));
    }
  }
}

TEST_F(RowStoreTest, PinnedRowsIgnoreFilesThatOverlapNoRow) {
  auto store = open_store();
  store->apply_writes(make_puts(0, 10, "old") + make_puts(900, 10, "old"));
  save_checkpoint(*store, 1);
  const Rows expected = scan_rows(*store, all_keys);
  const std::shared_ptr<const kv::PinnedRows> pinned = store->pin_rows();
  for (const std::uint64_t first_number : {100, 2000, 105}) {
    store->apply_writes(make_puts(first_number, 10, "new"));
    save_checkpoint(*store, 2);
  }
  std::string row;
  EXPECT_FALSE(pinned->read_row(make_key(2000), row));
  EXPECT_EQ(scan_rows(*pinned, all_keys), expected);
  EXPECT_EQ(scan_rows(*pinned, all_keys, kv::ScanOrder::descending),
            Rows(expected.rbegin(), expected.rend()));
}

TEST_F(RowStoreTest, PinnedRowsKeepARangeThatWasErased) {
  auto store = open_store();
  store->apply_writes(make_puts(0, 2000, "row"));
  save_checkpoint(*store, 1);
  const std::shared_ptr<const kv::PinnedRows> pinned = store->pin_rows();
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase_range, make_key(0), make_key(1000)});
  store->apply_writes(batch);
  save_checkpoint(*store, 2);
  std::string row;
  EXPECT_TRUE(pinned->read_row(make_key(5), row));
  EXPECT_EQ(scan_rows(*pinned, all_keys).size(), 2000);
  EXPECT_EQ(scan_rows(*pinned, {make_key(1000), make_key(2000)}).size(), 1000);
}

TEST_F(RowStoreTest, PinnedRowsMatchModelAcrossErasedRanges) {
  constexpr std::uint64_t key_count = 3000;
  using Model = std::map<std::string, std::string>;
  struct Pin {
    std::shared_ptr<const kv::PinnedRows> rows;
    Model expected;
  };
  Random random(1);
  Model current;
  const auto store = open_store();
  std::vector<Pin> pins(4);
  for (int step = 1; step <= 1500; ++step) {
    const std::uint64_t first = random.draw_below(key_count / 100) * 100;
    const std::uint64_t count = 1 + random.draw_below(random.draw_chance(0.2) ? 600 : 10);
    std::string batch;
    if (random.draw_chance(0.5)) {
      const std::string row(random.draw_below(100), static_cast<char>(step));
      batch = make_puts(first, count, row);
      for (std::uint64_t number = first; number < first + count; ++number)
        current[make_key(number)] = row;
    } else {
      current.erase(current.lower_bound(make_key(first)),
                    current.lower_bound(make_key(first + count)));
      if (random.draw_chance(0.05)) {
        kv::append_write(batch,
                         {kv::WriteKind::erase_range, make_key(first), make_key(first + count)});
      } else {
        for (std::uint64_t number = first; number < first + count; ++number) {
          kv::append_write(batch, {kv::WriteKind::erase, make_key(number)});
        }
      }
    }
    random.draw_chance(0.05) ? store->apply_shared_writes(std::make_shared<std::string>(batch))
                             : store->apply_writes(batch);
    Pin& pin = pins[random.draw_below(pins.size())];
    if (!pin.rows || random.draw_chance(0.1)) pin = {store->pin_rows(), current};
    if (random.draw_chance(0.03)) save_checkpoint(*store, step);

    const std::uint64_t begin = random.draw_below(key_count / 100) * 100;
    const kv::KeyRange range{make_key(begin), make_key(begin + 500)};
    const Rows expected(pin.expected.lower_bound(range.begin), pin.expected.lower_bound(range.end));
    ASSERT_TRUE(scan_rows(*pin.rows, range) == expected) << "step=" << step;
    ASSERT_TRUE(scan_rows(*pin.rows, range, kv::ScanOrder::descending) ==
                Rows(expected.rbegin(), expected.rend()))
        << "step=" << step;
    std::string row;
    const bool is_present = pin.rows->read_row(range.begin, row);
    ASSERT_EQ(is_present, pin.expected.contains(range.begin)) << "step=" << step;
    ASSERT_TRUE(!is_present || row == pin.expected.at(range.begin)) << "step=" << step;
  }
}

TEST_F(RowStoreTest, PinKeepsRowsOfDeletedFilesForNestedReads) {
  const auto store = open_store();
  store->apply_writes(make_puts(0, 3000, "old"));
  save_checkpoint(*store, 1);
  const auto pin = store->pin_rows();
  const Rows expected = scan_rows(*pin, all_keys);
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase_range, make_key(0), make_key(3000)});
  store->apply_writes(batch);
  save_checkpoint(*store, 2);
  store->apply_writes(make_puts(2000, 2000, "new"));
  save_checkpoint(*store, 3);

  for (const kv::ScanOrder order : {kv::ScanOrder::ascending, kv::ScanOrder::descending}) {
    Rows rows;
    pin->scan_rows(all_keys, order, [&](std::string_view key, std::string_view row) {
      std::string nested_row;
      EXPECT_TRUE(pin->read_row(make_key(2500), nested_row) && nested_row == "old");
      rows.emplace_back(key, row);
      return true;
    });
    if (order == kv::ScanOrder::descending) std::ranges::reverse(rows);
    EXPECT_TRUE(rows == expected);
  }
  std::string row;
  EXPECT_FALSE(pin->read_row(make_key(3500), row));
}

TEST_F(RowStoreTest, LoadedRowsReplaceEarlierWritesButNotLaterOnes) {
  auto store = open_store();
  store->apply_writes(make_puts(0, 1, "flushed"));
  save_checkpoint(*store, 1);
  std::string batch = make_puts(1, 1, "unflushed");
  kv::append_write(batch, {kv::WriteKind::erase, make_key(2)});
  store->apply_writes(batch);
  std::string row;
  EXPECT_FALSE(store->read_row(make_key(3), row));  // Caches its absence.
  store->apply_shared_writes(std::make_shared<std::string>(make_puts(0, 6, "loaded")));
  store->apply_writes(make_puts(5, 1, "later"));
  for (const LogIndex index : {2, 3}) {
    const Rows rows = scan_rows(*store->pin_rows(), all_keys);
    ASSERT_EQ(rows.size(), 6);
    for (const auto& [key, scanned_row] : rows) {
      EXPECT_EQ(scanned_row, key == make_key(5) ? "later" : "loaded");
      EXPECT_TRUE(store->read_row(key, row));
      EXPECT_EQ(row, scanned_row);
    }
    save_checkpoint(*store, index);
  }
}

TEST_F(RowStoreTest, MatchesModel) {
  constexpr std::uint64_t key_count = 3000;
  Random random(1);
  std::map<std::string, std::string> expected;
  auto store = open_store();
  const auto draw_range = [&] {
    const std::uint64_t first = random.draw_below(key_count);
    return kv::KeyRange{make_key(first), make_key(first + random.draw_below(300))};
  };
  for (LogIndex step = 1; step <= 3000; ++step) {
    std::string batch;
    const std::uint64_t write_count = random.draw_chance(0.005) ? 4000 : random.draw_below(20);
    for (std::uint64_t index = 0; index < write_count; ++index) {
      const std::string key = make_key(random.draw_below(key_count));
      if (random.draw_chance(0.001)) {
        const kv::KeyRange range = draw_range();
        kv::append_write(batch, {kv::WriteKind::erase_range, range.begin, range.end});
        expected.erase(expected.lower_bound(range.begin), expected.lower_bound(range.end));
      } else if (random.draw_chance(0.2)) {
        kv::append_write(batch, {kv::WriteKind::erase, key});
        expected.erase(key);
      } else {
        expected[key] = std::string(random.draw_below(400), static_cast<char>(random.draw_bits()));
        kv::append_write(batch, {kv::WriteKind::put, key, expected[key]});
      }
    }
    const kv::WriteTracker& tracker = *store->get_write_tracker();
    const std::uint64_t batch_count = tracker.get_batch_count();
    store->apply_writes(batch);
    kv::visit_writes(batch, [&](const kv::Write& write) {
      ASSERT_TRUE(tracker.has_later_write(kv::WriteTracker::get_slot_mask(write.key), batch_count));
    });
    ASSERT_FALSE(tracker.has_later_write(UINT64_MAX, tracker.get_batch_count()));

    std::vector<std::string> keys(8);
    for (std::string& key : keys) key = make_key(random.draw_below(key_count));
    const std::size_t read_count = 1 + random.draw_below(keys.size());
    std::size_t visit_count = 0;
    store->read_rows(
        std::vector<std::string_view>(keys.begin(), keys.end()), [&](auto key, auto row) {
          const auto found = expected.find(keys[visit_count]);
          EXPECT_EQ(key, keys[visit_count]);
          EXPECT_TRUE(found == expected.end() ? !row : row == found->second) << "step=" << step;
          return ++visit_count < read_count;
        });
    ASSERT_EQ(visit_count, read_count);

    for (int read = 0; read < 10; ++read) {
      const std::string key = make_key(random.draw_below(key_count));
      std::string row;
      ASSERT_EQ(store->read_row(key, row), expected.contains(key)) << "step=" << step;
      ASSERT_TRUE(!expected.contains(key) || row == expected[key]) << "step=" << step;
    }
    if (random.draw_chance(0.3)) {
      const kv::KeyRange range = draw_range();
      Rows rows(expected.lower_bound(range.begin), expected.lower_bound(range.end));
      const auto order = static_cast<kv::ScanOrder>(random.draw_below(2));
      if (order == kv::ScanOrder::descending) std::ranges::reverse(rows);
      const std::size_t limit = 1 + random.draw_below(300);
      rows.resize(std::min(limit, rows.size()));
      ASSERT_TRUE(scan_rows(*store, range, order, limit) == rows) << "step=" << step;
    }
    if (random.draw_chance(0.01)) store->save_checkpoint({step}, [] {});
    if (random.draw_chance(0.002)) {
      save_checkpoint(*store, step);
      store.reset();
      store = open_store();
      ASSERT_EQ(store->get_checkpoint().index, step);
      ASSERT_TRUE(scan_rows(*store, all_keys) == Rows(expected.begin(), expected.end()));
    }
  }
}

TEST_F(RowStoreTest, ErasedRangeCoversWholeAndPartialFiles) {
  auto store = open_store();
  store->apply_writes(make_puts(0, 4000, "old"));
  save_checkpoint(*store, 1);
  for (LogIndex index = 0; index < 4; ++index) {
    store->apply_writes(make_puts(index * 1000, 1000, "new"));
    save_checkpoint(*store, index + 2);
  }
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase_range, make_key(1), make_key(3999)});
  store->apply_writes(batch);
  save_checkpoint(*store, 6);
  store.reset();
  EXPECT_EQ(scan_rows(*open_store(), all_keys),
            (Rows{{make_key(0), "new"}, {make_key(3999), "new"}}));
}

TEST_F(RowStoreTest, PartitionsCoverRangeOnceAndInOrder) {
  const auto store = open_store();
  std::string incompressible_row(2000, '\0');
  std::ranges::generate(incompressible_row, std::mt19937(1));
  store->apply_writes(make_puts(0, 9000, incompressible_row));
  save_checkpoint(*store, 1);
  store->apply_writes(make_puts(8990, 20, "new"));
  const kv::KeyRange range{make_key(500), make_key(9005)};
  std::array<Rows, 4> partitions;
  store->scan_partitions(range, partitions.size(), [&](std::size_t index, auto key, auto row) {
    partitions.at(index).emplace_back(key, row);
  });
  Rows rows;
  for (const Rows& partition : partitions) {
    EXPECT_FALSE(partition.empty());
    rows.insert(rows.end(), partition.begin(), partition.end());
  }
  EXPECT_EQ(rows.size(), 8505);
  EXPECT_TRUE(rows == scan_rows(*store, range));

  const auto throw_in_last_partition = [](std::size_t index, auto, auto) {
    if (index == 3) throw Error(error_code::division_by_zero, "from the visitor");
  };
  EXPECT_EQ(get_error_message([&] { store->scan_partitions(range, 4, throw_in_last_partition); }),
            "from the visitor");
}

TEST_F(RowStoreTest, ConcurrentReadersSeeEveryEarlierWrite) {
  const auto store = open_store();
  const auto make_row = [](int version) { return fmt::format("{:0500}", version); };
  store->apply_writes(make_puts(0, 50, make_row(0)));
  std::atomic<int> applied_version = 0;
  const auto check_rows = [&](const std::stop_token& stop_token) {
    for (std::uint64_t step = 0; !stop_token.stop_requested(); ++step) {
      const std::string minimum = make_row(applied_version);
      std::string row;
      ASSERT_TRUE(store->read_row(make_key(step % 50), row));
      ASSERT_GE(row, minimum);
      const Rows rows = scan_rows(*store, {make_key(0), make_key(50)});
      ASSERT_EQ(rows.size(), 50);
      for (const auto& entry : rows) ASSERT_GE(entry.second, minimum);
    }
  };
  const std::array readers = {std::jthread(check_rows), std::jthread(check_rows)};
  for (int version = 1; version <= 1000; ++version) {
    store->apply_writes(make_puts(0, version % 100 == 0 ? 2000 : 50, make_row(version)));
    applied_version = version;
    if (version % 70 == 0) save_checkpoint(*store, version);
  }
}

TEST_F(RowStoreTest, SnapshotHasExactlyTheEarlierWrites) {
  const auto source = open_store("source");
  auto target = open_store("target");
  target->apply_writes(make_puts(90000, 10, "replaced"));
  save_checkpoint(*target, 1);
  source->apply_writes(make_puts(0, 20000, std::string(100, 'x')));
  source->apply_writes(make_puts(5, 10, "before"));
  const Rows expected = scan_rows(*source, all_keys);
  const std::string large_state(3 << 20, 's');
  const auto reader = source->create_snapshot({42, 3, large_state});
  source->apply_writes(make_puts(0, 10, "after"));
  source->save_checkpoint({43}, [] {});
  {
    const std::jthread concurrent_reader([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        ASSERT_THAT(scan_rows(*target, all_keys).size(), testing::AnyOf(10, 20000));
      }
    });
    const auto writer = target->receive_snapshot();
    copy_chunks(*reader, *writer);
    wait_for_callback([&](const auto& on_done) { writer->install(on_done); });
  }
  for (int opening = 0; opening < 2; ++opening) {
    EXPECT_EQ(target->get_checkpoint().index, 42);
    EXPECT_EQ(target->get_checkpoint().term, 3);
    EXPECT_TRUE(target->get_checkpoint().state == large_state);
    EXPECT_TRUE(scan_rows(*target, all_keys) == expected);
    target.reset();
    target = open_store("target");
  }
}

TEST_F(RowStoreTest, AbandonedSnapshotLeavesNothing) {
  const auto store = open_store();
  store->apply_writes(make_puts(0, 10, "row"));
  copy_chunks(*store->create_snapshot({1}), *store->receive_snapshot());
  save_checkpoint(*store, 2);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory / "rows"), {}), 2);
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 10);
}

TEST_F(RowStoreTest, ErasedRangeFreesDiskSpaceWithoutCheckpoint) {
  const auto get_table_bytes = [&] {
    std::uintmax_t total = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory / "rows/database-1")) {
      std::error_code removed;
      const std::uintmax_t size = entry.file_size(removed);
      if (!removed && entry.path().extension() == ".sst") total += size;
    }
    return total;
  };
  const auto store = open_store();
  store->apply_writes(make_puts(0, 20000, std::string(100, 'x')));
  save_checkpoint(*store, 1);
  const std::uintmax_t limit = get_table_bytes() / 4;
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase_range, make_key(1000), make_key(20000)});
  store->apply_writes(batch);
  for (int attempt = 0; attempt < 6000 && get_table_bytes() > limit; ++attempt) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_LE(get_table_bytes(), limit);
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 1000);
}

// RocksDB's thread pools do not survive fork(), so these tests run their child from the start.
class RowStoreProcessTest : public RowStoreTest {
 protected:
  RowStoreProcessTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    if (const char* inherited = std::getenv(variable_name)) {
      std::filesystem::remove(std::exchange(directory, inherited));
    }
    setenv(variable_name, directory.c_str(), 1);
  }
  ~RowStoreProcessTest() override { unsetenv(variable_name); }

  // Writes three files into one level, and damages the first block of the second.
  std::unique_ptr<kv::RowStore> open_store_with_corrupt_file() {
    auto store = open_store();
    for (LogIndex index = 0; index < 3; ++index) {
      store->apply_writes(make_puts(index * 1000, 1000, "row"));
      save_checkpoint(*store, index + 1);
    }
    std::set<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.path().extension() == ".sst") paths.insert(entry);
    }
    File(*std::next(paths.begin()), O_WRONLY).write_at(20, "????");
    return store;
  }

 private:
  static constexpr const char* variable_name = "INTERLOCK_TEST_DIRECTORY";
};

TEST_F(RowStoreProcessTest, KilledProcessKeepsCheckpointedWrites) {
  const auto write_until_killed = [&] {
    const auto store = open_store();
    for (LogIndex index = 1; index <= 40; ++index) {
      store->apply_writes(make_puts(index * 1000, 1000, std::string(index * 20, 'x')));
      index == 10 ? save_checkpoint(*store, index) : store->save_checkpoint({index}, [] {});
    }
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_until_killed(), testing::KilledBySignal(SIGKILL), "");
  const auto store = open_store();
  const LogIndex index = store->get_checkpoint().index;
  EXPECT_GE(index, 10);
  EXPECT_EQ(scan_rows(*store, {"", make_key((index + 1) * 1000)}).size(), index * 1000);
}

TEST_F(RowStoreProcessTest, CorruptBlockStopsProcess) {
  const auto read_corrupt_block = [&] {
    const auto store = open_store();
    store->apply_writes(make_puts(0, 1000, "row"));
    save_checkpoint(*store, 1);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.path().extension() == ".sst") File(entry, O_WRONLY).write_at(20, "????");
    }
    scan_rows(*store, all_keys);
  };
  EXPECT_EXIT(read_corrupt_block(), testing::ExitedWithCode(storage_failure_exit_status),
              "checksum mismatch.*data directory is corrupt");
}

TEST_F(RowStoreProcessTest, CorruptBlockAtFileBoundaryStopsScan) {
  EXPECT_EXIT(scan_rows(*open_store_with_corrupt_file(), all_keys),
              testing::ExitedWithCode(storage_failure_exit_status), "checksum mismatch");
}

TEST_F(RowStoreProcessTest, CorruptBlockIsNotCopiedIntoSnapshot) {
  const auto copy_snapshot = [&] {
    const auto source = open_store_with_corrupt_file();
    const auto target = open_store("target");
    copy_chunks(*source->create_snapshot({3, 7, "state"}), *target->receive_snapshot());
  };
  EXPECT_EXIT(copy_snapshot(), testing::ExitedWithCode(storage_failure_exit_status),
              "checksum mismatch");
}

TEST_F(RowStoreTest, RefusesDatabaseThatIsOlderThanItsCheckpoint) {
  auto store = open_store();
  store->apply_writes(make_puts(0, 10, "row"));
  save_checkpoint(*store, 1);
  const std::filesystem::path database = directory / "rows/database-1";
  const std::string name = read_file(database / "CURRENT");
  const std::filesystem::path manifest = database / name.substr(0, name.size() - 1);
  const std::uintmax_t manifest_size = std::filesystem::file_size(manifest);
  store->apply_writes(make_puts(10, 20, "row"));
  save_checkpoint(*store, 2);
  store.reset();
  const std::string intact_manifest = read_file(manifest);
  std::filesystem::resize_file(manifest, manifest_size);
  EXPECT_THAT(get_error_message([&] { open_store(); }),
              testing::HasSubstr("but its checkpoint requires"));
  replace_file(manifest, intact_manifest);
  EXPECT_EQ(scan_rows(*open_store(), all_keys).size(), 30);
}

TEST_F(RowStoreTest, RefusesCorruptOrMissingCheckpoint) {
  save_checkpoint(*open_store(), 1);
  File(directory / "rows/checkpoint", O_WRONLY).write_at(13, "?");
  EXPECT_THAT(get_error_message([&] { open_store(); }), testing::HasSubstr("checksum mismatch"));
  std::filesystem::remove(directory / "rows/checkpoint");
  EXPECT_THAT(get_error_message([&] { open_store(); }), testing::HasSubstr("is missing"));
}

}  // namespace
}  // namespace interlock::storage
