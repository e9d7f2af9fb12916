#include "sql/jobs/job_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/pacing.h"
#include "sql/session/timer_queue.h"
#include "support/map_view.h"

namespace interlock::sql {
namespace {

constexpr Duration step_duration = 100ms;
constexpr int job_step_count = 10;
constexpr JobId first_job_id{1};
constexpr JobId second_job_id{2};

// One site in virtual time, whose transactions take none.
class JobRunnerTest : public testing::Test, public LeaderJobContext {
 protected:
  // Its progress is the number of steps that it has committed.
  class SteppingJob final : public Job {
   public:
    explicit SteppingJob(JobRunnerTest& test) : test_(test) {}

    Task<> run(JobSteps& steps) override {
      for (int count = std::stoi(steps.get_progress()); count < job_step_count; ++count) {
        co_await steps.delay_chunk(test_.earlier_row_count_);
        co_await test_.sleep_for(step_duration);
        if (test_.before_step_) test_.before_step_(steps.get_job_id());
        JobCheckpoint checkpoint{std::to_string(count + 1)};
        co_await steps.commit_step(SiteOperations(), std::move(checkpoint));
        test_.stepped_ids_.push_back(steps.get_job_id());
      }
      co_await steps.commit_last_step(SiteOperations());
    }

   private:
    JobRunnerTest& test_;
  };

  SiteId get_home_site() const override { return 1; }
  SiteId get_founding_site_count() const override { return 1; }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  Environment& get_environment() override { return environment_; }
  double estimate_row_count(const Table&) override { return 0; }
  double estimate_commit_rate() override { return commit_rate_; }
  void log_event(std::string_view) override {}
  TimePoint get_time() const override { return now_; }
  std::string get_administrator_name() const override { return "admin"; }
  MOCK_METHOD(std::unique_ptr<JobTransaction>, begin_transaction_in, (Environment&), (override));
  MOCK_METHOD(Task<proto::TextTable>, call_site, (proto::SiteCall), (override));

  Task<> sleep_for(Duration duration) override {
    const Future<bool> woken;
    const auto timer =
        timers_.start_timer(now_ + duration, [resolve = woken.get_resolver()] { resolve(true); });
    co_await woken;
  }

  Task<RoundResults> run_transactions(std::vector<SiteOperations> rounds) override {
    RoundResults results;
    for (const SiteOperations& operations : rounds) results.push_back(apply_operations(operations));
    co_return results;
  }

  Result<OperationResults> apply_operations(const SiteOperations& operations) {
    OperationResults results;
    for (const SiteOperation& entry : operations) {
      const proto::Operation operation = entry.operation.make_message();
      for (const proto::VersionCheck& check : operation.version_checks()) {
        if (read_row(check.key()) != check.expected_value())
          return Error(error_code::stale_catalog, "a row has changed");
      }
      results.push_back(run_raw_operation(operation, view_));
    }
    return results;
  }

  std::string read_row(const std::string& key) const {
    return view_.rows.contains(key) ? view_.rows.at(key) : "";
  }
  JobRows get_job_rows(JobId id) const {
    return {read_row(make_job_record_key(id)), read_row(make_job_owner_key(id))};
  }
  proto::JobRecord::State get_job_state(JobId id) const {
    return get_job_rows(id).decode_record().state();
  }

  static JobDefinition define_job(JobId id) { return {.id = id, .site = 1, .progress = "0"}; }
  void create_job(const JobDefinition& definition) {
    ASSERT_TRUE(apply_operations({make_job_creation_operation(*this, definition)}).has_value());
  }
  JobType make_job_type() {
    return {.create_job = [this] { return std::make_unique<SteppingJob>(*this); }};
  }

  void run_for(JobRunner& runner, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      timers_.run_timers(now_);
      std::vector<KeyValue> rows;
      for (const auto& [key, row] : view_.rows) {
        if (get_job_range().contains(key)) rows.push_back({key, row});
      }
      runner.observe_jobs(rows, now_);
    }
  }

  TimePoint now_{1h};
  Environment environment_{.clock = [this] { return now_.time_since_epoch().count(); }};
  TimerQueue timers_;
  support::MapView view_;
  double commit_rate_ = 0;
  std::uint64_t earlier_row_count_ = 0;
  std::function<void(JobId)> before_step_;
  std::vector<JobId> stepped_ids_;
};

TEST_F(JobRunnerTest, JobRunsHalfOfTheTimeInABusyCluster) {
  JobRunner runner(*this, {make_job_type()});
  create_job(define_job(first_job_id));
  run_for(runner, 4 * step_duration + 50ms);
  EXPECT_EQ(stepped_ids_.size(), 4);
  commit_rate_ = busy_commit_rate;
  run_for(runner, 4 * step_duration);
  EXPECT_EQ(stepped_ids_.size(), 6);
}

TEST_F(JobRunnerTest, DelayOfAChunkReplacesThePauseInABusyCluster) {
  JobRunner runner(*this, {make_job_type()});
  earlier_row_count_ = 30'000;
  create_job(define_job(first_job_id));
  run_for(runner, 2 * step_duration + 50ms);
  EXPECT_EQ(stepped_ids_.size(), 2);
  commit_rate_ = busy_commit_rate;
  // The running step ends with a whole pause. Each later one waits 90 ms before, and 10 ms after.
  run_for(runner, 6 * step_duration);
  EXPECT_EQ(stepped_ids_.size(), 5);
}

TEST_F(JobRunnerTest, NewRecoveryEpochRollsBackOnlyTheJobsThatNameOne) {
  JobRunner runner(*this, {make_job_type()});
  JobDefinition definition = define_job(first_job_id);
  definition.recovery_epoch = "";
  create_job(definition);
  create_job(define_job(second_job_id));
  run_for(runner, 3 * step_duration + 50ms);
  view_.rows[make_recovery_epoch_key()] = "1";
  run_for(runner, 10s);
  EXPECT_EQ(std::ranges::count(stepped_ids_, first_job_id), 3);
  EXPECT_EQ(get_job_state(first_job_id), proto::JobRecord::ROLLED_BACK);
  EXPECT_EQ(get_job_state(second_job_id), proto::JobRecord::SUCCEEDED);
}

TEST_F(JobRunnerTest, RequiredJobOutlastsErrorsAndCancelsAndBlocksOtherJobs) {
  JobType required_type = make_job_type();
  required_type.blocks_other_jobs = true;
  required_type.list_required_jobs = []() -> Task<std::vector<JobDefinition>> {
    std::vector<JobDefinition> definitions(1, define_job(first_job_id));
    definitions[0].is_cancelable = false;
    co_return definitions;
  };
  before_step_ = [](JobId id) {
    if (id == first_job_id) throw Error(error_code::unique_violation, "a duplicate key");
  };
  create_job(define_job(second_job_id));
  JobRunner runner(*this, {required_type});
  run_for(runner, 60s);
  EXPECT_THAT(stepped_ids_, testing::IsEmpty());
  EXPECT_EQ(get_job_rows(first_job_id).decode_owner().failure_message(), "a duplicate key");
  Task<bool> cancel = cancel_job(*this, 1, first_job_id);
  cancel.start();
  EXPECT_FALSE(cancel.take_result());

  before_step_ = nullptr;
  run_for(runner, 10s);
  std::vector<JobId> expected_ids(job_step_count, first_job_id);
  expected_ids.insert(expected_ids.end(), job_step_count, second_job_id);
  EXPECT_EQ(stepped_ids_, expected_ids);
}

TEST_F(JobRunnerTest, RecordOfAFinishedJobExpires) {
  JobRunner runner(*this, {make_job_type()});
  create_job(define_job(first_job_id));
  run_for(runner, 2s);
  now_ += JobRunner::record_retention - 10s;
  run_for(runner, 1s);
  EXPECT_EQ(get_job_state(first_job_id), proto::JobRecord::SUCCEEDED);
  run_for(runner, 10s);
  EXPECT_THAT(view_.rows, testing::IsEmpty());
}

}  // namespace
}  // namespace interlock::sql
