#include "site/change_filter.h"

#include <gtest/gtest.h>

#include "kv/write_batch.h"

namespace interlock::site {
namespace {

std::string make_put(std::string_view row) {
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::put, "key", row});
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

  merge_transactions(entry);
  ASSERT_EQ(entry.records_size(), 4);
  EXPECT_EQ(entry.records(0).commit().writes(), make_put("first") + make_put("second"));
  EXPECT_EQ(entry.records(1).decision().transaction_id(), 1);
  EXPECT_EQ(entry.records(2).commit().writes(), make_put("last"));
  EXPECT_EQ(entry.records(3).prepare().transaction_id(), 4);
}

}  // namespace
}  // namespace interlock::site
