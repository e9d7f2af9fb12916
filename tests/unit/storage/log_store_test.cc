#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>
#include <vector>

#include "base/random.h"
#include "storage/io/failure.h"
#include "storage/io/file.h"
#include "storage/log/segment.h"
#include "storage/log/segmented_log_store.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::storage {
namespace {

using testing::HasSubstr;

class LogStoreTest : public StorageFixture {
 protected:
  static constexpr std::size_t sector_bytes = 512;

  raft::RecoveredLog reopen_store() {
    store.reset();
    store = open_log_store(directory, {.initial_segment_bytes = 4096, .max_segment_bytes = 16384},
                           get_post_function());
    return store->take_recovered_log();
  }

  void append_entry(LogIndex index, std::string payload) {
    const raft::LogWrite write{.first_index = index,
                               .entries = {{1, std::make_shared<std::string>(std::move(payload))}}};
    wait_for_callback([&](const auto& on_done) { store->append(write, on_done); });
  }

  std::vector<raft::LogEntry> read_entries(LogIndex first, LogIndex last, std::size_t max_bytes) {
    std::vector<raft::LogEntry> result;
    wait_for_callback([&](const auto& on_done) {
      store->read_entries(first, last, max_bytes, [&, on_done](auto entries) {
        result = std::move(entries);
        on_done();
      });
    });
    return result;
  }

  std::vector<std::filesystem::path> list_segments() const {
    std::vector<std::filesystem::path> paths;
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory)) {
      if (path.extension() == ".segment") paths.push_back(path);
    }
    std::ranges::sort(paths);
    return paths;
  }

  // Writes `count` frames of one sector each, and closes the store.
  void write_small_frames(LogIndex count) {
    reopen_store();
    for (LogIndex index = 1; index <= count; ++index) append_entry(index, "entry");
    store.reset();
  }

  std::unique_ptr<raft::LogStore> store;
};

TEST_F(LogStoreTest, MatchesModelAcrossRestarts) {
  Random random(1);
  std::map<LogIndex, raft::LogEntry> expected;
  raft::HardState hard_state;
  LogIndex first_index = 1;
  LogIndex next_index = 1;
  reopen_store();
  for (int step = 0; step < 1500; ++step) {
    const std::uint64_t action = random.draw_below(100);
    if (action < 80) {
      raft::LogWrite write;
      if (random.draw_chance(0.1)) {
        write.hard_state = hard_state = {hard_state.term + 1, random.draw_below(5), true};
        next_index -= std::min(next_index - first_index, random.draw_below(20));
        expected.erase(expected.lower_bound(next_index), expected.end());
      }
      write.first_index = next_index;
      for (std::uint64_t count = 1 + random.draw_below(3); count > 0; --count) {
        const std::size_t size = random.draw_below(random.draw_chance(0.01) ? 1'500'000 : 700);
        write.entries.push_back({hard_state.term, std::make_shared<std::string>(size, step)});
        expected[next_index++] = write.entries.back();
      }
      store->append(write, [] {});
      continue;
    }
    wait_for_callback(
        [&](const auto& on_done) { store->append({.hard_state = hard_state}, on_done); });
    if (action < 86) {
      first_index += random.draw_below(next_index - first_index + 1);
      store->truncate_prefix(first_index);
    } else if (action < 87) {
      expected.clear();
      first_index = next_index = 1 + random.draw_below(2 * next_index);
      store->reset(next_index, [] {});
    } else if (action < 92) {
      const raft::RecoveredLog log = reopen_store();
      ASSERT_EQ(log.hard_state, hard_state);
      ASSERT_LE(log.first_index, first_index);
      ASSERT_EQ(log.first_index + log.terms.size(), next_index);
      for (LogIndex index = log.first_index; index < next_index; ++index) {
        ASSERT_EQ(log.terms[index - log.first_index], expected.at(index).term);
      }
    } else {
      for (LogIndex index = first_index; index < next_index;) {
        const auto entries = read_entries(index, next_index - 1, 5000);
        ASSERT_FALSE(entries.empty());
        for (const raft::LogEntry& entry : entries) {
          ASSERT_EQ(entry.term, expected.at(index).term);
          ASSERT_TRUE(*entry.payload == *expected.at(index++).payload);
        }
      }
    }
  }
}

TEST_F(LogStoreTest, RecoversConfigurationsUnlessReplacedOrReset) {
  const std::string payload = raft::encode_configuration({.voters = {1, 5}});
  write_small_frames(1);
  reopen_store();
  append_entry(2, payload);
  append_entry(3, payload);
  append_entry(3, "entry");
  EXPECT_THAT(reopen_store().configurations, testing::ElementsAre(testing::Pair(2, payload)));
  wait_for_callback([&](const auto& on_done) { store->reset(10, on_done); });
  EXPECT_TRUE(reopen_store().configurations.empty());
}

TEST_F(LogStoreTest, ReadStopsAtLastIndexAndByteLimit) {
  write_small_frames(10);
  reopen_store();
  EXPECT_EQ(read_entries(2, 4, 1000).size(), 3);
  EXPECT_EQ(read_entries(2, 9, 6).size(), 2);
}

TEST_F(LogStoreTest, TruncationBoundsDiskUse) {
  reopen_store();
  for (LogIndex index = 1; index <= 200; ++index) {
    append_entry(index, std::string(4000, 'x'));
    store->truncate_prefix(index);
  }
  read_entries(200, 200, 1);  // Runs after the removals.
  EXPECT_LE(list_segments().size(), 2);
  const raft::RecoveredLog log = reopen_store();
  EXPECT_EQ(log.first_index + log.terms.size(), 201);
}

TEST_F(LogStoreTest, AppendToEvictedSegmentReadsNothing) {
  const auto count_read_blocks = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_inblock;
  };
  constexpr std::size_t segment_bytes = 64 * page_bytes;
  const Segment segment(directory, {1, 1}, O_RDWR | O_CREAT);
  segment.get_file().write_at(0, std::string(segment_bytes, 'x'));
  segment.get_file().sync_data();
  proto::LogFrame frame;
  frame.add_payloads(std::string(1500, 'y'));
  segment.write_frame(0, frame);  // It loads the code.
  const int descriptor = open(segment.get_file().get_path().c_str(), O_RDONLY);
  ASSERT_EQ(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
  close(descriptor);

  const auto initial_count = count_read_blocks();
  for (std::uint64_t offset = 0; offset < segment_bytes;)
    offset = segment.write_frame(offset, frame);
  // The file system may read a little of its metadata. A block has 512 bytes.
  EXPECT_LT(count_read_blocks() - initial_count, segment_bytes / 512 / 4);
}

TEST_F(LogStoreTest, DiscardsLastFrameWhicheverSectorIsTorn) {
  write_small_frames(2);
  for (std::size_t torn_sector = 2; torn_sector < 6; ++torn_sector) {
    reopen_store();
    // A torn frame was never synced, so the end file has not recorded it.
    const std::string end_file = read_file(directory / "end");
    append_entry(3, std::string(3 * sector_bytes + 100, 'x'));
    store.reset();
    replace_file(directory / "end", end_file);
    File(list_segments()[0], O_WRONLY)
        .write_at(torn_sector * sector_bytes, std::string(sector_bytes, '\0'));
    EXPECT_EQ(reopen_store().terms.size(), 2);
  }
  append_entry(3, "replacement");
  EXPECT_EQ(reopen_store().terms.size(), 3);
  EXPECT_EQ(*read_entries(3, 3, 1).at(0).payload, "replacement");
}

TEST_F(LogStoreTest, ReportsCorruptionInEveryFrameButTheLast) {
  write_small_frames(10);  // The first segment has 8 frames.
  for (std::size_t frame = 0; frame < 9; ++frame) {
    for (const std::size_t offset_in_frame : {0, 17, 30}) {
      const File file(list_segments()[frame / 8], O_RDWR);
      const std::size_t offset = frame % 8 * sector_bytes + offset_in_frame;
      const std::string original = file.read_at(offset, 1);
      file.write_at(offset, std::string(1, static_cast<char>(original[0] ^ 1)));
      EXPECT_THAT(get_error_message([&] { reopen_store(); }), HasSubstr("log is damaged"));
      file.write_at(offset, original);
    }
  }
  EXPECT_EQ(reopen_store().terms.size(), 10);
}

TEST_F(LogStoreTest, ReportsMissingSegment) {
  write_small_frames(30);
  std::filesystem::remove(list_segments().at(1));
  EXPECT_THAT(get_error_message([&] { reopen_store(); }), HasSubstr("empty one"));
}

TEST_F(LogStoreTest, ReportsEveryLostSuffixOfDurableFrames) {
  write_small_frames(12);  // The second segment has 4 frames.
  const std::filesystem::path path = list_segments().at(1);
  const std::string intact = read_file(path);
  for (std::size_t size = 0; size < 4 * sector_bytes; size += sector_bytes) {
    for (const std::size_t zero_count : {std::size_t{0}, intact.size() - size}) {
      replace_file(path, intact.substr(0, size) + std::string(zero_count, '\0'));
      EXPECT_THAT(get_error_message([&] { reopen_store(); }), HasSubstr("had frame_number=12"));
    }
  }
  std::filesystem::remove(path);
  EXPECT_THAT(get_error_message([&] { reopen_store(); }), HasSubstr("had frame_number=12"));
  replace_file(path, intact);
  EXPECT_EQ(reopen_store().terms.size(), 12);
}

TEST_F(LogStoreTest, EndFileMayBeTornButNotMissing) {
  write_small_frames(3);
  for (const std::size_t offset : {std::size_t{0}, sector_bytes}) {
    File(directory / "end", O_WRONLY).write_at(offset, "torn");
    EXPECT_EQ(reopen_store().terms.size(), 3);
  }
  std::filesystem::remove(directory / "end");
  EXPECT_THAT(get_error_message([&] { reopen_store(); }), HasSubstr("may be incomplete"));
}

TEST_F(LogStoreTest, CorruptionAfterOpeningStopsProcess) {
  write_small_frames(3);
  const auto read_corrupt_entry = [&] {
    reopen_store();
    File(list_segments()[0], O_WRONLY).write_at(30, "?");
    read_entries(1, 1, 1);
  };
  EXPECT_EXIT(read_corrupt_entry(), testing::ExitedWithCode(storage_failure_exit_status),
              "checksum mismatch at offset=0");
}

TEST_F(LogStoreTest, FailedWriteStopsProcessAndKeepsDurableEntries) {
  write_small_frames(3);
  const auto exceed_file_size_limit = [&] {
    reopen_store();
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    std::signal(SIGXFSZ, SIG_IGN);
    append_entry(4, std::string(10000, 'x'));
  };
  EXPECT_EXIT(exceed_file_size_limit(), testing::ExitedWithCode(storage_failure_exit_status),
              "write of .* failed: .* restart the node");
  EXPECT_EQ(reopen_store().terms.size(), 3);
}

TEST(FileTest, FullDiskHasItsOwnError) {
  try {
    File("/dev/full", O_WRONLY).write_at(0, "x");
    FAIL() << "the write succeeded";
  } catch (const Error& error) {
    EXPECT_EQ(error.code, error_code::disk_full);
    EXPECT_THAT(error.message, HasSubstr("Free disk space"));
  }
}

}  // namespace
}  // namespace interlock::storage
