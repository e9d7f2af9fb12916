#include <array>
#include <string>

#include "base/big_endian.h"
#include "connection_fixture.h"
#include "sql/jobs/pacing.h"

namespace interlock::pgwire {
namespace {

// Each reading of the clock advances it, so parsing one message takes `clock_step`.
class CopyPacingTest : public ConnectionTest {
 protected:
  CopyPacingTest() {
    transactions.commit_rate = static_cast<int>(sql::busy_commit_rate);
    exchange(encode_query("CREATE TABLE notes (note text)"));
    for (TestClient& copier : copiers) start_session(copier, *server);
  }

  TimePoint get_time() const override { return now + (clock_offset += clock_step); }

  void start_copies() {
    for (TestClient& copier : copiers) {
      exchange(copier, encode_query("COPY notes FROM STDIN"));
      now += 1ms;
    }
    clock_step = 2ms;
  }

  // Sends three messages of one row each. Returns the replies so far.
  std::string send_rows(TestClient& copier) {
    const std::string row = std::string(40'000, 'x') + '\n';
    std::string message = "d";
    append_big_endian(message, row.size() + 4, 4);
    message += row;
    return exchange(copier, message + message + message + std::string("c\0\0\0\4", 5));
  }

  // Returns the first replies of `copier`, if they arrive within 200 ms of pauses.
  std::string wait_for_replies(TestClient& copier) {
    std::string replies = exchange(copier, "");
    for (int count = 0; count < 200 && replies.empty(); ++count) {
      advance_time(1ms);
      replies = exchange(copier, "");
    }
    return replies;
  }

  Duration clock_step{};
  mutable Duration clock_offset{};
  std::array<TestClient, 3> copiers;
};

TEST_F(CopyPacingTest, CopyDoesNotWaitInAnIdleCluster) {
  transactions.commit_rate -= 1;
  start_copies();
  for (TestClient& copier : copiers) EXPECT_EQ(send_rows(copier), "COPY 3, I");
}

TEST_F(CopyPacingTest, OldestCopyEndsFirstInABusyCluster) {
  start_copies();
  for (const int index : {2, 1, 0}) EXPECT_EQ(send_rows(copiers[index]), "");
  EXPECT_EQ(wait_for_replies(copiers[0]), "COPY 3, I");
  EXPECT_EQ(exchange(copiers[1], ""), "");
  EXPECT_EQ(wait_for_replies(copiers[1]), "COPY 3, I");
  EXPECT_EQ(wait_for_replies(copiers[2]), "COPY 3, I");
}

TEST_F(CopyPacingTest, LostClientPassesItsTurnOn) {
  start_copies();
  for (const int index : {1, 0}) EXPECT_EQ(send_rows(copiers[index]), "");
  copiers[0].connection.reset();
  EXPECT_EQ(wait_for_replies(copiers[1]), "COPY 3, I");
}

TEST_F(CopyPacingTest, CopyNearItsDeadlineDoesNotWait) {
  exchange(copiers[0], encode_query("SET transaction_timeout = '10s'"));
  start_copies();
  EXPECT_EQ(send_rows(copiers[0]), "COPY 3, I");
}

}  // namespace
}  // namespace interlock::pgwire
