#include "txn/coordinator/retry_tracker.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace interlock::txn {
namespace {

constexpr std::uint64_t booking = 1;
constexpr std::uint64_t search = 2;

proto::RoundRequest make_round(std::uint64_t session_id, std::uint64_t program, std::uint64_t key) {
  proto::RoundRequest round;
  round.set_session_id(session_id);
  round.set_program_hash(program);
  round.set_operation_hash(combine_hashes(combine_hashes(program, key), 0));
  round.set_key_hash(combine_hashes(program, key));
  return round;
}

class RetryTrackerTest : public testing::Test {
 protected:
  Attempt begin_attempt(std::uint64_t session_id, std::uint64_t program, std::uint64_t key) {
    now += 100ms;
    tracker.remove_expired_transactions(now);
    return tracker.begin_attempt({}, make_round(session_id, program, key), now,
                                 now.time_since_epoch().count());
  }

  void add_round(Attempt& attempt, std::uint64_t key) {
    tracker.record_round(attempt, make_round(0, booking, key), now);
  }

  void complete_attempt(const Attempt& attempt) { tracker.record_completion(attempt, now); }

  void abort_attempt(const Attempt& attempt) { tracker.record_abort(attempt, now, {}); }

  // Its first round always has the key 7, and each of `keys` has a further round.
  Attempt run_rounds(std::uint64_t session_id, std::initializer_list<std::uint64_t> keys) {
    Attempt attempt = begin_attempt(session_id, booking, 7);
    for (const std::uint64_t key : keys) add_round(attempt, key);
    return attempt;
  }

  void make_first_round_common() {
    for (std::uint64_t key = 90; key < 93; ++key) complete_attempt(run_rounds(key, {key}));
  }

  TimePoint now{1h};
  RetryTracker tracker;
};

TEST_F(RetryTrackerTest, RetryKeepsItsFirstStartTimeAcrossASearchUntilItCommits) {
  const Attempt first = begin_attempt(1, booking, 7);
  abort_attempt(first);
  const Attempt interleaved = begin_attempt(1, search, 7);
  EXPECT_EQ(interleaved.retry_count, 0);
  complete_attempt(interleaved);
  abort_attempt(begin_attempt(1, booking, 7));

  const Attempt third = begin_attempt(1, booking, 7);
  EXPECT_EQ(third.retry_count, 2);
  EXPECT_EQ(third.first_start_time, first.start_time);
  EXPECT_EQ(tracker.get_summary(now).oldest_age, 300ms);
  complete_attempt(third);
  EXPECT_EQ(tracker.get_summary(now).retrying_count, 0);
  EXPECT_EQ(begin_attempt(1, booking, 7).retry_count, 0);
}

TEST_F(RetryTrackerTest, RetryWithOtherKeysKeepsItsAgeButNotItsLocks) {
  abort_attempt(begin_attempt(1, booking, 7));
  const Attempt retry = begin_attempt(1, booking, 8);
  EXPECT_EQ(retry.retry_count, 1);
  EXPECT_EQ(tracker.find_remembered_locks(retry), nullptr);
  complete_attempt(retry);
  EXPECT_EQ(begin_attempt(1, booking, 9).retry_count, 0);
}

TEST_F(RetryTrackerTest, PoolRetryTakesOverFromTheNextTransactionOfTheAbortedSession) {
  const Attempt first = begin_attempt(1, booking, 7);
  abort_attempt(first);
  const Attempt unrelated = begin_attempt(1, booking, 8);
  const Attempt retry = begin_attempt(2, booking, 7);
  EXPECT_EQ(retry.first_start_time, first.start_time);
  EXPECT_NE(tracker.find_remembered_locks(retry), nullptr);
  abort_attempt(unrelated);
  EXPECT_EQ(begin_attempt(3, booking, 8).first_start_time, unrelated.start_time);
}

TEST_F(RetryTrackerTest, SecondRoundIdentifiesARetryWhoseFirstStatementIsCommon) {
  Attempt first = begin_attempt(1, booking, 7);
  add_round(first, 20);
  abort_attempt(first);
  Attempt unrelated = begin_attempt(2, booking, 7);
  Attempt retry = begin_attempt(3, booking, 7);
  EXPECT_EQ(retry.retry_count, 0);
  add_round(unrelated, 21);
  add_round(retry, 20);
  EXPECT_EQ(retry.first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, FirstStatementThatIsKnownToBeCommonClaimsNothing) {
  for (std::uint64_t key = 20; key < 24; ++key) {
    Attempt attempt = begin_attempt(key, booking, 7);
    add_round(attempt, key);
    key < 23 ? complete_attempt(attempt) : abort_attempt(attempt);
  }
  Attempt retry = begin_attempt(1, booking, 7);
  EXPECT_EQ(retry.retry_count, 0);
  add_round(retry, 23);
  EXPECT_EQ(retry.retry_count, 1);
}

TEST_F(RetryTrackerTest, AbortInACommonFirstRoundDoesNotResetTheAge) {
  for (std::uint64_t key = 20; key < 23; ++key) {
    Attempt attempt = begin_attempt(key, booking, 7);
    add_round(attempt, key);
    complete_attempt(attempt);
  }
  Attempt first = begin_attempt(1, booking, 7);
  add_round(first, 23);
  abort_attempt(first);
  abort_attempt(begin_attempt(2, booking, 7));
  Attempt third = begin_attempt(3, booking, 7);
  EXPECT_GT(third.first_start_time, first.start_time);
  add_round(third, 23);
  EXPECT_EQ(third.first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, RankIsNotPassedOnAmongTransactionsThatOnlyResembleTheRetry) {
  Attempt first = begin_attempt(1, booking, 7);
  add_round(first, 20);
  abort_attempt(first);
  Attempt unrelated = begin_attempt(2, booking, 7);
  add_round(unrelated, 21);
  complete_attempt(unrelated);
  EXPECT_EQ(begin_attempt(3, booking, 7).retry_count, 0);
}

TEST_F(RetryTrackerTest, CommonFirstRoundClaimsNothingOnTheAbortedSessionOfAPool) {
  make_first_round_common();
  const Attempt first = run_rounds(1, {20});
  abort_attempt(first);
  for (std::uint64_t session_id = 2; session_id <= 9; ++session_id) {
    abort_attempt(run_rounds(session_id, {20}));
  }
  const Attempt unrelated = run_rounds(9, {});
  EXPECT_EQ(unrelated.retry_count, 0);
  EXPECT_EQ(tracker.find_remembered_locks(unrelated), nullptr);
  EXPECT_EQ(run_rounds(10, {20}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, ClientBesideAPoolFindsItsOwnAgeInItsSecondRound) {
  make_first_round_common();
  Attempt pooled = run_rounds(1, {20});
  abort_attempt(pooled);
  for (std::uint64_t session_id = 2; session_id <= 12; ++session_id) {
    pooled = run_rounds(session_id, {20});
    if (session_id < 12) abort_attempt(pooled);
  }
  const Attempt first = run_rounds(50, {20});
  abort_attempt(first);
  abort_attempt(pooled);
  EXPECT_EQ(run_rounds(50, {20}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, CommonFirstRoundIdentifiesAClientThatRetriesOnItsOwnSession) {
  make_first_round_common();
  const Attempt first = run_rounds(1, {20});
  abort_attempt(first);
  for (int count = 0; count < 3; ++count) abort_attempt(run_rounds(1, {20}));
  EXPECT_EQ(run_rounds(1, {}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, AbortOfASimilarTransactionLeavesTheAgeToTheRealRetry) {
  const Attempt first = run_rounds(1, {20, 21, 22, 23});
  abort_attempt(first);
  abort_attempt(run_rounds(2, {20, 21, 22, 30}));
  EXPECT_EQ(run_rounds(3, {20, 21, 22, 23}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, CommitOfASimilarTransactionLeavesTheAgeToASlowRetry) {
  const Attempt first = run_rounds(1, {20, 21, 22, 23});
  abort_attempt(first);
  complete_attempt(run_rounds(2, {20, 21, 22, 30}));
  now += 5s;
  EXPECT_EQ(run_rounds(3, {20, 21, 22, 23}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, RetryOnNewSessionsWhoseLaterKeysVaryKeepsItsAge) {
  const Attempt first = run_rounds(1, {20});
  abort_attempt(first);
  for (std::uint64_t session_id = 2; session_id < 6; ++session_id) {
    const Attempt retry = run_rounds(session_id, {20 + session_id});
    EXPECT_EQ(retry.first_start_time, first.start_time);
    abort_attempt(retry);
  }
}

TEST_F(RetryTrackerTest, AgeOutlastsManyAbortsInACommonFirstRound) {
  make_first_round_common();
  const Attempt first = run_rounds(1, {20});
  abort_attempt(first);
  for (std::uint64_t session_id = 2; session_id < 30; ++session_id) {
    now += 1s;
    abort_attempt(run_rounds(session_id, {}));
  }
  EXPECT_EQ(run_rounds(30, {20}).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, OwnSessionWinsAmongIdenticalTransactions) {
  const Attempt first = begin_attempt(1, booking, 7);
  abort_attempt(first);
  Attempt identical = begin_attempt(2, booking, 7);
  EXPECT_EQ(begin_attempt(1, booking, 7).first_start_time, first.start_time);
  tracker.verify_claim(identical);
  EXPECT_EQ(identical.retry_count, 0);
  EXPECT_EQ(identical.first_start_time, identical.start_time);
}

TEST_F(RetryTrackerTest, ClientThatRetriesOnItsOwnSessionKeepsItsAgeHoweverSlowItIs) {
  const Attempt first = begin_attempt(1, booking, 7);
  abort_attempt(first);
  for (int count = 0; count < 2; ++count) abort_attempt(begin_attempt(1, booking, 7));
  const Attempt identical = begin_attempt(2, booking, 7);
  EXPECT_EQ(identical.retry_count, 0);
  abort_attempt(identical);
  EXPECT_EQ(begin_attempt(1, booking, 7).first_start_time, first.start_time);
}

TEST_F(RetryTrackerTest, LocksAreRememberedAgainAfterARetryMovesToOtherKeys) {
  abort_attempt(begin_attempt(1, booking, 7));
  EXPECT_NE(tracker.record_abort(begin_attempt(1, booking, 8), now, {}), nullptr);
}

TEST_F(RetryTrackerTest, LongBackoffCountsFullyOnlyOnTheSameSession) {
  abort_attempt(begin_attempt(1, booking, 7));
  now += 1400ms;
  Attempt retry = begin_attempt(1, booking, 8);
  EXPECT_EQ(tracker.find_age(retry), 1500ms);
  abort_attempt(retry);
  now += 1400ms;
  retry = begin_attempt(2, booking, 8);
  EXPECT_EQ(tracker.find_age(retry), 1500ms + max_counted_backoff);
}

TEST_F(RetryTrackerTest, ClientThatNeverRetriesHasNoOldRetry) {
  for (std::uint64_t key = 1; key <= 100; ++key) abort_attempt(begin_attempt(1, booking, key));
  EXPECT_EQ(tracker.get_summary(now).oldest_age, 0ms);
  const Attempt next = begin_attempt(1, booking, 101);
  EXPECT_EQ(next.get_reported_start_time(), now);
  abort_attempt(next);
  EXPECT_EQ(begin_attempt(1, booking, 101).get_reported_start_time(), next.start_time);
}

TEST_F(RetryTrackerTest, AbandonedTransactionIsForgotten) {
  abort_attempt(begin_attempt(1, booking, 7));
  now += 3s;
  EXPECT_EQ(tracker.get_summary(now).retrying_count, 0);
  EXPECT_EQ(begin_attempt(1, booking, 8).retry_count, 0);
  now += 10s;
  EXPECT_EQ(begin_attempt(1, booking, 7).retry_count, 0);
}

}  // namespace
}  // namespace interlock::txn
