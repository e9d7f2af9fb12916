#include "net/byte_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

#include "base/random.h"

namespace interlock::net {
namespace {

TEST(ByteQueue, QueuesThatShareBuffersKeepTheirOwnBytes) {
  Random random(1);
  std::array<ByteQueue, 50> queues;
  std::array<std::string, queues.size()> expected_bytes;
  for (int step = 0; step < 20'000; ++step) {
    const std::size_t index = random.draw_bits() % queues.size();
    if (random.draw_chance(0.3)) {
      const std::string bytes(random.draw_bits() % (step % 100 == 0 ? 100'000 : 100),
                              static_cast<char>(step));
      queues[index].get_tail() += bytes;
      expected_bytes[index] += bytes;
    } else {
      const std::string_view head =
          queues[index].get_head().substr(0, random.draw_chance(0.5) ? 20 : std::string::npos);
      ASSERT_EQ(head.empty(), expected_bytes[index].empty());
      ASSERT_TRUE(expected_bytes[index].starts_with(head));
      expected_bytes[index].erase(0, head.size());
      queues[index].consume_bytes(head.size());
    }
    ASSERT_EQ(queues[index].get_size(), expected_bytes[index].size());
  }
}

}  // namespace
}  // namespace interlock::net
