#include "txn/participant/write_account.h"

#include <gtest/gtest.h>

namespace interlock::txn {
namespace {

constexpr std::size_t small_bytes = WriteAccount::max_small_transaction_bytes;

TEST(WriteAccount, OnlySmallTransactionsOpenBeyondTheLimit) {
  WriteAccount account;
  WriteCharge charge;
  account.set_charge(charge, {.open_bytes = WriteAccount::max_open_bytes - 1});
  EXPECT_TRUE(account.can_open(charge, WriteAccount::max_open_bytes));
  EXPECT_TRUE(account.can_open({}, small_bytes));
  EXPECT_FALSE(account.can_open({}, small_bytes + 1));
  account.set_charge(charge, {});
  EXPECT_TRUE(account.can_open({}, WriteAccount::max_open_bytes));
}

TEST(WriteAccount, SmallTransactionsSealUpToAHigherLimit) {
  WriteAccount account;
  WriteCharge charge;
  account.set_charge(charge, {.sealed_bytes = WriteAccount::max_sealed_bytes});
  EXPECT_TRUE(account.can_seal(small_bytes));
  EXPECT_FALSE(account.can_seal(small_bytes + 1));
  account.set_charge(charge, {.sealed_bytes = WriteAccount::max_sealed_bytes_for_small});
  EXPECT_FALSE(account.can_seal(1));
}

}  // namespace
}  // namespace interlock::txn
