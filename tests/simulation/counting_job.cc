#include "simulation/counting_job.h"

#include <memory>
#include <string>
#include <utility>

#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"

namespace interlock::simulation {
namespace {

// Its progress is the number of rows that have its unit.
class CountingJob final : public sql::Job {
 public:
  CountingJob(Context& context, sql::LeaderJobContext& leader)
      : context_(context), leader_(leader) {}

  Task<> run(sql::JobSteps& steps) override {
    for (std::uint64_t count = std::stoul(steps.get_progress()); count < get_row_count(); ++count) {
      // A long pause makes the leader take over from a driver that then continues.
      co_await leader_.sleep_for(context_.random.draw_chance(0.04)
                                     ? context_.draw_duration(5500ms, 7s)
                                     : context_.draw_duration(1ms, 200ms));
      co_await add_to_row(steps, count, 1, count + 1);
    }
    if (context_.random.draw_chance(0.1))
      throw sql::JobFailure{Error(error_code::check_violation, "a planned failure")};
    co_await steps.commit_last_step(sql::SiteOperations());
  }

  Task<> roll_back(sql::JobSteps& steps) override {
    for (std::uint64_t count = std::stoul(steps.get_progress()); count > 0; --count)
      co_await add_to_row(steps, count - 1, -1, count - 1);
    co_await steps.commit_last_step(sql::SiteOperations());
  }

 private:
  std::uint64_t get_row_count() const {
    return CountingJobs::rows_per_site * leader_.get_founding_site_count();
  }

  Task<> add_to_row(sql::JobSteps& steps, std::uint64_t row_index, std::int64_t sign,
                    std::uint64_t new_count) {
    const auto catalog = std::make_shared<const sql::Catalog>(co_await leader_.read_home_catalog());
    const std::unique_ptr<sql::JobTransaction> transaction = leader_.begin_transaction();
    Task<sql::StatementResult> update = transaction->run_query(
        fmt::format("UPDATE parcels SET amount = amount + {} WHERE site = {} AND id = {}",
                    sign * CountingJobs::get_unit(steps.get_job_id()),
                    1 + row_index / CountingJobs::rows_per_site,
                    row_index % CountingJobs::rows_per_site),
        catalog);
    co_await update;
    sql::JobCheckpoint checkpoint{
        std::to_string(new_count),
        static_cast<double>(new_count) / static_cast<double>(get_row_count())};
    co_await steps.commit_step(*transaction, std::move(checkpoint));
    ++context_.statistics["counting steps committed"];
  }

  Context& context_;
  sql::LeaderJobContext& leader_;
};

}  // namespace

std::vector<sql::JobType> CountingJobs::list_types(sql::LeaderJobContext& leader) {
  // The type owns the task, which therefore ends with the leader's term.
  const auto creation = std::make_shared<Task<>>(create_jobs(leader));
  creation->start();
  return {{.kind = kind, .create_job = [this, &leader, creation] {
             ++context_.statistics["counting jobs resumed"];
             return std::make_unique<CountingJob>(context_, leader);
           }}};
}

Task<> CountingJobs::create_jobs(sql::LeaderJobContext& leader) {
  while (job_count_ < max_job_count) {
    co_await leader.sleep_for(context_.draw_duration(100ms, 4s));
    if (context_.get_time() >= end_time_ || job_count_ == max_job_count) continue;
    sql::JobDefinition definition{.id = sql::JobId{++job_count_},
                                  .kind = kind,
                                  .site = leader.get_home_site(),
                                  .description = "counting",
                                  .progress = "0"};
    // It is driven as by a statement, or left to the runner.
    const bool is_driven_here = context_.random.draw_chance(0.7);
    CountingJob job(context_, leader);
    sql::JobDriver driver(leader, job, definition.id, sql::JobDriver::Role::statement);
    sql::SiteOperations creation;
    creation.push_back(
        is_driven_here
            ? sql::SiteOperation{definition.site, driver.make_creation_operation(definition)}
            : sql::make_job_creation_operation(leader, definition));
    try {
      co_await leader.run_transaction(std::move(creation));
    } catch (const Error&) {
      continue;
    }
    if (!is_driven_here) continue;
    const sql::JobDriver::Outcome outcome = co_await driver.drive_job();
    if (outcome != sql::JobDriver::Outcome::unknown)
      reported_successes_[definition.id] = outcome == sql::JobDriver::Outcome::succeeded;
  }
}

}  // namespace interlock::simulation
