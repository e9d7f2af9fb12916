// Restores of a site under survival "standby", whose commits can follow a larger closed timestamp.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/archive_replay.h"
#include "cli/backup/recovery_target.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"
#include "support/memory_row_store.h"
#include "support/temporary_directory.h"
#include "txn/protocol.h"

namespace interlock::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each entry's closed timestamp is also its proposal time, in microseconds.
class RestoreToTimeTest : public testing::Test {
 protected:
  RestoreToTimeTest() {
    open_archive_manifest(directory_.get_path(), 1);
    start_file();
  }

  static TransactionId make_id(std::uint64_t number) { return make_transaction_id(1, 1, number); }

  void start_file() { writer_.emplace(directory_.get_path(), 1); }

  void append_entry(std::uint64_t time_us) {
    entry_.set_format_version(to_integer(ClusterVersion::v5));
    entry_.set_closed_timestamp(time_us);
    entry_.set_proposal_time_us(static_cast<std::int64_t>(time_us));
    proto::LogPage page;
    *page.mutable_start() = position_;
    position_.set_index(position_.index() + 1);
    position_.set_term(term_);
    proto::LogPage::Entry& archived = *page.add_entries();
    *archived.mutable_position() = position_;
    archived.set_payload(serialize_message(entry_));
    if (writer_) writer_->append_page(page);
    state_.apply_entry(entry_, {});
    entry_.Clear();
  }

  void take_backup(std::uint64_t time_us) {
    entry_.add_records()->set_backup_id(1);
    append_entry(time_us);
    backup_ = {{position_.index(), position_.term(), state_.capture_state()()}, rows_.get_rows()};
  }

  void add_intent(std::uint64_t number, std::uint64_t min_timestamp) {
    proto::Intent& intent = *entry_.add_records()->mutable_standby()->mutable_intent();
    intent.set_transaction_id(to_integer(make_id(number)));
    intent.set_min_timestamp(min_timestamp);
  }

  // The transaction writes the key `number`.
  void prepare_transaction(std::uint64_t number, std::uint64_t time_us) {
    proto::PrepareRecord& prepare = *entry_.add_records()->mutable_prepare();
    prepare.set_transaction_id(to_integer(make_id(number)));
    prepare.set_vote_time(time_us);
    kv::append_write(*prepare.mutable_writes(), {kv::WriteKind::put, std::to_string(number), "x"});
    add_intent(number, time_us);
    append_entry(time_us);
  }

  void add_decision(std::uint64_t number, std::uint64_t timestamp) {
    proto::DecisionRecord& decision = *entry_.add_records()->mutable_decision();
    decision.set_transaction_id(to_integer(make_id(number)));
    decision.set_is_committed(timestamp != 0);
    decision.set_timestamp(timestamp);
  }

  void commit_transaction(std::uint64_t number, std::uint64_t timestamp, std::uint64_t time_us) {
    add_decision(number, timestamp);
    proto::CommitRecord& commit = *entry_.add_records()->mutable_commit();
    commit.set_transaction_id(to_integer(make_id(number)));
    commit.set_timestamp(timestamp);
    append_entry(time_us);
  }

  RecoveryTarget find_target(WallTime time) const {
    return find_recovery_target(directory_.get_path(), SiteSet{1}, time);
  }
  RecoveryTarget find_target(std::int64_t time_us) const {
    return find_target(WallTime(Duration(time_us)));
  }

  std::vector<std::string> restore_keys(const RecoveryTarget& target) {
    support::MemoryRowStore restored_rows(backup_, environment_);
    replay_archive(target, 1, restored_rows, [] {});
    std::vector<std::string> keys;
    for (const auto& [key, row] : restored_rows.get_rows()) keys.push_back(key);
    return keys;
  }

  const support::TemporaryDirectory directory_;
  Random random_{1};
  const support::DiskEnvironment environment_{{}, {}, random_};
  support::RowContents disk_;
  support::RowContents backup_;
  support::MemoryRowStore rows_{disk_, environment_};
  site::ReplicatedState state_{rows_, {}};
  std::optional<ArchiveWriter> writer_;
  proto::EntryPayload entry_;
  proto::LogPosition position_;
  Term term_ = 1;
};

TEST_F(RestoreToTimeTest, ReplaysCommitThatFollowsClosedTarget) {
  take_backup(100);
  prepare_transaction(1, 110);
  prepare_transaction(2, 120);
  append_entry(200);
  commit_transaction(1, 130, 210);
  commit_transaction(2, 140, 230);
  append_entry(300);
  const RecoveryTarget target = find_target(220);
  EXPECT_EQ(target.timestamp, 139);
  EXPECT_THAT(restore_keys(target), ElementsAre("1"));
}

TEST_F(RestoreToTimeTest, ReplaysCommitOfIntentInBackup) {
  prepare_transaction(1, 90);
  take_backup(100);
  append_entry(110);
  append_entry(200);
  commit_transaction(1, 130, 210);
  EXPECT_THAT(restore_keys({directory_.get_path(), 150}), ElementsAre("1"));
}

TEST_F(RestoreToTimeTest, TargetPrecedesLateCommitOfIntentInEarlierFile) {
  take_backup(100);
  prepare_transaction(1, 110);
  start_file();
  append_entry(150);
  append_entry(200);
  commit_transaction(1, 130, 210);
  const RecoveryTarget target = find_target(160);
  EXPECT_EQ(target.timestamp, 129);
  EXPECT_THAT(restore_keys(target), IsEmpty());
}

TEST_F(RestoreToTimeTest, TargetPrecedesLateCommitOfIntentBeforeArchive) {
  writer_.reset();
  prepare_transaction(1, 90);
  start_file();
  take_backup(100);
  append_entry(110);
  append_entry(200);
  commit_transaction(1, 130, 210);
  const RecoveryTarget target = find_target(160);
  EXPECT_EQ(target.timestamp, 129);
  EXPECT_THAT(restore_keys(target), IsEmpty());
}

TEST_F(RestoreToTimeTest, LatestTargetPrecedesOpenIntent) {
  take_backup(100);
  prepare_transaction(1, 110);
  commit_transaction(1, 120, 130);
  prepare_transaction(2, 140);
  start_file();
  append_entry(200);
  const RecoveryTarget target = find_target(WallTime::max());
  EXPECT_EQ(target.timestamp, 139);
  EXPECT_THAT(restore_keys(target), ElementsAre("1"));
}

TEST_F(RestoreToTimeTest, WithdrawnAndReplacedIntentsDoNotLimitTarget) {
  take_backup(100);
  prepare_transaction(1, 110);
  prepare_transaction(2, 120);
  add_intent(1, 0);
  add_decision(1, 0);
  add_intent(2, 180);
  append_entry(200);
  const RecoveryTarget target = find_target(WallTime::max());
  EXPECT_EQ(target.timestamp, 179);
  EXPECT_THAT(restore_keys(target), IsEmpty());
}

// The previous primary may have acknowledged the transaction at any time after 150.
TEST_F(RestoreToTimeTest, ReportedTimePrecedesOmittedCommitOfInheritedIntent) {
  take_backup(100);
  prepare_transaction(1, 110);
  append_entry(150);
  term_ = txn::get_first_term(1);
  append_entry(3000);
  start_file();
  append_entry(3100);
  commit_transaction(1, 130, 3200);
  append_entry(3300);
  for (const std::int64_t time_us : {2000, 3150}) {
    const RecoveryTarget target = find_target(time_us);
    EXPECT_EQ(target.time, WallTime(149us));
    EXPECT_THAT(restore_keys(target), IsEmpty());
  }
  const RecoveryTarget target = find_target(3250);
  EXPECT_EQ(target.time, WallTime(3250us));
  EXPECT_THAT(restore_keys(target), ElementsAre("1"));
}

}  // namespace
}  // namespace interlock::cli
