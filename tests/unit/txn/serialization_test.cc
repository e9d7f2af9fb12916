#include "base/serialization.h"

#include <gtest/gtest.h>

#include "proto/operation.pb.h"

namespace interlock {
namespace {

// Reports a size without occupying it.
struct OversizedMessage {
  // NOLINTBEGIN(readability-identifier-naming): the names are those of Protocol Buffers.
  static std::size_t ByteSizeLong() { return std::size_t{1} << 31; }
  static std::string GetTypeName() { return "Oversized"; }
  static void SerializeWithCachedSizesToArray(std::uint8_t* /*output*/) { ADD_FAILURE(); }
  // NOLINTEND(readability-identifier-naming)
};

TEST(Serialization, RefusesAMessageOf2GiB) {
  std::string output = "header";
  EXPECT_THROW(append_message(OversizedMessage(), output), Error);
  EXPECT_EQ(output, "header");
}

TEST(Serialization, AppendsWhatItParses) {
  proto::Lock lock;
  lock.set_key("key");
  std::string output = "header";
  append_message(lock, output);
  lock.Clear();
  ASSERT_TRUE(parse_message(std::string_view(output).substr(6), lock));
  EXPECT_EQ(lock.key(), "key");
  EXPECT_FALSE(parse_message(std::string_view(output).substr(6, 3), lock));
}

}  // namespace
}  // namespace interlock
