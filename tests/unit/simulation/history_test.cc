#include "simulation/history.h"

#include <gmock/gmock.h>

#include "simulation/context.h"

namespace interlock::simulation {
namespace {

using testing::StartsWith;

constexpr Item first_list{ItemKind::list, 1, 0};
constexpr Item second_list{ItemKind::list, 2, 0};
constexpr Item counter{ItemKind::counter, 1, 0};

// Appends the final transaction, which makes `final_reads`. The counter starts with 2 units.
std::string find_violation(std::vector<Transaction> transactions, std::vector<Read> final_reads) {
  transactions.push_back({.outcome = Outcome::committed, .reads = std::move(final_reads)});
  try {
    check_history({{{counter, 2}}, std::move(transactions)});
  } catch (const Violation& violation) {
    return violation.what();
  }
  return "none";
}

Transaction make_writer(Outcome outcome) {
  return {.outcome = outcome, .end_time = TimePoint(1s), .writes = {{first_list}, {second_list}}};
}

Transaction make_sale(Outcome outcome, Write::State state, std::int64_t amount) {
  return {.outcome = outcome, .writes = {{counter, state, -amount}}};
}

TEST(HistoryTest, OutcomeMustMatchFinalState) {
  const std::vector<Read> both = {{first_list, {0}}, {second_list, {0}}};
  const std::vector<Read> one = {{first_list, {0}}, {second_list}};
  const std::vector<Read> neither = {{first_list}, {second_list}};
  EXPECT_EQ(find_violation({make_writer(Outcome::unknown)}, both), "none");
  EXPECT_EQ(find_violation({make_writer(Outcome::unknown)}, neither), "none");
  EXPECT_THAT(find_violation({make_writer(Outcome::unknown)}, one), StartsWith("half-applied"));
  EXPECT_THAT(find_violation({make_writer(Outcome::committed)}, neither), StartsWith("lost write"));
  EXPECT_THAT(find_violation({make_writer(Outcome::aborted)}, both), StartsWith("resurrected"));
}

TEST(HistoryTest, AbortedReaderMustSeeWholeCommittedTransactions) {
  const Transaction reader{.outcome = Outcome::aborted,
                           .reads = {{first_list, {0}}, {second_list}}};
  EXPECT_THAT(find_violation({make_writer(Outcome::committed), reader},
                             {{first_list, {0}}, {second_list, {0}}}),
              StartsWith("dependency cycle"));
  EXPECT_THAT(
      find_violation({make_writer(Outcome::aborted), reader}, {{first_list}, {second_list}}),
      StartsWith("dirty read"));
}

TEST(HistoryTest, ReadMustSeeEarlierAcknowledgedWrites) {
  const auto check_read_at = [](Duration time) {
    const Transaction reader{.reads = {{.item = first_list, .send_time = TimePoint(time)}}};
    return find_violation({make_writer(Outcome::committed), reader},
                          {{first_list, {0}}, {second_list, {0}}});
  };
  EXPECT_EQ(check_read_at(999ms), "none");
  EXPECT_THAT(check_read_at(1001ms), StartsWith("stale read"));
}

TEST(HistoryTest, RefusalNeedsCommittedSales) {
  const Transaction refused = make_sale(Outcome::committed, Write::State::refused, 1);
  EXPECT_EQ(find_violation({make_sale(Outcome::committed, Write::State::applied, 2), refused},
                           {{counter, {0}, 0}}),
            "none");
  EXPECT_THAT(find_violation({make_sale(Outcome::aborted, Write::State::applied, 2), refused},
                             {{counter, {}, 2}}),
              StartsWith("false sold out"));
}

TEST(HistoryTest, StockMustMatchSales) {
  const Transaction sale = make_sale(Outcome::committed, Write::State::applied, 2);
  EXPECT_THAT(find_violation({sale, sale}, {{counter, {0, 1}, -2}}), StartsWith("oversold"));
  EXPECT_THAT(find_violation({sale}, {{counter, {0}, 1}}), StartsWith("wrong sum"));
}

}  // namespace
}  // namespace interlock::simulation
