#include "txn/participant/operation_run.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "kv/write_batch.h"

namespace interlock::txn {
namespace {

using kv::Access;
using kv::TransactionView;
using testing::ElementsAre;

// Its rows are the store, and `body` is every operation.
class OperationRunTest : public testing::Test, public kv::RowReader, public kv::OperationExecutor {
 public:
  bool read_row(std::string_view key, std::string& row) const override {
    const auto found = stored_rows.find(key);
    if (found != stored_rows.end()) row = found->second;
    return found != stored_rows.end();
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    std::vector<std::pair<std::string, std::string>> rows(stored_rows.lower_bound(range.begin),
                                                          stored_rows.lower_bound(range.end));
    if (order == kv::ScanOrder::descending) std::ranges::reverse(rows);
    for (const auto& [key, row] : rows) {
      if (!visitor(key, row)) return;
    }
  }
  void scan_partitions(const kv::KeyRange&, std::size_t, kv::PartitionVisitor) const override {}
  const kv::WriteTracker* get_write_tracker() const override { return &write_tracker; }

  proto::OperationResult execute_operation(const kv::OperationView&,
                                           TransactionView& view) override {
    body(view);
    return {};
  }
  std::optional<std::int64_t> get_counter(std::string_view, std::uint32_t) const override {
    return {};
  }
  void apply_update(std::string&, std::string_view, const kv::CommitStamp&,
                    kv::ColumnMask) const override {}
  kv::KeyDescription describe_key(std::string_view, const RowReader&) override { return {}; }

  OperationRun run_inline() {
    return run_operation_inline({}, workspace, committed_rows, *this, turn_budget);
  }
  OperationRun run_on_worker() { return run_operation_on_store({}, workspace, *this, *this); }

  void acquire_missing_locks(const OperationRun& run) {
    for (const proto::Lock& lock : run.missing_locks) {
      workspace.locks.add_lock(lock.key(), lock.end_key(), Access::shared);
    }
  }
  void apply_write(const std::string& key, const std::string& row) {
    write_tracker.record_write(key);
    stored_rows[key] = row;
    write_tracker.finish_batch();
  }
  // Returns the missing lock of a scan of [a, z) that ends at `last_key`, or "".
  std::string find_leading_lock(kv::ScanOrder order, std::string_view last_key) {
    body = [&](TransactionView& view) {
      view.scan_leading_rows({"a", "z"}, Access::shared, order,
                             [&](std::string_view key, auto row) {
                               if (row == "error")
                                 throw Error(error_code::internal_error, "the row is invalid");
                               return key != last_key;
                             });
    };
    const OperationRun run = run_on_worker();
    return run.missing_locks.empty()
               ? ""
               : run.missing_locks[0].key() + "-" + run.missing_locks[0].end_key();
  }

  kv::WriteTracker write_tracker;
  std::map<std::string, std::string, std::less<>> stored_rows = {
      {"b", "1"}, {"d", "2"}, {"f", "3"}};
  CommittedRows committed_rows{*this};
  Workspace workspace;
  kv::Work turn_budget = max_inline_work_per_turn;
  std::function<void(TransactionView&)> body;
  std::string row_buffer;
};

TEST_F(OperationRunTest, UnlockedReadsAreCurrentUntilTheirRowsChange) {
  body = [&](TransactionView& view) {
    for (const char* key : {"a", "b"}) view.read_row(key, Access::shared, row_buffer);
  };
  const OperationRun run = run_on_worker();
  ASSERT_EQ(run.missing_locks.size(), 2);
  ASSERT_TRUE(run.can_be_validated);
  acquire_missing_locks(run);
  EXPECT_TRUE(are_reads_current(run, workspace.locks, committed_rows));

  for (const kv::Write& write :
       {kv::Write{kv::WriteKind::put, "a", ""}, kv::Write{kv::WriteKind::put, "b", "changed"},
        kv::Write{kv::WriteKind::erase, "b", ""}}) {
    std::string batch;
    kv::append_write(batch, write);
    CommittedRows changed_rows(*this);
    changed_rows.add_writes(batch, 1);
    EXPECT_FALSE(are_reads_current(run, workspace.locks, changed_rows))
        << write.key << "=" << write.value;
  }
}

TEST_F(OperationRunTest, RunThatSkippedAScanIsRepeated) {
  body = [](TransactionView& view) {
    view.scan_rows({"a", "z"}, Access::shared, kv::ScanOrder::ascending,
                   [](auto, auto) { return true; });
  };
  EXPECT_FALSE(run_on_worker().can_be_validated);
}

TEST_F(OperationRunTest, RunWithLargeUnlockedReadsIsRepeatedAfterAWriteToItsKeySpace) {
  stored_rows["b"].resize(1 << 20);
  body = [&](TransactionView& view) { view.read_row("b", Access::shared, row_buffer); };
  EXPECT_FALSE(run_inline().can_be_validated);
  const OperationRun run = run_on_worker();
  ASSERT_TRUE(run.can_be_validated);
  acquire_missing_locks(run);
  apply_write("d", "in another key space");
  EXPECT_TRUE(are_reads_current(run, workspace.locks, committed_rows));
  apply_write("b", "changed");
  EXPECT_FALSE(are_reads_current(run, workspace.locks, committed_rows));
}

TEST_F(OperationRunTest, BatchOfReadsLocksAbsentKeysAndNoneAfterItsEnd) {
  body = [](TransactionView& view) {
    view.read_rows(std::vector<std::string_view>{"d", "a", "b", "f"}, Access::shared,
                   [](std::string_view key, auto) { return key != "b"; });
  };
  std::string locked_keys;
  for (const proto::Lock& lock : run_on_worker().missing_locks) locked_keys += lock.key();
  EXPECT_EQ(locked_keys, "dab");
}

TEST_F(OperationRunTest, LeadingScanLocksOnlyTheKeysThatItPassed) {
  using namespace std::string_literals;
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::ascending, "d"), "a-d\0"s);
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::descending, "d"), "d-z");
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::ascending, "absent"), "a-z");
  workspace.locks.add_lock("a", "e", Access::shared);
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::ascending, "d"), "");
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::ascending, "f"), "a-f\0"s);
  stored_rows["f"] = "error";
  EXPECT_EQ(find_leading_lock(kv::ScanOrder::ascending, "f"), "a-z");
}

TEST_F(OperationRunTest, LeadingScanIsRepeatedAfterAPhantom) {
  body = [](TransactionView& view) {
    view.scan_leading_rows({"keyspace", "keyspace9"}, Access::shared, kv::ScanOrder::ascending,
                           [](auto, auto) { return false; });
  };
  apply_write("keyspace5", "");
  const OperationRun run = run_on_worker();
  ASSERT_TRUE(run.can_be_validated);
  acquire_missing_locks(run);
  EXPECT_TRUE(are_reads_current(run, workspace.locks, committed_rows));

  std::string batch;
  kv::append_write(batch, {kv::WriteKind::put, "keyspace1", ""});
  committed_rows.add_writes(batch, 1);
  EXPECT_FALSE(are_reads_current(run, workspace.locks, committed_rows));
  apply_write("keyspace1", "");
  committed_rows.remove_applied_writes(1);
  EXPECT_FALSE(are_reads_current(run, workspace.locks, committed_rows));
}

TEST_F(OperationRunTest, CostlyRunMovesToAWorkerBeforeItDoesTheWork) {
  bool has_worked = false;
  body = [&](TransactionView& view) {
    view.charge_work(10ms);
    has_worked = true;
  };
  EXPECT_TRUE(run_inline().needs_worker);
  EXPECT_FALSE(has_worked);
  EXPECT_FALSE(run_on_worker().error);
  EXPECT_TRUE(has_worked);

  workspace.is_aborted = true;
  EXPECT_TRUE(run_on_worker().error);
}

TEST_F(OperationRunTest, CheapRunsShareTheBudgetOfATurn) {
  body = [](TransactionView& view) { view.charge_work(1ms); };
  for (int index = 0; index < max_inline_work_per_turn / 1ms; ++index) {
    ASSERT_FALSE(run_inline().needs_worker);
  }
  EXPECT_TRUE(run_inline().needs_worker);
}

TEST_F(OperationRunTest, ScanMergesOwnWritesInBothOrders) {
  workspace.locks.add_lock("a", "z", Access::exclusive);
  workspace.writes.set_row("a", "outside");
  workspace.writes.set_row("c", "old");
  workspace.writes.set_row("d", std::nullopt);
  workspace.writes.set_row("h", "outside");
  std::vector<std::string> visited;
  body = [&](TransactionView& view) {
    view.put_row("c", "new");
    view.put_row("g", "4");
    for (const auto order : {kv::ScanOrder::ascending, kv::ScanOrder::descending}) {
      view.scan_rows({"b", "h"}, Access::shared, order, [&](auto key, auto row) {
        visited.push_back(std::string(key).append(row));
        return true;
      });
    }
  };
  ASSERT_TRUE(run_on_worker().missing_locks.empty());
  EXPECT_THAT(visited, ElementsAre("b1", "cnew", "f3", "g4", "g4", "f3", "cnew", "b1"));
}

}  // namespace
}  // namespace interlock::txn
