#include "txn/participant/part_queue.h"

#include <gtest/gtest.h>

#include <string>

#include "base/serialization.h"
#include "txn/result_digest.h"

namespace interlock::txn {
namespace {

// The actual result is large enough for a digest, and has the changed rows "actual".
bool is_validated(const std::string& expected_changed_rows) {
  proto::PartResult actual;
  actual.add_results()->set_data(std::string(1000, 'x'));
  actual.mutable_results(0)->set_changed_rows("actual");
  proto::PartResult expected;
  *expected.add_results() = make_expected_result(actual.results(0));
  expected.mutable_results(0)->set_changed_rows(expected_changed_rows);
  proto::Execute request;
  request.set_expected_results(serialize_message(expected));
  PartQueue queue(request);
  queue.take_next_part();
  return queue.validate_result({}, actual.results(0)) && queue.get_differing_result_number() == 0;
}

TEST(PartQueueTest, ValidatesChangedRowsBesideADigest) {
  EXPECT_TRUE(is_validated("actual"));
  EXPECT_FALSE(is_validated(""));
  EXPECT_FALSE(is_validated("other"));
}

}  // namespace
}  // namespace interlock::txn
