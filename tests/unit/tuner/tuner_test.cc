#include "tuner/tuner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <memory>
#include <set>
#include <string>

namespace interlock::tuner {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr Duration step = 50ms;
constexpr int site_count = 4;

// Tuners that exchange messages at once, under a load whose commit rate is a given function of the
// tables in use.
class TunerTest : public ::testing::Test {
 protected:
  void start_sites(const TunerOptions& options) {
    for (int site = 0; site < site_count; ++site) start_site(site, options);
  }

  void start_site(int site, const TunerOptions& options) {
    tuners[site] = std::make_unique<Tuner>(options, site + 1, site_count, states[site], site, now);
    for (int client = 0; client < 100; ++client) tuners[site]->record_attempt_start(now, {now});
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now += step;
      for (int site = 0; site < site_count; ++site) {
        const int commit_count = static_cast<int>(get_commits_per_step(site));
        for (int index = 0; index < 2 * commit_count; ++index) {
          const bool is_timeout = index % 2 == 0 && site < contended_site_count;
          tuners[site]->record_attempt_start(now, {now});
          tuners[site]->record_attempt_end(
              now, {now}, is_timeout ? AttemptOutcome::lock_timeout : AttemptOutcome::committed, 1,
              10);
        }
      }
      for (int site = 0; site < site_count; ++site) advance_site(site);
    }
  }

  void advance_site(int site) {
    const TunerOutput output = tuners[site]->advance_time(now);
    EXPECT_GT(tuners[site]->get_next_deadline(), now);
    if (output.state) states[site] = *output.state;
    for (int peer = 0; output.broadcast && peer < site_count; ++peer) {
      if (peer == site || site == isolated_site || peer == isolated_site) continue;
      tuners[peer]->receive_message(now, site + 1, *output.broadcast);
      tuners[peer]->receive_message(now, site + 1, *output.broadcast);  // Repetition is harmless.
    }
  }

  // Returns the logarithm of the site's active timeout for five locks, relative to 100 ms.
  double get_level(int site) const {
    return std::log((to_milliseconds(tuners[site]->get_timeouts()[5]) + 50) / 150);
  }

  double get_learned_timeout_ms(int site) const {
    return std::stod(tuners[site]->get_timeout_rows().rows(5).values(2));
  }

  std::set<std::string> get_verdicts(int site) const {
    std::set<std::string> verdicts;
    const proto::TextTable table = tuners[site]->get_trial_rows({});
    for (const proto::TextRow& row : table.rows()) verdicts.insert(row.values(7));
    return verdicts;
  }

  // A longer timeout gains its site less than it costs the others.
  void use_competing_load() {
    get_commits_per_step = [this](int site) {
      double sum = 0;
      for (int other = 0; other < site_count; ++other) sum += get_level(other);
      return 200 * std::exp(0.5 * get_level(site) - 0.25 * sum);
    };
  }

  TimePoint now{1h};
  std::array<std::unique_ptr<Tuner>, site_count> tuners;
  std::array<proto::TunerState, site_count> states;
  std::function<double(int)> get_commits_per_step = [this](int site) {
    return 100 / (1 + std::pow(get_level(site), 2));
  };
  int contended_site_count = site_count;  // The others have no timeouts.
  int isolated_site = -1;
};

TEST_F(TunerTest, FindsTheOptimumFromEitherSide) {
  for (const double initial_timeout_ms : {1.0, 3000.0}) {
    states = {};
    start_sites({.initial_timeout_ms = initial_timeout_ms});
    run_for(120s);
    for (int site = 0; site < site_count; ++site) {
      EXPECT_NEAR(get_learned_timeout_ms(site), 100, 30) << "from " << initial_timeout_ms;
      const TimeoutTable table = tuners[site]->get_timeouts();
      EXPECT_TRUE(std::is_sorted(table.begin() + 1, table.end()));
    }
  }
}

TEST_F(TunerTest, BiasRejectsSelfishChangesAndAcceptsHelpfulOnes) {
  use_competing_load();
  start_sites({.initial_timeout_ms = 100, .joint_trials = false});
  run_for(120s);
  EXPECT_LT(get_learned_timeout_ms(0), 50);
  EXPECT_THAT(get_verdicts(0), Contains("rejected as selfish"));
  EXPECT_THAT(get_verdicts(0), Contains("accepted as helpful"));
}

TEST_F(TunerTest, SelfishSitesLengthenTheirTimeouts) {
  use_competing_load();
  start_sites({.mode = TunerMode::selfish, .initial_timeout_ms = 100});
  run_for(120s);
  // Each site's gain is mostly its neighbours' changes, so one table alone is a random walk.
  double product = 1;
  for (int site = 0; site < site_count; ++site) product *= get_learned_timeout_ms(site);
  EXPECT_GT(std::pow(product, 1.0 / site_count), 300);
  EXPECT_THAT(get_verdicts(0), ElementsAre("accepted", "no effect", "rejected"));
}

TEST_F(TunerTest, TableStaysWithoutTimeoutsOrLoad) {
  contended_site_count = 0;
  start_sites({.initial_timeout_ms = 20});
  run_for(60s);
  get_commits_per_step = [](int) { return 0; };
  run_for(1h);
  EXPECT_EQ(get_learned_timeout_ms(0), 20);
  EXPECT_THAT(get_verdicts(0), ElementsAre("no effect"));
}

TEST_F(TunerTest, LearnsTheFirstEntry) {
  get_commits_per_step = [this](int site) {
    const double first_timeout_ms = to_milliseconds(tuners[site]->get_timeouts()[0]);
    return 100 / (1 + std::pow(std::log(first_timeout_ms / 150) / 3, 2));
  };
  start_sites({});
  run_for(200s);
  EXPECT_NEAR(std::stod(tuners[0]->get_timeout_rows().rows(0).values(2)), 150, 100);
}

TEST_F(TunerTest, ContentionAtOneSiteLeavesTheOtherTables) {
  contended_site_count = 1;
  get_commits_per_step = [this](int site) {
    return site == 0 ? 200 * std::exp(-0.3 * get_level(site)) : 400;
  };
  start_sites({});
  run_for(120s);
  EXPECT_LT(get_learned_timeout_ms(0), 50);
  for (int site = 1; site < site_count; ++site) {
    EXPECT_EQ(tuners[site]->get_timeouts()[5], from_milliseconds(default_timeouts_ms[5]));
    EXPECT_EQ(get_learned_timeout_ms(site), default_timeouts_ms[5]);
  }
}

// Every small change towards shorter timeouts gains, but the default table is far better.
TEST_F(TunerTest, ReturnsFromALocalOptimumToTheDefaultTable) {
  get_commits_per_step = [this](int site) {
    const double timeout_ms = to_milliseconds(tuners[site]->get_timeouts()[5]);
    return timeout_ms > 0.6 * default_timeouts_ms[5] ? 200 : 100 - timeout_ms / 4;
  };
  for (proto::TunerState& state : states) state.add_timeouts_ms(1);
  start_sites({});
  run_for(40s);
  EXPECT_GT(get_learned_timeout_ms(0), 0.6 * default_timeouts_ms[5]);
}

TEST_F(TunerTest, NewLeaderContinuesFromTheLoggedTable) {
  start_sites({.initial_timeout_ms = 1});
  run_for(60s);
  const double learned_timeout_ms = get_learned_timeout_ms(2);
  start_site(2, {.initial_timeout_ms = 1});
  EXPECT_EQ(get_learned_timeout_ms(2), learned_timeout_ms);
  run_for(20s);
  EXPECT_GT(tuners[2]->get_trial_rows({}).rows_size(), 3);
  start_site(2, {.mode = TunerMode::off, .initial_timeout_ms = 7});
  EXPECT_THAT(tuners[2]->get_timeouts(), Each(7ms));
}

TEST_F(TunerTest, IsolatedSiteKeepsItsTableAndRejoins) {
  start_sites({.initial_timeout_ms = 1});
  isolated_site = 0;
  run_for(120s);
  EXPECT_EQ(get_learned_timeout_ms(0), 1);
  EXPECT_THAT(get_verdicts(0), ElementsAre("discarded"));
  EXPECT_NEAR(get_learned_timeout_ms(1), 100, 30);
  isolated_site = -1;
  run_for(20s);
  for (int site = 0; site < site_count; ++site) EXPECT_NEAR(get_learned_timeout_ms(site), 100, 35);
}

TEST_F(TunerTest, FaultAtOneSiteDiscardsTheTrialEverywhere) {
  start_sites({});
  run_for(10s);
  EXPECT_THAT(get_verdicts(0), Not(Contains("discarded")));
  tuners[1]->set_site_reachable(4, false);
  run_for(10s);
  EXPECT_THAT(get_verdicts(0), Contains("discarded"));
}

TEST_F(TunerTest, PinSurvivesRestartUntilResumed) {
  start_sites({});
  EXPECT_FALSE(tuners[0]->pin_timeouts(std::array{900.0, 7.0}));
  run_for(30s);
  start_site(0, {});
  run_for(30s);
  EXPECT_EQ(tuners[0]->get_timeouts()[0], 900ms);
  EXPECT_EQ(tuners[0]->get_timeouts()[9], 7ms);
  EXPECT_EQ(tuners[0]->get_timeout_rows().rows(0).values(3), "pinned");
  EXPECT_NEAR(get_learned_timeout_ms(1), 100, 30);
  tuners[0]->resume_tuning();
  run_for(60s);
  EXPECT_GT(get_learned_timeout_ms(0), 20);
  tuners[0]->reset_timeouts();
  EXPECT_EQ(get_learned_timeout_ms(0), default_timeouts_ms[5]);
}

TEST_F(TunerTest, InvalidPinChangesNothing) {
  start_sites({});
  EXPECT_THAT(tuners[0]->pin_timeouts(std::array{5.0, -1.0})->message, HasSubstr("-1 ms"));
  EXPECT_TRUE(tuners[0]->pin_timeouts(std::array{std::nan("")}));
  EXPECT_THAT(tuners[0]->pin_timeouts(std::vector(11, 5.0))->message, HasSubstr("11"));
  EXPECT_EQ(tuners[0]->get_timeout_rows().rows(0).values(3), "cooperative");
}

TEST_F(TunerTest, BackoffFollowsTheTimeoutRate) {
  start_sites({});
  const Duration initial_backoff = tuners[0]->get_retry_backoff();
  run_for(30s);
  EXPECT_GT(tuners[0]->get_retry_backoff(), initial_backoff * 3 / 2);
  start_site(0, {.retry_backoff_enabled = false});
  EXPECT_EQ(tuners[0]->get_retry_backoff(), 0ms);
}

}  // namespace
}  // namespace interlock::tuner
