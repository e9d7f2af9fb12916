#include "site/standby/log_segment.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/random.h"
#include "base/serialization.h"
#include "proto/records.pb.h"

namespace interlock::site {
namespace {

TEST(LogSegment, RestoresCompressedAndUncompressedEntries) {
  Random random(1);
  std::string random_bytes(4096, '\0');
  for (char& byte : random_bytes) byte = static_cast<char>(random.draw_bits());
  proto::LogSegment segment;
  segment.mutable_previous()->set_index(10);
  std::vector<std::string> expected_payloads;
  std::vector<bool> is_compressed;
  for (const std::string& writes :
       {std::string("row"), std::string(4096, 'x'), random_bytes, std::string(1 << 20, 'x')}) {
    proto::EntryPayload entry;
    entry.add_records()->mutable_commit()->set_writes(writes);
    expected_payloads.push_back(serialize_message(entry));
    entry.add_witnessed_entries("of another site");
    const std::string encoded =
        encode_segment_entry({7, std::make_shared<const std::string>(serialize_message(entry))});
    is_compressed.push_back(encoded.size() < writes.size());
    *segment.mutable_entries() += encoded;
  }
  EXPECT_EQ(is_compressed, (std::vector{false, true, false, false}));

  std::vector<std::string> payloads;
  visit_segment_entries(segment, [&](raft::LogPosition position, std::string payload) {
    EXPECT_EQ(position, (raft::LogPosition{7, 11 + payloads.size()}));
    payloads.push_back(std::move(payload));
  });
  EXPECT_EQ(payloads, expected_payloads);
}

}  // namespace
}  // namespace interlock::site
