#include "net/framing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "net/preamble.h"

namespace interlock::net {
namespace {

TEST(FrameReader, ReassemblesFramesAtEveryChunkSize) {
  const std::vector<std::string> expected = {"a", "", std::string(300, 'b'), "", "", "cd", ""};
  std::string bytes;
  for (const std::string& payload : expected) {
    append_frame_header(bytes, payload.size());
    bytes += payload;
  }
  for (std::size_t chunk_size = 1; chunk_size <= bytes.size(); ++chunk_size) {
    FrameReader reader;
    std::vector<std::string> payloads;
    for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
      ASSERT_TRUE(reader.read_frames(std::string_view(bytes).substr(offset, chunk_size),
                                     [&](auto payload) { payloads.emplace_back(payload); }));
    }
    ASSERT_EQ(payloads, expected) << "chunk_size=" << chunk_size;
  }
}

TEST(FrameReader, RejectsAnOversizedFrameFromItsHeader) {
  FrameReader reader;
  const auto fail = [](std::string_view) { ADD_FAILURE(); };
  EXPECT_TRUE(reader.read_frames("\xff\xff", fail));
  EXPECT_FALSE(reader.read_frames("\xff\xff", fail));
}

TEST(Preamble, HasAFixedEncoding) {
  const Preamble preamble{{63, 2}, {1, 3}, 1};
  const EncodedPreamble expected = {'I', 'L', 'C', 'K', 1, 1, 0, 63, 0, 2, 0, 1, 0, 3};
  EXPECT_EQ(encode_preamble(preamble), expected);
  EXPECT_EQ(*decode_preamble(expected), preamble);
}

TEST(Preamble, NamesTheInvalidField) {
  const auto decode_with_byte = [](std::size_t index) {
    EncodedPreamble bytes = encode_preamble({});
    bytes[index] = 9;
    return decode_preamble(bytes).error().message;
  };
  EXPECT_THAT(decode_with_byte(0), testing::HasSubstr("not an Interlock node"));
  EXPECT_THAT(decode_with_byte(4), testing::HasSubstr("version 9, expected 1"));
  EXPECT_THAT(decode_with_byte(5), testing::HasSubstr("stream_index=9"));
}

}  // namespace
}  // namespace interlock::net
