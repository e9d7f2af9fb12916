#include "site/outcome_history.h"

#include <gtest/gtest.h>

#include "txn/protocol.h"

namespace interlock::site {
namespace {

TransactionId make_id(std::uint64_t block_index, std::uint64_t offset) {
  return make_transaction_id(3, 7, block_index * txn::id_block_size + offset);
}

TEST(OutcomeHistory, ReportsOnlyRecordedIdsAsCommitted) {
  OutcomeHistory history;
  history.record_commit(make_id(2, 9));
  EXPECT_EQ(history.get_status(make_id(2, 9)), proto::TRANSACTION_COMMITTED);
  EXPECT_EQ(history.get_status(make_id(2, 8)), proto::TRANSACTION_ABORTED);
  EXPECT_EQ(history.get_status(make_id(1, 9)), proto::TRANSACTION_ABORTED);
}

TEST(OutcomeHistory, ForgottenIdsAreUnknownAfterRestore) {
  OutcomeHistory history;
  for (std::uint64_t index = 0; index <= OutcomeHistory::max_block_count; ++index) {
    history.record_commit(make_id(index, 1));
  }
  proto::SiteState state;
  history.save_state(state);
  OutcomeHistory restored;
  restored.restore_state(state);
  EXPECT_EQ(restored.get_status(make_id(0, 1)), proto::TRANSACTION_UNKNOWN);
  EXPECT_EQ(restored.get_status(make_id(0, 2)), proto::TRANSACTION_UNKNOWN);
  EXPECT_EQ(restored.get_status(make_id(1, 1)), proto::TRANSACTION_COMMITTED);
  EXPECT_EQ(restored.get_status(make_id(1, 2)), proto::TRANSACTION_ABORTED);
}

}  // namespace
}  // namespace interlock::site
