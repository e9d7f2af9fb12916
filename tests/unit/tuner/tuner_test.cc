#include "tuner/tuner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <memory>
#include <set>
#include <string>

namespace interlock::tuner {
namespace {

using ::testing::AnyOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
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
    tuners[site] = std::make_unique<Tuner>(options, site + 1, SiteSet::from_count(site_count),
                                           states[site], site, now);
    tuners[site]->set_cluster_version(cluster_version);
    for (int client = 0; client < client_count; ++client)
      tuners[site]->record_attempt_start(now, 0s);
  }

  void set_client_count(int count) {
    for (const auto& tuner : tuners) {
      for (int client = client_count; client < count; ++client)
        tuner->record_attempt_start(now, 0s);
      for (int client = count; client < client_count; ++client) {
        tuner->record_attempt_end(now, AttemptOutcome::other_abort, round_count, lock_count);
      }
    }
    client_count = count;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now += step;
      for (int site = 0; site < site_count; ++site) {
        const int commit_count = static_cast<int>(get_commits_per_step(site));
        for (int index = 0; index < 2 * commit_count; ++index) {
          const bool is_timeout = index % 2 == 0 && site < contended_site_count;
          run_attempt(site, is_timeout ? AttemptOutcome::lock_timeout : AttemptOutcome::committed);
        }
        for (int index = 0; index < extra_timeouts_per_step; ++index) {
          run_attempt(site, AttemptOutcome::lock_timeout);
        }
        for (int index = 0; index < failures_per_step; ++index) {
          run_attempt(site, AttemptOutcome::other_abort);
        }
      }
      for (int site = 0; site < site_count; ++site) advance_site(site);
    }
  }

  void run_attempt(int site, AttemptOutcome outcome) {
    tuners[site]->record_attempt_start(now, 0s);
    tuners[site]->record_attempt_end(now, outcome, round_count, lock_count);
    total_commit_count += outcome == AttemptOutcome::committed;
  }

  // Returns the mean commits of one site in one step.
  double measure_commits(Duration duration) {
    total_commit_count = 0;
    run_for(duration);
    return total_commit_count / static_cast<double>(site_count * (duration / step));
  }

  // -1 ends the isolation.
  void isolate_site(int target) {
    isolated_site = target;
    for (int site = 0; site < site_count; ++site) {
      for (int peer = 0; peer < site_count; ++peer) {
        tuners[site]->set_site_reachable(peer + 1, (site == target) == (peer == target));
      }
    }
  }

  void advance_site(int site) {
    tuners[site]->record_sync_duration(now, site == 0 ? first_site_sync_duration : 1ms);
    const TunerOutput output = tuners[site]->advance_time(now, waits);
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

  std::ptrdiff_t count_trials(const std::string& change) const {
    const proto::TextTable table = tuners[0]->get_trial_rows(now);
    return std::ranges::count(table.rows(), change, [](const auto& row) { return row.values(4); });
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
  double total_commit_count = 0;
  std::array<std::unique_ptr<Tuner>, site_count> tuners;
  std::array<proto::TunerState, site_count> states;
  std::function<double(int)> get_commits_per_step = [this](int site) {
    return 100 / (1 + std::pow(get_level(site), 2));
  };
  int contended_site_count = site_count;  // The others have no timeouts.
  int client_count = 100;                 // Of each site.
  int extra_timeouts_per_step = 0;
  std::uint32_t round_count = 1;  // Of every attempt.
  std::uint32_t lock_count = 10;
  int isolated_site = -1;
  Duration first_site_sync_duration = 1ms;
  int failures_per_step = 0;  // Attempts that need an unreachable site.
  WaitHistogram waits;
  ClusterVersion cluster_version = latest_cluster_version;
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
  EXPECT_THAT(get_verdicts(0), Contains("accepted as helpful"));
  EXPECT_THAT(get_verdicts(0), Contains("rejected as selfish"));
}

TEST_F(TunerTest, SelfishSitesLengthenTheirTimeouts) {
  use_competing_load();
  start_sites({.mode = TunerMode::selfish, .initial_timeout_ms = 100});
  run_for(120s);
  for (int site = 0; site < site_count; ++site)
    EXPECT_GT(get_learned_timeout_ms(site), 300) << site;
  EXPECT_THAT(get_verdicts(0), Not(Contains(AnyOf("accepted as helpful", "rejected as selfish"))));
}

TEST_F(TunerTest, TableStaysWithoutTimeoutsOrLoad) {
  contended_site_count = 0;
  start_sites({.initial_timeout_ms = 20});
  run_for(60s);
  get_commits_per_step = [](int) { return 0; };
  run_for(1h);
  EXPECT_EQ(get_learned_timeout_ms(0), 20);
  EXPECT_THAT(get_verdicts(0), IsEmpty());
}

TEST_F(TunerTest, LearnedTableOutlastsIdleTimeButExpiresUnderALoadTooLightForATrial) {
  for (proto::TunerState& state : states) state.add_timeouts_ms(1);
  client_count = 1;
  get_commits_per_step = [](int) { return 0; };
  start_sites({});
  run_for(600s);
  EXPECT_EQ(get_learned_timeout_ms(0), 1);
  get_commits_per_step = [](int) { return 1; };
  run_for(45s);
  EXPECT_EQ(get_learned_timeout_ms(0), default_timeouts_ms[5]);
  EXPECT_EQ(states[0].timeouts_ms(5), default_timeouts_ms[5]);
  EXPECT_EQ(tuners[0]->get_trial_rows(now).rows().rbegin()->values(2), "expiry");
}

TEST_F(TunerTest, LearnedTableExpiresUnderLoadsTooBriefForATrial) {
  for (proto::TunerState& state : states) state.add_timeouts_ms(1);
  get_commits_per_step = [this](int) { return client_count; };
  start_sites({});
  for (int burst = 0; burst < 6; ++burst) {
    set_client_count(100);
    run_for(10s);
    set_client_count(0);
    run_for(10s);
  }
  EXPECT_EQ(get_learned_timeout_ms(0), default_timeouts_ms[5]);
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

// Only a table in which the largest transactions give up at once is better, and no step leads to
// it.
TEST_F(TunerTest, FindsAFallingTableOnlyForTransactionsOfOneRound) {
  lock_count = 6;
  extra_timeouts_per_step = 100;
  get_commits_per_step = [this](int site) {
    const TimeoutTable& table = tuners[site]->get_timeouts();
    return table[4] > 50ms && table[5] < 2ms ? 120 : 100;
  };
  start_sites({});
  run_for(60s);
  EXPECT_EQ(get_learned_timeout_ms(0), 1);
  EXPECT_GT(measure_commits(300s), 118);

  states = {};
  round_count = 6;
  start_sites({});
  run_for(300s);
  EXPECT_GT(count_trials("short table"), 0);
  EXPECT_EQ(count_trials("falling table"), 0);
}

TEST_F(TunerTest, ContentionAtOneSiteLeavesTheOtherTables) {
  contended_site_count = 1;
  get_commits_per_step = [this](int site) {
    return site == 0 ? 200 * std::exp(-0.3 * get_level(site)) : 50;
  };
  start_sites({});
  run_for(120s);
  EXPECT_LT(get_learned_timeout_ms(0), 20);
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

// Short timeouts gain 20% at once, and then lose 50% within two minutes, of which they regain half
// in 14 s after they end.
TEST_F(TunerTest, TableWithSlowHarmDoesNotStay) {
  double harm = 0;
  get_commits_per_step = [&](int site) {
    const bool is_short = get_level(site) < -0.3;
    if (site == 0) harm += is_short ? (1 - harm) * (step / 60.0s) : -harm * (step / 20.0s);
    return is_short ? 120 - 70 * harm : 100 - 40 * harm;
  };
  start_sites({});
  for (int period = 0; period < 3; ++period) EXPECT_GT(measure_commits(600s), 95) << period;
}

// Clients join the queue of a saturated row under every table, but more slowly under short
// timeouts. So every candidate commits less than the table did before it.
TEST_F(TunerTest, AcceptsTheTableUnderWhichTheBacklogGrowsLess) {
  double backlog_count = 0;
  get_commits_per_step = [&](int site) {
    if (site == 0) backlog_count += (get_level(site) < -0.3 ? 0.3 : 1.5) * (step / 1.0s);
    tuners[site]->set_waiting_counts(now, {static_cast<std::size_t>(std::lround(backlog_count))});
    return 100 - backlog_count;
  };
  start_sites({});
  run_for(40s);
  EXPECT_EQ(get_learned_timeout_ms(0), short_timeouts_ms[5]);
  EXPECT_EQ(count_trials("short table, with a backlog"), 1);
}

TEST_F(TunerTest, RejectsTheTableUnderWhichTheBacklogGrowsMore) {
  double backlog_count = 0;
  get_commits_per_step = [&](int site) {
    if (site == 0) {
      backlog_count += (100 - backlog_count) * (step / (get_level(site) < -0.3 ? 30.0s : 60.0s));
    }
    tuners[site]->set_waiting_counts(now, {static_cast<std::size_t>(std::lround(backlog_count))});
    return 100 - backlog_count;
  };
  start_sites({});
  run_for(60s);
  EXPECT_GT(count_trials("short table, with a backlog"), 0);
  EXPECT_THAT(get_verdicts(0), Each(Not(HasSubstr("accepted"))));
}

// Only the short table has no old transactions. Its score is the same.
TEST_F(TunerTest, PrefersTheTableWithTheShorterTail) {
  get_commits_per_step = [this](int site) {
    const bool is_short = tuners[site]->get_timeouts()[5] < 30ms;
    tuners[site]->set_waiting_counts(now, {.total_age = is_short ? 20s : 60s});
    return 100;
  };
  start_sites({});
  run_for(120s);
  EXPECT_LT(get_learned_timeout_ms(0), 30);
  EXPECT_EQ(count_trials("return to the default table"), 1);
}

// Each site has 500 clients. Admission runs fewer of them under a longer table, and then more under
// every table, which changes neither rate.
TEST_F(TunerTest, TakesNoChangeOfTheAdmissionLimitForAGain) {
  int limit = 100;
  get_commits_per_step = [&](int site) {
    set_client_count(get_level(0) > 0.9 ? limit / 2 : limit);
    tuners[site]->set_waiting_counts(
        now, {.queued_count = static_cast<std::size_t>(500 - client_count)});
    return 100;
  };
  start_sites({});
  run_for(100s);
  limit = 200;
  run_for(100s);
  EXPECT_GT(count_trials("level +0.50"), 0);
  EXPECT_EQ(count_trials("short table"), 0);
  EXPECT_THAT(get_verdicts(0), Each(Not(HasSubstr("accepted"))));
}

TEST_F(TunerTest, LearnsDuringOverload) {
  get_commits_per_step = [this](int site) {
    tuners[site]->set_waiting_counts(now, {.queued_count = 400});
    return 100 / (1 + std::pow(get_level(site) - 2, 2) / 4);
  };
  start_sites({});
  run_for(120s);
  EXPECT_GT(measure_commits(60s), 95);
}

TEST_F(TunerTest, TriesNoStepThatWouldChangeNoWait) {
  // No waiter is without locks, and every long wait is a deadlock.
  for (int index = 0; index < 100; ++index) waits.record_wait(5, 230ms, /*is_granted=*/false);
  get_commits_per_step = [](int) { return 100; };
  start_sites({});
  run_for(300s);
  EXPECT_GT(count_trials("level -0.50"), 0);
  EXPECT_EQ(
      count_trials("level +0.50") + count_trials("entry 0 -0.50") + count_trials("entry 0 +0.50"),
      0);
}

// A node of that version cannot follow such a trial.
TEST_F(TunerTest, ProposesNoFallingTableInClusterVersion4) {
  cluster_version = ClusterVersion::v4;
  extra_timeouts_per_step = 100;
  start_sites({});
  run_for(120s);
  EXPECT_GT(count_trials("short table"), 0);
  EXPECT_EQ(count_trials("falling table"), 0);
}

TEST_F(TunerTest, SmallStepsDoNotRepeatTheTrialOfAFarWorseDefaultTable) {
  get_commits_per_step = [this](int site) {
    if (get_level(site) > 0) return 50;
    return tuners[site]->get_timeouts()[0] > 2s ? 105 : 100;
  };
  start_sites({});
  run_for(240s);
  EXPECT_GT(std::stod(tuners[0]->get_timeout_rows().rows(0).values(2)), 2000);
  EXPECT_EQ(count_trials("return to the default table"), 1);
}

TEST_F(TunerTest, TableThatOnlyEqualsTheDefaultDoesNotStay) {
  get_commits_per_step = [](int) { return 100; };
  start_sites({.initial_timeout_ms = 20});
  run_for(90s);
  EXPECT_EQ(get_learned_timeout_ms(0), default_timeouts_ms[5]);
  EXPECT_THAT(get_verdicts(0), Contains("restored"));
}

TEST_F(TunerTest, ExplorationCostsLittleIfEveryCandidateIsFarWorse) {
  get_commits_per_step = [this](int site) {
    const bool is_default = std::ranges::equal(tuners[site]->get_timeouts(), default_timeouts_ms,
                                               {}, {}, from_milliseconds);
    return is_default ? 100 : 50;
  };
  start_sites({});
  EXPECT_GT(measure_commits(600s), 97);
  EXPECT_GT(measure_commits(3600s), 99.3);
  EXPECT_EQ(get_learned_timeout_ms(0), default_timeouts_ms[5]);
}

TEST_F(TunerTest, LearnsNothingWhileClientsNeedAnUnreachableSite) {
  start_sites({.initial_timeout_ms = 1});
  isolate_site(0);
  failures_per_step = 5;
  run_for(300s);
  for (int site = 0; site < site_count; ++site) {
    EXPECT_THAT(tuners[site]->get_timeouts(), Each(1ms));
    EXPECT_THAT(get_verdicts(site), IsEmpty());
  }
}

TEST_F(TunerTest, RecoveryFromADiskStallIsNoGainOfACandidate) {
  // No table is better than another.
  get_commits_per_step = [this](int) { return first_site_sync_duration > 1ms ? 40 : 100; };
  start_sites({});
  for (int stall = 0; stall < 20; ++stall) {
    first_site_sync_duration = 1ms;
    run_for(90s + stall * 1s);
    first_site_sync_duration = 300ms;
    run_for(12s);
  }
  for (int site = 0; site < site_count; ++site) {
    EXPECT_THAT(get_verdicts(site), Not(IsEmpty()));
    EXPECT_THAT(get_verdicts(site), Each(Not(::testing::StartsWith("accepted"))));
  }
}

TEST_F(TunerTest, LearnsOnDisksThatStaySlow) {
  first_site_sync_duration = 300ms;
  start_sites({.initial_timeout_ms = 1});
  run_for(300s);
  EXPECT_GT(get_learned_timeout_ms(0), 20);
}

TEST_F(TunerTest, TrialRowsGiveTheMeasuredEffects) {
  get_commits_per_step = [this](int site) {
    if (tuners[0]->get_timeouts()[5] != from_milliseconds(short_timeouts_ms[5])) return 100;
    return site == 0 ? 80 : 100 + 20 * site;
  };
  start_sites({.mode = TunerMode::off});
  start_site(0, {});
  run_for(20s);
  const proto::TextRow row = tuners[0]->get_trial_rows(now).rows(0);
  EXPECT_EQ(row.values(4), "short table");
  EXPECT_NEAR(std::exp(std::stod(row.values(5))), 0.8, 0.001);
  EXPECT_NEAR(std::exp(std::stod(row.values(6))), 1.4, 0.001);
  EXPECT_EQ(row.values(7), "accepted as helpful");
}

TEST_F(TunerTest, EveryChangeOfATableHasARow) {
  const auto check_rows_for = [this](Duration duration) {
    for (Duration time{}; time < duration; time += 1s) {
      run_for(1s);
      for (const auto& tuner : tuners) {
        std::string expected = "1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0";
        const proto::TextTable trials = tuner->get_trial_rows(now);
        for (const proto::TextRow& row : trials.rows()) {
          const std::string& verdict = row.values(7);
          if (verdict.starts_with("accepted") || verdict == "restored" || verdict == "applied") {
            expected = row.values(15);
          }
        }
        std::string actual;
        const proto::TextTable timeouts = tuner->get_timeout_rows();
        for (const proto::TextRow& row : timeouts.rows()) actual += ", " + row.values(2);
        ASSERT_EQ(actual.substr(2), expected);
      }
    }
  };
  start_sites({.initial_timeout_ms = 1});
  isolate_site(0);
  check_rows_for(60s);
  isolate_site(-1);
  check_rows_for(20s);
  start_site(1, {.initial_timeout_ms = 1});
  EXPECT_FALSE(tuners[2]->pin_timeouts(std::array{900.0, 7.0}));
  tuners[3]->reset_timeouts();
  check_rows_for(120s);
}

TEST_F(TunerTest, NewLeaderContinuesFromTheLoggedTable) {
  start_sites({.initial_timeout_ms = 1});
  run_for(60s);
  const double learned_timeout_ms = get_learned_timeout_ms(2);
  start_site(2, {.initial_timeout_ms = 1});
  EXPECT_EQ(get_learned_timeout_ms(2), learned_timeout_ms);
  EXPECT_EQ(tuners[2]->get_trial_rows({}).rows(0).values(2), "restart");
  run_for(120s);
  EXPECT_GT(tuners[2]->get_trial_rows({}).rows_size(), 3);
  start_site(2, {.mode = TunerMode::off, .initial_timeout_ms = 7});
  EXPECT_THAT(tuners[2]->get_timeouts(), Each(7ms));
}

TEST_F(TunerTest, PeersFollowTheSuccessorOfTheLastProposer) {
  start_sites({});
  run_for(400s);
  const auto get_last_trial = [this](int site) {
    return *tuners[site]->get_trial_rows(now).rows().rbegin();
  };
  const std::string earlier_number = get_last_trial(0).values(1);
  while (get_last_trial(0).values(1) == earlier_number) run_for(1s);
  const proto::TextRow last_trial = get_last_trial(0);
  const int proposer = std::stoi(last_trial.values(3)) - 1;
  start_site(proposer, {});
  run_for(60s);
  EXPECT_GT(std::stoi(tuners[proposer]->get_trial_rows(now).rows().at(1).values(1)),
            std::stoi(last_trial.values(1)));
}

TEST_F(TunerTest, IsolatedSiteKeepsItsTableAndRejoins) {
  start_sites({.initial_timeout_ms = 1});
  isolate_site(0);
  run_for(120s);
  EXPECT_EQ(get_learned_timeout_ms(0), 1);
  EXPECT_THAT(get_verdicts(0), IsEmpty());
  EXPECT_NEAR(get_learned_timeout_ms(1), 100, 30);
  isolate_site(-1);
  run_for(20s);
  for (int site = 0; site < site_count; ++site) EXPECT_NEAR(get_learned_timeout_ms(site), 100, 35);
}

TEST_F(TunerTest, LearnsAfterASiteIsRetired) {
  start_sites({.initial_timeout_ms = 3000});
  run_for(2s);
  for (int site = 0; site < 3; ++site) tuners[site]->set_sites(SiteSet::from_count(3));
  isolate_site(3);
  run_for(120s);
  EXPECT_NEAR(get_learned_timeout_ms(0), 100, 30);
}

TEST_F(TunerTest, FaultAtOneSiteDiscardsTheTrialEverywhere) {
  get_commits_per_step = [](int) { return 100; };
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
