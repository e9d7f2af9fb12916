#include "storage/runs/run_store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/random.h"
#include "kv/key_space_set.h"
#include "kv/write_batch.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::storage {
namespace {

class RunStoreTest : public StorageFixture {
 protected:
  using Rows = std::map<std::string, std::string>;
  using RowList = std::vector<std::pair<std::string, std::string>>;

  static constexpr std::uint64_t keys_per_key_space = 1000;

  // Small limits make a few thousand rows fill many buffers and partitions.
  void open_store() {
    store.reset();
    store = open_run_store(get_store_path(),
                           {.memory_bytes = 256 << 10,
                            .partition_bytes = 32 << 10,
                            .on_failure = [this](const std::exception&) { ++failure_count; }},
                           get_post_function());
  }

  std::filesystem::path get_store_path() const { return directory / "mirror"; }

  static std::string format_key(std::uint64_t number) {
    return kv::encode_key_space((std::uint64_t{2} << 56) + number / keys_per_key_space) +
           (number % keys_per_key_space == 0 ? "" : fmt::format("{:03}", number % 1000));
  }

  // The rows are incompressible.
  std::string make_rows(std::uint64_t first, std::uint64_t end, kv::WriteKind kind) {
    std::string batch;
    for (std::uint64_t number = first; number < end; ++number) {
      std::string row(kind == kv::WriteKind::put ? 100 : 0, '\0');
      for (char& byte : row) byte = static_cast<char>(random.draw_bits());
      kv::append_write(batch, {kind, format_key(number), row});
    }
    return batch;
  }

  void save_checkpoint(LogIndex index = 1) {
    wait_for_callback(
        [&](const auto& on_done) { store->save_checkpoint({index, 1, "state"}, on_done); });
  }

  // Each checkpoint follows one step of merges.
  std::uintmax_t measure_files_after_merges() {
    for (int count = 0; count < 60; ++count) save_checkpoint();
    store.reset();
    std::uintmax_t byte_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(get_store_path()))
      byte_count += entry.file_size();
    open_store();
    return byte_count;
  }

  static RowList scan_rows(const kv::RowReader& reader, const kv::KeyRange& range,
                           kv::ScanOrder order = kv::ScanOrder::ascending,
                           std::size_t max_count = SIZE_MAX) {
    RowList rows;
    reader.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
      rows.emplace_back(key, row);
      return rows.size() < max_count;
    });
    return rows;
  }

  void check_rows(const kv::RowReader& reader, const Rows& expected, const kv::KeyRange& range) {
    RowList listed(expected.lower_bound(range.begin), expected.lower_bound(range.end));
    ASSERT_TRUE(scan_rows(reader, range) == listed);
    const std::size_t max_count = 1 + random.draw_below(2 * listed.size() + 1);
    std::ranges::reverse(listed);
    listed.resize(std::min(listed.size(), max_count));
    ASSERT_TRUE(scan_rows(reader, range, kv::ScanOrder::descending, max_count) == listed);
    for (int count = 0; count < 30; ++count) {
      const std::string key = format_key(random.draw_below(4 * keys_per_key_space));
      std::string row;
      ASSERT_EQ(reader.read_row(key, row), expected.contains(key));
      ASSERT_TRUE(!expected.contains(key) || row == expected.at(key));
    }
  }

  const kv::KeyRange all_keys{"\x01", "\xff"};
  Random random{1};
  std::atomic<int> failure_count = 0;
  std::unique_ptr<kv::MirrorStore> store;
};

class SeededRunStoreTest : public RunStoreTest, public testing::WithParamInterface<int> {};

TEST_P(SeededRunStoreTest, RowsAndPinsMatchModel) {
  constexpr std::uint64_t key_count = 4 * keys_per_key_space;
  random = Random(GetParam());
  Rows expected;
  std::deque<std::pair<std::shared_ptr<const kv::PinnedRows>, Rows>> pins;
  // A copy loads the keys from `next_number` on, except those that were written during it.
  std::uint64_t next_number = key_count;
  std::set<std::string> written_keys;
  const auto draw_range = [&](std::uint64_t max_size) {
    const std::uint64_t first = random.draw_below(key_count);
    return kv::KeyRange{format_key(first), format_key(first + random.draw_below(max_size))};
  };
  const auto erase_range = [&](const kv::KeyRange& range, std::string& batch) {
    kv::append_write(batch, {kv::WriteKind::erase_range, range.begin, range.end});
    expected.erase(expected.lower_bound(range.begin), expected.lower_bound(range.end));
    written_keys.erase(written_keys.lower_bound(range.begin), written_keys.lower_bound(range.end));
  };
  open_store();
  for (LogIndex step = 1; step <= 1500; ++step) {
    std::string batch;
    const std::uint64_t write_count = random.draw_below(random.draw_chance(0.02) ? 3000 : 40);
    const bool is_deletion = random.draw_chance(0.2);  // Of adjacent rows, as from a queue.
    const std::uint64_t first_number = random.draw_below(key_count);
    for (std::uint64_t index = 0; index < write_count; ++index) {
      const std::string key = format_key(is_deletion ? (first_number + index) % key_count
                                                     : random.draw_below(key_count));
      if (random.draw_chance(0.0005)) erase_range(draw_range(800), batch);
      written_keys.insert(key);
      if (is_deletion || random.draw_chance(0.1)) {
        kv::append_write(batch, {kv::WriteKind::erase, key});
        expected.erase(key);
      } else {
        const std::string& row = expected[key] =
            std::string(random.draw_below(random.draw_chance(0.0005) ? 100'000 : 120),
                        static_cast<char>(random.draw_bits()));
        kv::append_write(batch, {kv::WriteKind::put, key, row});
      }
    }
    store->apply_writes(std::move(batch));

    const std::uint64_t action = random.draw_below(100);
    if (action < 10 && next_number < key_count) {
      const std::uint64_t end = std::min(key_count, next_number + random.draw_below(600));
      const std::string page = make_rows(std::exchange(next_number, end), end, kv::WriteKind::put);
      kv::visit_writes(page, [&](const kv::Write& write) {
        if (!written_keys.contains(std::string(write.key)))
          expected.emplace(write.key, write.value);
      });
      wait_for_callback([&](const auto& on_done) { store->load_rows(page, on_done); });
      store->set_loading(next_number < key_count);
    } else if (action == 10) {
      next_number = random.draw_below(key_count);
      std::string erasure;
      erase_range({format_key(next_number), format_key(key_count)}, erasure);
      store->apply_writes(erasure);
      store->set_loading(true);
    } else if (action < 20) {
      save_checkpoint(step);
    } else if (action == 20) {
      save_checkpoint(step);
      pins.clear();
      next_number = key_count;
      open_store();
      ASSERT_EQ(store->get_checkpoint().index, step);
      ASSERT_EQ(store->get_checkpoint().state, "state");
    } else if (action < 26) {
      pins.emplace_back(store->pin_rows(), expected);
      if (pins.size() > 4) pins.pop_front();
    }
    const kv::KeyRange range = random.draw_chance(0.03) ? all_keys : draw_range(400);
    ASSERT_NO_FATAL_FAILURE(check_rows(*store, expected, range)) << "step=" << step;
    if (pins.empty()) continue;
    const auto& [pin, pinned_rows] = pins[random.draw_below(pins.size())];
    ASSERT_NO_FATAL_FAILURE(check_rows(*pin, pinned_rows, range)) << "step=" << step;
  }
  EXPECT_EQ(failure_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededRunStoreTest, testing::Range(1, 4));

TEST_F(RunStoreTest, ErasureRemovesAnEarlierPageButNoLaterOne) {
  open_store();
  std::string erasure;
  kv::append_write(erasure, {kv::WriteKind::erase_range, format_key(0), format_key(20)});
  store->load_rows(make_rows(0, 10, kv::WriteKind::put), [] {});
  store->apply_writes(erasure);
  wait_for_callback(
      [&](const auto& on_done) { store->load_rows(make_rows(5, 8, kv::WriteKind::put), on_done); });
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 3);
}

TEST_F(RunStoreTest, HeadOfQueueIsRightInEarlierAndLaterPins) {
  open_store();
  store->apply_writes(make_rows(0, 3000, kv::WriteKind::put));
  const auto read_head = [this](const kv::RowReader& reader) {
    return scan_rows(reader, all_keys, kv::ScanOrder::ascending, 1).at(0).first;
  };
  const auto pin = store->pin_rows();
  for (std::uint64_t head = 300; head <= 900; head += 300) {
    store->apply_writes(make_rows(head - 300, head, kv::WriteKind::erase));
    for (int count = 0; count < 3; ++count) EXPECT_EQ(read_head(*store), format_key(head));
  }
  EXPECT_EQ(read_head(*pin), format_key(0));
  store->apply_writes(make_rows(7, 8, kv::WriteKind::put));
  EXPECT_EQ(read_head(*store), format_key(7));
}

TEST_F(RunStoreTest, ReplacedDeletedAndErasedRowsFreeTheirSpace) {
  constexpr std::uintmax_t row_bytes = 115;
  open_store();
  for (int count = 0; count < 30; ++count)
    store->apply_writes(make_rows(0, 8000, kv::WriteKind::put));
  EXPECT_LT(measure_files_after_merges(), 15 * 8000 * row_bytes);

  std::string erasure;
  kv::append_write(erasure, {kv::WriteKind::erase_range, format_key(10), format_key(7990)});
  store->apply_writes(erasure);
  EXPECT_LT(measure_files_after_merges(), 400 * row_bytes);
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 20);

  store->apply_writes(make_rows(10, 4010, kv::WriteKind::put));
  store->apply_writes(make_rows(10, 4010, kv::WriteKind::erase));
  EXPECT_LT(measure_files_after_merges(), 400 * row_bytes);
  EXPECT_EQ(scan_rows(*store, all_keys).size(), 20);
}

TEST_F(RunStoreTest, PartitionsOfAScanHaveEveryRowOnce) {
  store = open_run_store(get_store_path(), {}, get_post_function());
  for (std::uint64_t first = 0; first < 30'000; first += 3000)
    store->load_rows(make_rows(first, first + 3000, kv::WriteKind::put), [] {});
  save_checkpoint();
  std::vector<RowList> partitions(4);
  store->scan_partitions(all_keys, partitions.size(),
                         [&](std::size_t index, std::string_view key, std::string_view row) {
                           partitions.at(index).emplace_back(key, row);
                         });
  RowList rows;
  for (const RowList& partition : partitions) {
    EXPECT_GT(partition.size(), 4000);
    rows.insert(rows.end(), partition.begin(), partition.end());
  }
  EXPECT_EQ(rows.size(), 30'000);
  EXPECT_TRUE(rows == scan_rows(*store, all_keys));
}

// Each batch gives all rows one value.
TEST_F(RunStoreTest, PinsAreUnchangedByConcurrentWritesFlushesAndMerges) {
  constexpr std::size_t row_count = 200;
  open_store();
  std::mutex mutex;
  std::pair<std::shared_ptr<const kv::PinnedRows>, std::string> newest;  // Guarded by `mutex`.
  const auto write_rows = [&](const std::string& row) {
    std::string batch;
    for (std::uint64_t number = 0; number < row_count; ++number)
      kv::append_write(batch, {kv::WriteKind::put, format_key(number), row});
    store->apply_writes(std::move(batch));
    const std::lock_guard lock(mutex);
    newest = {store->pin_rows(), row};
  };
  write_rows("first");
  const auto read_rows = [&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::unique_lock lock(mutex);
      const auto [pin, expected_row] = newest;
      lock.unlock();
      const RowList rows = scan_rows(*pin, all_keys);
      ASSERT_EQ(std::ranges::count(rows, expected_row, &RowList::value_type::second), row_count);
      std::string row;
      ASSERT_TRUE(pin->read_row(format_key(row_count - 1), row) && row == expected_row);
    }
  };
  const std::jthread first_reader(read_rows);
  const std::jthread second_reader(read_rows);
  for (int count = 1; count <= 600; ++count) {
    write_rows(std::to_string(count));
    if (count % 20 == 0) save_checkpoint();
  }
}

TEST_F(RunStoreTest, DamagedBlockFailsTheReadButNotTheProcess) {
  open_store();
  store->apply_writes(make_rows(0, 300, kv::WriteKind::put));
  save_checkpoint();
  std::fstream(get_store_path() / "1.runs").seekp(50).write("damage", 6);
  std::string row;
  EXPECT_TRUE(store->read_row(format_key(299), row));
  EXPECT_EQ(failure_count, 0);
  EXPECT_THROW(store->read_row(format_key(0), row), Error);
  EXPECT_THROW(scan_rows(*store, all_keys), Error);
  EXPECT_EQ(failure_count, 2);
}

TEST_F(RunStoreTest, IncompleteDirectoryDoesNotOpen) {
  open_store();
  store->apply_writes(make_rows(0, 300, kv::WriteKind::put));
  save_checkpoint();
  std::filesystem::resize_file(get_store_path() / "1.runs", 1000);
  EXPECT_THROW(open_store(), Error);
  std::filesystem::remove(get_store_path() / "manifest");
  EXPECT_THROW(open_store(), Error);
}

TEST_F(RunStoreTest, SmallFilesOfSeparateKeySpacesAreMerged) {
  constexpr std::uint64_t key_space_count = 100;
  open_store();
  for (std::uint64_t index = 0; index < key_space_count; ++index) {
    const std::uint64_t number = index * keys_per_key_space;
    store->apply_writes(make_rows(number, number + 1, kv::WriteKind::put));
    save_checkpoint();
  }
  measure_files_after_merges();
  EXPECT_LT(std::ranges::distance(std::filesystem::directory_iterator(get_store_path())), 40);
  const kv::KeyRange range{format_key(0), format_key(key_space_count * keys_per_key_space)};
  EXPECT_EQ(scan_rows(*store, range).size(), key_space_count);
}

}  // namespace
}  // namespace interlock::storage
