#include "mvcc/version_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "base/random.h"
#include "base/serialization.h"
#include "support/memory_row_store.h"

namespace interlock::mvcc {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Rows = std::map<std::string, std::string>;

// A row is a decimal counter.
class CounterExecutor final : public kv::OperationExecutor {
 public:
  proto::OperationResult execute_operation(const kv::OperationView&,
                                           kv::TransactionView&) override {
    return {};
  }
  std::optional<std::int64_t> get_counter(std::string_view, std::uint32_t) const override {
    return std::nullopt;
  }
  void apply_update(std::string& row, std::string_view update, const kv::CommitStamp&,
                    kv::ColumnMask) const override {
    for (const kv::CounterDelta& change : kv::list_deltas(update))
      add_to_counter(row, change.delta);
  }
  static void add_to_counter(std::string& row, std::int64_t delta) {
    row = std::to_string(std::stoll(row) + delta);
  }
  kv::KeyDescription describe_key(std::string_view, const kv::RowReader&) override { return {}; }
};

std::string make_write(kv::WriteKind kind, std::string_view key, std::string_view value = {}) {
  std::string batch;
  kv::append_write(batch, {kind, key, value});
  return batch;
}

std::string make_delta(const std::string& key, std::int64_t delta) {
  proto::LoggedLocks locks;
  locks.add_reservations()->set_key(key);
  locks.mutable_reservations(0)->add_changes()->set_delta(delta);
  return serialize_message(locks);
}

class VersionStoreTest : public testing::Test {
 protected:
  VersionStoreTest() { versions.start_history(now); }

  TransactionId make_id(SiteId home_site = 2) {
    return make_transaction_id(home_site, 1, ++id_count);
  }

  void finish_entry(Duration elapsed = 0s, const std::vector<std::uint64_t>& held_timestamps = {}) {
    now += elapsed;
    versions.finish_entry(0, held_timestamps, now);
  }

  void commit_row(LogicalTime timestamp, std::string_view key, std::string_view row) {
    versions.commit_writes(make_id(1), timestamp, make_write(kv::WriteKind::put, key, row));
    finish_entry(100ms);
  }

  // Checks that all the ways to read agree.
  Rows read_rows(LogicalTime timestamp) {
    const auto snapshot = versions.create_snapshot({timestamp}, executor);
    if (!snapshot) return {{"unreadable", ""}};
    std::vector<std::pair<std::string, std::string>> ascending;
    std::vector<std::pair<std::string, std::string>> descending;
    for (auto* list : {&ascending, &descending}) {
      snapshot->scan_rows(all_keys,
                          list == &ascending ? kv::ScanOrder::ascending : kv::ScanOrder::descending,
                          [&](std::string_view key, std::string_view row) {
                            list->emplace_back(key, row);
                            return true;
                          });
    }
    Rows partitioned;
    snapshot->scan_partitions(all_keys, 3,
                              [&](std::size_t, std::string_view key, std::string_view row) {
                                EXPECT_TRUE(partitioned.emplace(key, row).second);
                              });
    EXPECT_THAT(ascending, testing::ElementsAreArray(partitioned));
    EXPECT_THAT(descending, testing::ElementsAreArray(partitioned.rbegin(), partitioned.rend()));
    for (char key = 'a'; key < 'z'; ++key) {
      std::string row;
      const auto expected = partitioned.find({key});
      EXPECT_EQ(snapshot->read_row({&key, 1}, row) ? row : "absent",
                expected == partitioned.end() ? "absent" : expected->second);
    }
    return partitioned;
  }

  static std::vector<LogicalTime> list_conflicts(const Snapshot& snapshot, KeySpan span) {
    std::vector<LogicalTime> votes;
    snapshot.visit_conflicts(
        span, [&](const Version& version, std::string_view) { votes.push_back(version.vote); });
    return votes;
  }

  const kv::KeyRange all_keys{"a", "z"};
  Random random{1};
  support::RowContents disk;
  support::DiskEnvironment disk_environment{nullptr, nullptr, random};
  support::MemoryRowStore rows{disk, disk_environment};
  CounterExecutor executor;
  VersionStore versions{rows, {.max_recent_bytes = 4 << 20, .max_held_bytes = 1 << 20}};
  TimePoint now;
  std::uint64_t id_count = 0;
};

// Each group of transactions is logged in a random order. Those that share a key only add to it.
TEST_F(VersionStoreTest, SnapshotHasExactlyTheCommitsUpToItsTimestamp) {
  std::vector<Rows> expected(1);  // By timestamp.
  for (int group = 0; group < 60; ++group) {
    std::map<std::uint64_t, std::function<void()>> records;
    std::map<std::string, bool> is_reserved;
    for (int count = 0; count < 6; ++count) {
      const std::string key(1, static_cast<char>('a' + random.draw_below(8)));
      const bool reserves = expected.back().contains(key) && random.draw_chance(0.7);
      if (const auto [entry, is_new] = is_reserved.emplace(key, reserves);
          !is_new && !(reserves && entry->second)) {
        continue;
      }
      const LogicalTime timestamp = expected.size();
      Rows& state = expected.emplace_back(Rows(expected.back()));
      const auto value = static_cast<std::int64_t>(random.draw_below(1000));
      kv::SealedWrites sealed;
      if (reserves) {
        CounterExecutor::add_to_counter(state[key], value);
        sealed.locks = make_delta(key, value);
      } else if (random.draw_chance(0.3)) {
        state.erase(key);
        sealed.writes = make_write(kv::WriteKind::erase, key);
      } else {
        sealed.writes = make_write(kv::WriteKind::put, key, state[key] = std::to_string(value));
      }
      records[random.draw_bits()] = [=, this]() mutable {
        std::string counter_writes;
        if (std::string row; reserves && rows.read_row(key, row)) {
          CounterExecutor::add_to_counter(row, value);
          counter_writes = make_write(kv::WriteKind::put, key, row);
        }
        const TransactionId id = make_id();
        if (timestamp < versions.get_max_timestamp() || random.draw_chance(0.5)) {
          versions.add_prepare(id, timestamp - 1, sealed);
          return versions.commit_prepared(id, timestamp, counter_writes);
        }
        versions.commit_writes(id, timestamp, counter_writes + sealed.writes);
      };
    }
    for (const auto& [order, apply_record] : records) {
      apply_record();
      finish_entry(20ms);
    }
  }
  for (std::size_t timestamp = 0; timestamp < expected.size(); ++timestamp) {
    ASSERT_EQ(read_rows(timestamp), expected[timestamp]) << "timestamp=" << timestamp;
  }
}

TEST_F(VersionStoreTest, PrepareConflictsWithReadsFromItsVoteOn) {
  const TransactionId id = make_id();
  versions.add_prepare(id, 10,
                       {make_write(kv::WriteKind::erase_range, "m", "p"), make_delta("b", 1)});
  versions.finish_entry(50, {}, now);
  EXPECT_EQ(versions.get_resolved_timestamp(), 9);
  EXPECT_THAT(list_conflicts(*versions.create_snapshot({9}, executor), {"a", "z"}), IsEmpty());

  const auto snapshot = versions.create_snapshot({10}, executor);
  versions.abort_prepared(id);
  finish_entry();
  EXPECT_THAT(list_conflicts(*snapshot, {"b"}), ElementsAre(10));
  EXPECT_THAT(list_conflicts(*snapshot, {"n"}), ElementsAre(10));
  EXPECT_THAT(list_conflicts(*snapshot, {"c", "m"}), IsEmpty());
  EXPECT_THAT(list_conflicts(*versions.create_snapshot({10}, executor), {"b"}), IsEmpty());
  EXPECT_EQ(versions.get_resolved_timestamp(), 50);
}

TEST_F(VersionStoreTest, LaterCommitIsUncertainUnlessItsVoteOrHomeSiteRulesThatOut) {
  const TransactionId id = make_id(3);
  versions.add_prepare(id, 10, {make_write(kv::WriteKind::put, "b", "1")});
  versions.commit_prepared(id, 30, "");
  finish_entry();
  const auto list_for = [&](const ReadPoint& point) {
    return list_conflicts(*versions.create_snapshot(point, executor), {"b"});
  };
  EXPECT_THAT(list_for({5, 10}), ElementsAre(10));
  EXPECT_THAT(list_for({20, 9}), IsEmpty());
  EXPECT_THAT(list_for({20, 10, 1 << 3}), IsEmpty());
  EXPECT_THAT(list_for({30, 10}), IsEmpty());
}

TEST_F(VersionStoreTest, OnlyAHeldTimestampOutlivesTheRetention) {
  commit_row(10, "a", "1");
  const TransactionId id = make_id();
  versions.add_prepare(id, 15, {make_write(kv::WriteKind::put, "b", "2")});
  for (std::uint64_t timestamp = 100; timestamp < 700; ++timestamp) {
    commit_row(timestamp, "a", "3");
    finish_entry(0s, {20});
  }
  versions.commit_prepared(id, 18, "");
  finish_entry();
  EXPECT_EQ(read_rows(20), (Rows{{"a", "1"}, {"b", "2"}}));
  EXPECT_FALSE(versions.can_read(21));
  finish_entry(60s);  // The node was paused, and a later entry may still renew the hold.
  EXPECT_TRUE(versions.can_read(20));
  for (int second = 0; second < 11; ++second) finish_entry(1s);
  EXPECT_FALSE(versions.can_read(20));
}

TEST_F(VersionStoreTest, MemoryLimitsEndTheOldestHistoryFirst) {
  const std::string large_row(1 << 20, '1');
  for (std::uint64_t timestamp = 1; timestamp <= 8; ++timestamp)
    commit_row(timestamp, "a", large_row);
  EXPECT_FALSE(versions.can_read(3));
  EXPECT_EQ(read_rows(6).at("a").size(), large_row.size());

  const TransactionId id = make_id();
  versions.add_prepare(id, 20, {make_write(kv::WriteKind::put, "b", large_row)});
  finish_entry(0s, {10, 30});
  versions.commit_prepared(id, 25, "");
  commit_row(40, "c", "1");
  finish_entry(11s, {10, 30});
  EXPECT_FALSE(versions.can_read(30));
}

TEST_F(VersionStoreTest, ViewIgnoresLaterEntries) {
  versions.set_log_index(7);
  commit_row(10, "a", "1");
  const auto view = versions.get_view();
  versions.add_prepare(make_id(), 11, {make_write(kv::WriteKind::put, "a", "3")});
  versions.commit_writes(make_id(1), 12, make_write(kv::WriteKind::put, "a", "2"));
  finish_entry();
  const ReadPoint point{10, UINT64_MAX};
  EXPECT_THAT(list_conflicts(*versions.create_snapshot(point, executor), {"a"}),
              ElementsAre(11, 12));
  EXPECT_THAT(list_conflicts(*view->create_snapshot(point, executor), {"a"}), IsEmpty());
  std::string row;
  EXPECT_TRUE(view->create_snapshot({12}, executor)->read_row("a", row));
  EXPECT_EQ(row, "1");
  EXPECT_EQ(view->get_log_index(), 7);
}

TEST_F(VersionStoreTest, ConcurrentReadersFindExactlyTheCommitsOfTheirViews) {
  constexpr std::uint64_t commit_count = 600;
  const auto read_views = [&] {
    for (std::uint64_t seen_count = 0; seen_count < commit_count;) {
      const auto view = versions.get_view();
      seen_count = view->get_max_timestamp();
      const auto snapshot = view->create_snapshot({0, UINT64_MAX}, executor);
      ASSERT_EQ(snapshot->find_conflicts({"a"}).size(), seen_count / 2);
      ASSERT_EQ(snapshot->find_conflicts({"a", "z"}).size(), seen_count);
    }
  };
  const std::jthread first_reader(read_views);
  const std::jthread second_reader(read_views);
  for (std::uint64_t timestamp = 1; timestamp <= commit_count; ++timestamp) {
    versions.commit_writes(make_id(1), timestamp,
                           make_write(kv::WriteKind::put, timestamp % 2 == 0 ? "a" : "b", "1"));
    finish_entry(10ms);
    std::this_thread::yield();
  }
}

TEST_F(VersionStoreTest, ClosedTimeIsNeverTooLate) {
  const TimePoint start_time = now;
  for (std::uint64_t timestamp = 10; timestamp <= 30; timestamp += 10) {
    versions.set_clock_sample({timestamp, now});
    commit_row(timestamp, "a", "1");
  }
  EXPECT_EQ(versions.get_view()->get_closed_time(9), std::nullopt);
  EXPECT_EQ(versions.get_view()->get_closed_time(29), start_time + 100ms);
  EXPECT_EQ(versions.get_view()->get_closed_time(99), start_time + 200ms);
}

TEST_F(VersionStoreTest, DiscardedHistoryCannotBeRead) {
  commit_row(10, "a", "1");
  finish_entry(0s, {10});
  versions.discard_history(50);
  commit_row(50, "a", "2");
  EXPECT_EQ(read_rows(10), (Rows{{"unreadable", ""}}));
  EXPECT_EQ(read_rows(50), (Rows{{"a", "2"}}));
}

}  // namespace
}  // namespace interlock::mvcc
