#include "simulation/transaction_client.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error_codes.h"

namespace interlock::simulation {
namespace {

constexpr Duration answer_bound = 30s;
// For a client that was itself idle until near or past `answer_bound`.
constexpr Duration late_batch_bound = 5s;
// Of the snapshot of speculative statements, unless a fault delays messages or changes clocks.
constexpr Duration max_mirror_age = 1s;

Step make_fixed_step(std::string text) {
  return {.start = [text = std::move(text)] { return Statement{text}; }};
}

// True if the added node `address` is not yet in its leader's configuration, and a fault since
// `time` can have delayed the commit of the topology at its site. Such a node is isolated, although
// its own site has no fault.
bool is_join_delayed_by_fault(Cluster& cluster, NodeAddress address, TimePoint time) {
  const Node* leader = cluster.find_leader(address.site);
  if (leader == nullptr || !leader->process) return false;
  const raft::Status status = leader->process->get_status().raft;
  if ((status.voters | status.learners).contains(address.node)) return false;
  return std::ranges::any_of(cluster.get_topology().get_sites(), [&](SiteId site) {
    return !cluster.is_undisturbed_since(address.site, site, time);
  });
}

}  // namespace

bool is_retryable_abort(const Response& response) {
  return response.error_code == error_code::serialization_failure ||
         response.error_code == error_code::deadlock_detected;
}

bool is_unknown_outcome(const Response& response) {
  return response.error_code == error_code::connection_failure ||
         response.error_code == error_code::admin_shutdown ||
         response.error_code == error_code::statement_completion_unknown;
}

TransactionClient::TransactionClient(Context& context, const Scenario& scenario, Cluster& cluster,
                                     Workload& workload, SiteId site, std::string name)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      workload_(workload),
      client_(context, cluster, site, name),
      status_client_(context, cluster, 1 + context.random.draw_below(scenario.get_site_count()),
                     std::move(name) + " status") {}

Task<> TransactionClient::run_transactions(TimePoint end_time) {
  end_time_ = end_time;
  while (true) {
    const Duration think_time = context_.draw_exponential(scenario_.mean_think_time);
    if (context_.get_time() + think_time >= end_time) break;
    co_await context_.sleep_for(think_time);
    co_await run_random_transaction();
    // Asking at once races with the commit; the rest is asked after all faults.
    if (!unsettled_.empty() && context_.random.draw_chance(0.5)) {
      const bool is_settled = co_await query_status(unsettled_.back());
      if (is_settled) unsettled_.pop_back();
    }
  }
}

Task<> TransactionClient::run_audit(TimePoint end_time, bool is_writer) {
  while (scenario_.audited_site_count > 0 && context_.get_time() < end_time) {
    co_await client_.connect();
    const TransactionNumber number = workload_.add_transaction();
    std::vector<Step> steps = workload_.make_audit_steps(number, is_writer);
    // A transaction whose id is known keeps its locks while it is idle.
    if (!is_writer && context_.random.draw_chance(0.5)) {
      steps.insert(steps.begin(), make_fixed_step("SELECT pg_current_xact_id()"));
    }
    co_await run_transaction(number, std::move(steps), 0, Ending::commit);
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 60));
  }
}

Task<> TransactionClient::run_probes(TimePoint end_time) {
  Random& random = context_.random;
  const std::vector<Transaction>& transactions = workload_.get_history().transactions;
  while (context_.get_time() < end_time) {
    co_await client_.connect();
    const TimePoint poll_time = context_.get_time();
    co_await context_.sleep_for(context_.draw_duration(1ms, 10ms));
    const bool probes_running_writer = random.draw_chance(0.02);
    const auto recent = transactions | std::views::reverse | std::views::take(100);
    const auto writer = std::ranges::find_if(recent, [&](const Transaction& transaction) {
      return !transaction.writes.empty() && transaction.end_time >= poll_time &&
             (transaction.outcome == Outcome::committed || probes_running_writer);
    });
    if (writer == recent.end()) continue;
    const TransactionNumber writer_number = &*writer - transactions.data();
    const TransactionNumber number = workload_.add_transaction();
    std::vector<Step> steps = workload_.make_probe_steps(number, writer_number);
    const bool is_block = random.draw_chance(0.5);
    if (is_block && random.draw_chance(0.5)) {
      steps.insert(steps.begin(), make_fixed_step("SET TRANSACTION READ ONLY, DEFERRABLE"));
      workload_.get_history().transactions[number].is_declared_read_only = true;
    }
    if (is_block) allow_staleness(number, steps);
    ++context_.statistics["probes of a commit"];
    co_await run_transaction(number, std::move(steps), is_block ? 0.8 : 0.0,
                             is_block ? Ending::commit : Ending::implicit_commit);
  }
}

void TransactionClient::allow_staleness(TransactionNumber number, std::vector<Step>& steps) {
  if (!context_.random.draw_chance(0.15)) return;
  const Duration staleness = draw_choice<Duration>(context_.random, {600ms, 1s, 30s});
  steps.insert(steps.begin(), make_fixed_step(fmt::format("SET LOCAL interlock.max_staleness = {}",
                                                          staleness / 1ms)));
  // The age is measured by the home site's clock, and by messages that a fault can delay.
  workload_.get_history().transactions[number].snapshot_time =
      cluster_.find_last_undisturbed_time(context_.get_time()) - staleness;
}

Task<> TransactionClient::resolve_outcomes() {
  while (!unsettled_.empty()) {
    const bool is_settled = co_await query_status(unsettled_.back());
    if (is_settled) {
      unsettled_.pop_back();
    } else {
      co_await context_.sleep_for(200ms);
    }
  }
}

Task<> TransactionClient::read_final_state() {
  while (true) {
    co_await client_.connect();
    const TransactionNumber number = workload_.add_transaction();
    std::vector<Step> steps = workload_.make_final_steps(number);
    co_await run_transaction(number, std::move(steps), 0, Ending::commit);
    if (workload_.get_history().transactions[number].outcome == Outcome::committed) break;
    co_await context_.sleep_for(200ms);
  }
}

Task<> TransactionClient::run_random_transaction() {
  Random& random = context_.random;
  co_await client_.connect();
  const TransactionNumber number = workload_.add_transaction();
  std::vector<Step> steps = workload_.draw_steps(number, client_.get_site());
  const bool has_savepoints = random.draw_chance(0.15);
  if (has_savepoints) workload_.add_savepoints(client_.get_site(), steps);
  if (random.draw_chance(0.2)) {
    Step read_id = make_fixed_step("SELECT pg_current_xact_id()");
    read_id.on_result = [this, number](const StatementResult& result) {
      unsettled_.push_back({number, result.rows.at(0).at(0)});
    };
    steps.front().needs_earlier_results = true;
    steps.insert(steps.begin(), std::move(read_id));
  }
  const double split_probability = draw_choice(random, {0.0, 0.0, 0.3, 1.0});
  Ending ending = Ending::commit;
  if (random.draw_chance(0.1)) {
    ending = random.draw_chance(0.7) ? Ending::rollback : Ending::disconnect;
  } else if (split_probability == 0 && !has_savepoints &&
             std::ranges::none_of(steps, &Step::needs_earlier_results) && random.draw_chance(0.3)) {
    ending = Ending::implicit_commit;
  }
  if (ending != Ending::implicit_commit) allow_staleness(number, steps);
  co_await run_transaction(number, std::move(steps), split_probability, ending);
}

Task<> TransactionClient::run_transaction(TransactionNumber number, std::vector<Step> steps,
                                          double split_probability, Ending ending) {
  Random& random = context_.random;
  if (ending != Ending::implicit_commit) steps.insert(steps.begin(), make_fixed_step("BEGIN"));
  if (ending == Ending::commit) steps.push_back(make_fixed_step("COMMIT"));
  if (ending == Ending::rollback) steps.push_back(make_fixed_step("ROLLBACK"));
  context_.trace_event("{} runs T{}", client_.get_name(), number);

  const TimePoint start_time = context_.get_time();
  const TimePoint node_deadline = client_.get_node_time() + answer_bound;
  std::optional<TimePoint>& snapshot_time =
      workload_.get_history().transactions[number].snapshot_time;
  if (!snapshot_time) snapshot_time = start_time;
  workload_.get_history().transactions[number].home_site = client_.get_site();
  if (scenario_.has_mirrors && ending != Ending::implicit_commit &&
      !workload_.get_history().transactions[number].is_declared_read_only) {
    workload_.get_history().transactions[number].mirror_time =
        cluster_.find_last_undisturbed_time(start_time) - max_mirror_age;
  }
  has_interrupted_ = false;
  Response response;
  bool has_commit = false;
  for (std::size_t end_index = 0; end_index < steps.size() && response.is_success();) {
    if (end_index > 0 && random.draw_chance(scenario_.idle_probability) &&
        context_.get_time() < end_time_) {
      const Duration max_idle_time = random.draw_chance(0.1) ? scenario_.load_duration : 1500ms;
      co_await context_.sleep_for(Duration(random.draw_below(max_idle_time.count())));
    }
    if (steps[end_index].idle_time > 0s) co_await context_.sleep_for(steps[end_index].idle_time);
    const std::size_t first_index = end_index;
    std::vector<Statement> statements;
    do {
      statements.push_back(steps[end_index++].start());
    } while (end_index < steps.size() && !steps[end_index].needs_earlier_results &&
             !random.draw_chance(split_probability));
    has_commit = end_index == steps.size() &&
                 (ending == Ending::commit || ending == Ending::implicit_commit);

    const TimePoint deadline = std::max(node_deadline, client_.get_node_time() + late_batch_bound);
    schedule_interruption();
    response = co_await client_.execute_batch(std::move(statements));
    ++batch_count_;
    if (client_.get_node_time() > deadline) {
      throw Violation("late answer: T{} took {} ms", number,
                      to_milliseconds(context_.get_time() - start_time));
    }
    std::size_t index = first_index;
    for (const StatementResult& result : response.results) {
      if (const auto& on_result = steps.at(index++).on_result) on_result(result);
    }
    if (response.error_code == error_code::check_violation && index < end_index &&
        steps[index].on_check_violation) {
      steps[index].on_check_violation();
    } else {
      check_answer(number, response, start_time, has_commit);
    }
    // A step after the ROLLBACK TO records its write when it is sent, so it cannot be sent again.
    if ((response.error_code == error_code::check_violation ||
         response.error_code == error_code::query_canceled) &&
        index < end_index && index + steps[index].rollback_distance >= end_index) {
      ++context_.statistics["errors in a savepoint: " + response.error_code];
      end_index = index + steps[index].rollback_distance;
      response = {};
    }
  }

  Transaction& transaction = workload_.get_history().transactions[number];
  transaction.end_time = context_.get_time();
  if (has_commit && is_unknown_outcome(response)) {
    transaction.outcome = Outcome::unknown;
  } else {
    const bool is_committed =
        has_commit && response.is_success() && response.results.back().command_tag != "ROLLBACK";
    transaction.outcome = is_committed ? Outcome::committed : Outcome::aborted;
  }
  ++context_.statistics[transaction.outcome == Outcome::committed ? "transactions committed"
                        : transaction.outcome == Outcome::unknown
                            ? "transactions unknown: " + response.error_code
                            : "transactions aborted: " + response.error_code];
  if (ending == Ending::disconnect || response.error_code == error_code::admin_shutdown) {
    client_.disconnect();
  } else if (response.is_in_transaction && client_.is_connected()) {
    std::vector<Statement> rollback = {{"ROLLBACK"}};
    response = co_await client_.execute_batch(std::move(rollback));
    if (!response.is_success()) client_.disconnect();
  }
}

void TransactionClient::schedule_interruption() {
  if (context_.get_time() >= end_time_ || !context_.random.draw_chance(0.03)) return;
  const Duration delay = context_.draw_duration(100us, 2 * scenario_.max_round_trip);
  context_.loop.schedule_task(delay, [this, batch_number = batch_count_] {
    if (batch_number != batch_count_) return;
    has_interrupted_ = context_.random.draw_chance(0.5);
    has_interrupted_ ? client_.disconnect() : client_.request_cancel();
  });
}

void TransactionClient::check_answer(TransactionNumber number, const Response& response,
                                     TimePoint start_time, bool has_commit) const {
  const SiteId site = client_.get_site();
  const bool has_home_fault = !cluster_.is_undisturbed_since(site, site, start_time);
  bool is_allowed = response.is_success() || is_retryable_abort(response);
  if (response.error_code == error_code::query_canceled) {
    is_allowed = client_.has_requested_cancel();
  } else if (response.error_code == error_code::statement_completion_unknown) {
    is_allowed = has_commit && (has_home_fault ||
                                cluster_.is_removed_standby(client_.get_node()->machine.address));
  } else if (is_unknown_outcome(response)) {
    is_allowed =
        has_interrupted_ || has_home_fault ||
        cluster_.has_been_leaving(client_.get_node()->machine.address) ||
        (response.error_code == error_code::admin_shutdown &&
         is_join_delayed_by_fault(cluster_, client_.get_node()->machine.address, start_time));
  }
  if (!is_allowed) {
    throw Violation("unexpected error: T{} received {} {}", number, response.error_code,
                    response.error_message);
  }
}

Task<bool> TransactionClient::query_status(KnownTransaction transaction) {
  co_await status_client_.connect();
  std::vector<Statement> statements = {{"SELECT pg_xact_status($1)", {transaction.id}}};
  if (!status_client_.uses_extended_protocol()) {
    statements = {{fmt::format("SELECT pg_xact_status('{}')", transaction.id)}};
  }
  const Response response = co_await status_client_.execute_batch(std::move(statements));
  if (is_retryable_abort(response) || is_unknown_outcome(response)) co_return false;
  const std::string status =
      response.is_success() ? response.results.at(0).rows.at(0).at(0) : response.error_message;
  ++context_.statistics["pg_xact_status: " + status];
  const bool is_acknowledged =
      workload_.get_history().transactions[transaction.number].outcome == Outcome::committed;
  if (status == "in progress" && !is_acknowledged) co_return false;
  if (status != "committed" && status != "aborted") {
    throw Violation("wrong status: pg_xact_status() of T{} gave {}", transaction.number, status);
  }
  workload_.get_history().transactions[transaction.number].reported_outcome =
      status == "committed" ? Outcome::committed : Outcome::aborted;
  co_return true;
}

}  // namespace interlock::simulation
