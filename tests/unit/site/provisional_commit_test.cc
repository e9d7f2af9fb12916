#include <gtest/gtest.h>

#include "kv/write_batch.h"
#include "site/commit_reply_cache.h"
#include "site/replicated_state.h"
#include "support/memory_row_store.h"

namespace interlock::site {
namespace {

class ProvisionalCommitTest : public testing::Test {
 protected:
  static constexpr TransactionId id = make_transaction_id(1, 1, 1);
  static constexpr std::uint64_t vote_time = 100;
  static constexpr std::uint64_t timestamp = 150;
  static constexpr std::uint64_t intent_index = 7;
  static constexpr std::uint64_t closed_timestamp = 200;

  ProvisionalCommitTest() {
    proto::EntryPayload entry;
    entry.add_records()->mutable_standby()->mutable_stream()->set_stream_term(1);
    proto::PrepareRecord& prepare = *entry.add_records()->mutable_prepare();
    prepare.set_transaction_id(to_integer(id));
    prepare.set_vote_time(vote_time);
    kv::append_write(*prepare.mutable_writes(), {kv::WriteKind::put, "key of a row", "row"});
    apply_entry(original, entry);
    entry.Clear();
    proto::DecisionRecord& decision = *entry.add_records()->mutable_decision();
    decision.set_transaction_id(to_integer(id));
    decision.set_is_committed(true);
    decision.set_timestamp(timestamp);
    decision.set_intent_index(intent_index);
    apply_entry(original, entry);
    restored.restore_state(original.capture_state()());
    restored.get_versions().start_history(TimePoint());
  }

  static void apply_entry(ReplicatedState& state, proto::EntryPayload& entry) {
    entry.set_format_version(to_integer(latest_cluster_version));
    entry.set_closed_timestamp(closed_timestamp);
    state.apply_entry(entry, TimePoint());
  }

  std::shared_ptr<const mvcc::VersionView> apply_standby_record(
      const proto::StandbyRecord& record) {
    proto::EntryPayload entry;
    *entry.add_records()->mutable_standby() = record;
    apply_entry(restored, entry);
    return restored.get_versions().get_view();
  }

  Random random{1};
  support::RowContents disk;
  support::DiskEnvironment disk_environment{nullptr, nullptr, random};
  support::MemoryRowStore rows{disk, disk_environment};
  ReplicatedState original{rows, {}};
  ReplicatedState restored{rows, {}};
};

TEST_F(ProvisionalCommitTest, CheckpointKeepsItUndecidedUntilItsIntentIsWitnessed) {
  EXPECT_TRUE(restored.list_prepared_ids().empty());
  proto::StandbyRecord record;
  record.set_witnessed_index(intent_index - 1);
  auto view = apply_standby_record(record);
  EXPECT_TRUE(restored.get_versions().is_undecided(id));
  EXPECT_EQ(view->get_resolved_timestamp(), vote_time - 1);
  EXPECT_EQ(view->get_max_final_timestamp(), timestamp - 1);

  record.set_witnessed_index(intent_index);
  view = apply_standby_record(record);
  EXPECT_FALSE(restored.get_versions().is_undecided(id));
  EXPECT_EQ(view->get_resolved_timestamp(), closed_timestamp);
  EXPECT_GT(view->get_max_final_timestamp(), closed_timestamp);
}

TEST_F(ProvisionalCommitTest, EndOfTheStreamMakesItFinal) {
  proto::StandbyRecord record;
  record.mutable_stream();
  EXPECT_EQ(apply_standby_record(record)->get_resolved_timestamp(), closed_timestamp);
}

TEST(CommitReplyCacheTest, ReleasesEachHeldReplyAtItsIntentIndex) {
  CommitReplyCache cache;
  for (const std::uint64_t intent_index : {9, 5, 12}) {
    proto::GatewayReply reply;
    reply.mutable_round()->set_transaction_id(intent_index);
    cache.hold_reply(intent_index, {}, reply);
  }
  std::vector<std::uint64_t> sent_ids;
  const auto send_reply = [&](const proto::GatewayAddress&, const proto::GatewayReply& reply) {
    sent_ids.push_back(reply.round().transaction_id());
  };
  cache.release_replies(11, send_reply);
  cache.drop_held_replies();
  cache.release_replies(12, send_reply);
  EXPECT_EQ(sent_ids, (std::vector<std::uint64_t>{5, 9}));
}

}  // namespace
}  // namespace interlock::site
