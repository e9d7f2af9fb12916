#include "site/change_filter.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include "base/serialization.h"
#include "kv/write_batch.h"
#include "mirror/standby_batches.h"
#include "proto/records.pb.h"

namespace interlock::site {
namespace {

std::string make_put(std::string_view row, std::string_view key = "key") {
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::put, key, row});
  return batch;
}

TEST(ChangeFilterTest, MergedTransactionsKeepTheOrderOfTheirWrites) {
  proto::EntryPayload entry;
  const auto add_prepare = [&](std::uint64_t id, std::string_view row) {
    proto::PrepareRecord& prepare = *entry.add_records()->mutable_prepare();
    prepare.set_transaction_id(id);
    prepare.set_writes(make_put(row));
  };
  const auto add_decision = [&](std::uint64_t id, bool is_committed) {
    proto::DecisionRecord& decision = *entry.add_records()->mutable_decision();
    decision.set_transaction_id(id);
    decision.set_is_committed(is_committed);
  };
  add_prepare(2, "second");
  add_prepare(3, "aborted");
  add_prepare(4, "undecided");
  entry.add_records()->mutable_commit()->set_writes(make_put("first"));
  add_decision(3, false);
  add_decision(2, true);
  add_decision(1, true);
  entry.add_records()->mutable_commit()->set_writes(make_put("last"));

  ASSERT_TRUE(parse_message(mirror::merge_transactions(serialize_message(entry)), entry));
  ASSERT_EQ(entry.records_size(), 4);
  EXPECT_EQ(entry.records(0).commit().writes(), make_put("first") + make_put("second"));
  EXPECT_EQ(entry.records(1).decision().transaction_id(), 1);
  EXPECT_EQ(entry.records(2).commit().writes(), make_put("last"));
  EXPECT_EQ(entry.records(3).prepare().transaction_id(), 4);
}

// The sizes cross each length of a varint, and the generated classes encode what is expected.
TEST(ChangeFilterTest, FilteredEntryHasOnlyWhatConcernsTheKeySpaces) {
  const std::string kept_key = kv::encode_key_space(7) + "kept";
  const std::string other_key = kv::encode_key_space(8) + "other";
  for (const std::size_t first_size : {0, 16'300}) {
    for (std::size_t size = first_size; size < first_size + 140; ++size) {
      const auto make_entry = [&](bool is_filtered) {
        const std::string kept = make_put(std::string(size, 'x'), kept_key);
        const std::string other = is_filtered ? "" : make_put("y", other_key);
        proto::EntryPayload entry;
        proto::PrepareRecord& prepare = *entry.add_records()->mutable_prepare();
        prepare.set_transaction_id(1);
        prepare.set_vote_time(std::uint64_t{1} << size % 64);
        prepare.set_writes(other + kept);
        proto::LoggedLocks locks;
        locks.add_reservations()->set_key(kept_key);
        proto::DecisionRecord& decision = *entry.add_records()->mutable_decision();
        decision.set_transaction_id(2);
        decision.set_is_committed(size % 2 == 0);
        decision.set_counter_writes(other);
        proto::CommitRecord& commit = *entry.add_records()->mutable_commit();
        commit.set_transaction_id(3);
        commit.set_timestamp(size);
        commit.set_writes(absl::StrCat(kept, other, make_put("z", kept_key), other));
        entry.set_closed_timestamp(300);
        entry.add_held_timestamps(200);
        if (!is_filtered) {
          locks.add_reservations()->set_key(other_key);
          locks.add_version_keys(kept_key);
          commit.add_results("result");
          entry.add_records()->mutable_commit()->set_writes(other);
          entry.add_records()->mutable_prepare()->set_writes(other);
          entry.add_records()->set_clock_bound(5);
          entry.add_records();
          entry.add_acknowledged_ids(4);
        }
        prepare.set_locks(serialize_message(locks));
        return serialize_message(entry);
      };
      mirror::EntryTimestamps timestamps;
      std::string filtered = filter_entries(
          std::array{std::make_shared<const std::string>(make_entry(false))}, {7}, timestamps);
      mirror::append_timestamps(filtered, timestamps);
      proto::EntryPayload entry;
      ASSERT_TRUE(parse_message(filtered, entry)) << "size=" << size;
      ASSERT_TRUE(serialize_message(entry) == make_entry(true)) << "size=" << size;
    }
  }
}

}  // namespace
}  // namespace interlock::site
