#include "simulation/generated_transactions.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "simulation/scripted_cluster.h"
#include "simulation/statement_generator.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr Duration min_round_trip = 80ms;
// The longest round trip, and then the wait until every mirror has closed its timestamp.
constexpr Duration max_uncertain_statement_time = 200ms;
constexpr std::size_t transaction_count = 40;
constexpr const char* tested_prefix = "t_";
constexpr const char* reference_prefix = "r_";

Scenario make_scenario() {
  Scenario scenario = make_healthy_scenario(generated_site_count, 3, min_round_trip);
  scenario.has_mirrors = scenario.has_mirrors_on_followers = true;
  return scenario;
}

std::string format_answer(const Response& response) {
  if (!response.is_success()) return "ERROR " + response.error_code;
  std::string text;
  for (const Row& row : response.results.at(0).rows)
    text += fmt::format("({}) ", fmt::join(row, ", "));
  return text + response.results.at(0).command_tag;
}

struct RecordedTransaction {
  std::string format_answers() const {
    std::string text;
    for (std::size_t index = 0; index < answers.size(); ++index) {
      text += fmt::format("{} => {}; ", statements[index].text, answers[index]);
    }
    return text;
  }

  std::vector<GeneratedStatement> statements;
  std::vector<std::string> answers;  // Until it ended.
  std::vector<Duration> durations;   // Of those, and of its last command.
  TimePoint start_time;
  TimePoint end_time;
  bool has_committed = false;
  bool is_matched = false;  // A serial run has given the same answers.
};

class GeneratedRun {
 public:
  GeneratedRun(std::uint64_t seed, TraceLevel trace_level)
      : cluster_(seed, make_scenario(), trace_level) {
    for (const bool is_placed : {true, false}) {
      for (const std::string& text : list_schema_statements(is_placed)) {
        cluster_.run_setup(add_prefix(text, is_placed ? tested_prefix : reference_prefix));
      }
    }
    cluster_.run_setup("CREATE TABLE commits (numbers text)");
    cluster_.run_setup("INSERT INTO commits VALUES ('')");
    cluster_.run_query(reference_client_, "SET interlock.speculation = off");
    context_.loop.run_for(5s);
  }

  Statistics& get_statistics() { return context_.statistics; }

  void run_serially() {
    std::vector<SqlClient*> clients;
    for (SiteId site = 1; site <= generated_site_count; ++site)
      clients.push_back(&cluster_.add_client(site));
    for (std::size_t number = 0; number < transaction_count / 4; ++number) {
      SqlClient& client = *clients[number % clients.size()];
      RecordedTransaction transaction{
          generate_transaction(context_.random, client.get_site(), true)};
      // The first run teaches the gateway that the leading reads precede a write.
      for (const char* last_command : {"ROLLBACK", "COMMIT"}) {
        context_.loop.run_for(500ms);
        wait_for(run_transaction(client, tested_prefix, last_command, transaction));
        if (!has_serial_answers(transaction, last_command)) throw make_violation(transaction);
      }
      check_cost_rule(transaction);
    }
  }

  void run_concurrently() {
    std::deque<Task<>> clients;
    for (std::size_t index = draw_choice(context_.random, {2, 3, 5}); index-- > 0;) {
      clients.emplace_back(run_client(cluster_.add_client(1 + index % generated_site_count)))
          .start();
    }
    while (!std::ranges::all_of(clients, &Task<>::is_done)) context_.loop.run_for(100ms);

    const Response log = cluster_.run_query(reference_client_, "SELECT numbers FROM commits");
    TimePoint state_time = TimePoint::min();
    for (const auto number :
         absl::StrSplit(log.results.at(0).rows.at(0).at(0), ' ', absl::SkipEmpty())) {
      RecordedTransaction& committed = transactions_.at(std::stoul(std::string(number)));
      match_aborted_transactions(state_time, committed.end_time);
      committed.is_matched = committed.has_committed && has_serial_answers(committed, "COMMIT");
      if (!committed.is_matched) throw make_violation(committed);
      state_time = committed.start_time;
    }
    match_aborted_transactions(state_time, context_.get_time());
    for (const RecordedTransaction& transaction : transactions_) {
      if (!transaction.is_matched) throw make_violation(transaction);
    }
  }

  void compare_tables() {
    RecordedTransaction reads{{{"SELECT * FROM @slots ORDER BY 1, 2"},
                               {"SELECT * FROM @bookings ORDER BY 1, 2"},
                               {"SELECT * FROM @outbox ORDER BY 1, 2"}}};
    context_.loop.run_for(1s);
    wait_for(run_transaction(reference_client_, tested_prefix, "COMMIT", reads));
    if (!reads.has_committed || !has_serial_answers(reads, "COMMIT")) throw make_violation(reads);
  }

 private:
  static std::string add_prefix(const std::string& text, const char* prefix) {
    return absl::StrReplaceAll(text, {{"@", prefix}});
  }

  Violation make_violation(const RecordedTransaction& transaction) const {
    return Violation("not serializable: {}but a serial run gave: {}", transaction.format_answers(),
                     fmt::join(serial_answers_, "; "));
  }

  void wait_for(Task<> task) {
    task.start();
    while (!task.is_done()) context_.loop.run_for(5ms);
    task.take_result();
  }

  Task<> run_transaction(SqlClient& client, const char* prefix, std::string last_command,
                         RecordedTransaction& transaction, Duration mean_think_time = {}) {
    transaction.answers.clear();
    transaction.durations.clear();
    transaction.start_time = context_.get_time();
    Response response = co_await client.execute_query("BEGIN");
    for (const GeneratedStatement& statement : transaction.statements) {
      co_await context_.sleep_for(context_.draw_exponential(mean_think_time));
      const TimePoint send_time = context_.get_time();
      response = co_await client.execute_query(add_prefix(statement.text, prefix));
      if (is_retryable_abort(response)) break;
      transaction.answers.push_back(format_answer(response));
      transaction.durations.push_back(context_.get_time() - send_time);
    }
    if (!response.is_success()) last_command = "ROLLBACK";
    const TimePoint send_time = context_.get_time();
    std::vector<Statement> batch;
    for (const auto text : absl::StrSplit(last_command, ';')) batch.push_back({std::string(text)});
    response = co_await client.execute_batch(std::move(batch));
    transaction.end_time = context_.get_time();
    transaction.durations.push_back(transaction.end_time - send_time);
    transaction.has_committed = response.is_success() && last_command != "ROLLBACK";
    if (response.is_in_transaction) co_await client.execute_query("ROLLBACK");
  }

  bool has_serial_answers(const RecordedTransaction& transaction, const char* last_command) {
    RecordedTransaction serial{transaction.statements};
    if (!transactions_.empty()) serial.statements.resize(transaction.answers.size());
    wait_for(run_transaction(reference_client_, reference_prefix, last_command, serial));
    serial_answers_ = serial.answers;
    context_.statistics["generated results compared"] += serial.answers.size();
    return serial.answers == transaction.answers &&
           serial.has_committed == transaction.has_committed;
  }

  // It measures time, so it does not depend on the gateway's own count of round trips.
  void check_cost_rule(const RecordedTransaction& transaction) {
    for (std::size_t index = 0; index < transaction.durations.size(); ++index) {
      bool is_uncertain = true;  // The commit.
      if (index < transaction.answers.size()) {
        const GeneratedStatement& statement = transaction.statements[index];
        const std::string& answer = transaction.answers[index];
        const bool is_negative = (answer.starts_with("ERROR") && answer != "ERROR 25P02") ||
                                 (answer.ends_with(" 0") && answer != "SELECT 0");
        is_uncertain = statement.uses_other_site && (statement.needs_its_site || is_negative);
      }
      ++context_.statistics[is_uncertain ? "round trips allowed" : "statements answered at home"];
      const Duration duration = transaction.durations[index];
      if (duration < (is_uncertain ? max_uncertain_statement_time : min_round_trip)) continue;
      throw Violation("extra round trip: statement {} took {} ms in: {}", index + 1,
                      to_milliseconds(duration), transaction.format_answers());
    }
  }

  // Each commit locks one row, whose text is therefore a serial order.
  Task<> run_client(SqlClient& client) {
    Random& random = context_.random;
    while (transactions_.size() < transaction_count) {
      std::string last_command = "ROLLBACK";
      if (random.draw_chance(0.8)) {
        last_command = fmt::format("UPDATE commits SET numbers = numbers || ' {}'; COMMIT",
                                   transactions_.size());
      }
      RecordedTransaction& transaction = transactions_.emplace_back(
          RecordedTransaction{generate_transaction(random, client.get_site(), false)});
      const auto think_time = draw_choice<Duration>(random, {0ms, 10ms, 100ms});
      co_await run_transaction(client, tested_prefix, last_command, transaction, think_time);
      ++context_.statistics[transaction.has_committed ? "generated commits" : "generated aborts"];
    }
  }

  // An aborted transaction must have read one state too. The reference tables have one that began
  // after `start_time`, and ended by `end_time`.
  void match_aborted_transactions(TimePoint start_time, TimePoint end_time) {
    constexpr Duration max_mirror_age = 500ms;
    for (RecordedTransaction& aborted : transactions_) {
      if (!aborted.has_committed && !aborted.is_matched && aborted.end_time >= start_time &&
          aborted.start_time - max_mirror_age <= end_time) {
        aborted.is_matched = has_serial_answers(aborted, "ROLLBACK");
      }
    }
  }

  ScriptedCluster cluster_;
  Context& context_ = cluster_.get_context();
  SqlClient& reference_client_ = cluster_.add_client(1);
  std::deque<RecordedTransaction> transactions_;  // Of a concurrent run.
  std::vector<std::string> serial_answers_;
};

}  // namespace

SimulationResult run_generated_transactions(std::uint64_t seed, TraceLevel trace_level) {
  try {
    GeneratedRun run(seed, trace_level);
    seed % 2 == 1 ? run.run_serially() : run.run_concurrently();
    run.compare_tables();
    return {.statistics = run.get_statistics()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
