#include "simulation/sequence_clients.h"

#include <algorithm>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t sequence_clients_per_site = 2;

}  // namespace

SequenceClients::SequenceClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    for (std::size_t index = 1; index <= sequence_clients_per_site; ++index)
      clients_.emplace_back(context, cluster, site,
                            fmt::format("sequence client {}.{}", site, index));
  }
  // Before cluster version 5, each move can skip millions of values.
  const std::string near_end = scenario.has_upgrade ? "" : "MAXVALUE 1000100000 START 1000000000";
  models_ = {{"strided", "OWNED BY tickets.id"},
             {"blocked", near_end},
             {"descending", "INCREMENT -3 START -3", -3},
             {"cycling", "MAXVALUE 900000000 CYCLE"},
             {"single", "INCREMENT 5 START 5 MAXVALUE 900000000", 5}};
}

std::vector<std::string> SequenceClients::get_setup_statements() const {
  std::vector<std::string> statements = {
      "CREATE TABLE tickets (site integer, id bigint, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')"};
  for (const Model& model : models_)
    statements.push_back(fmt::format("CREATE SEQUENCE {} {}", model.name, model.options));
  return statements;
}

std::vector<Task<>> SequenceClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size());
  for (SqlClient& client : clients_) tasks.push_back(run_calls(client, end_time));
  return tasks;
}

Task<> SequenceClients::run_calls(SqlClient& client, TimePoint end_time) {
  Random& random = context_.random;
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 300));
    Model& model = models_[random.draw_below(models_.size())];
    if (model.is_exclusive) continue;
    if (model.running_call_count == 0 && !model.owners.empty() && random.draw_chance(0.1)) {
      co_await run_exclusive_call(client, model);
      continue;
    }
    ++model.running_call_count;
    co_await run_concurrent_call(client, model);
    --model.running_call_count;
  }
}

Task<> SequenceClients::run_concurrent_call(SqlClient& client, Model& model) {
  Random& random = context_.random;
  const std::string next_value = fmt::format("nextval('{}')", model.name);
  const auto extent = static_cast<std::int64_t>(random.draw_below(12));
  const std::uint64_t kind = model.owners.empty() ? 99 : random.draw_below(100);
  if (kind < 10) {
    const std::string query = fmt::format("SELECT setval('{}', {} + {})", model.name, next_value,
                                          extent * model.increment);
    const std::optional<std::int64_t> last = co_await take_values(client, model, query, extent + 1);
    model.last_set_ordinal = std::max(model.last_set_ordinal, last.value_or(0));
    ++context_.statistics[last ? "ranges reserved" : "reservations failed"];
  } else if (kind < 15) {
    co_await reserve_in_transaction(client, model, extent);
  } else if (kind < 18) {
    const std::string query = fmt::format("SELECT setval('{}', {}, false)", model.name, next_value);
    co_await execute_query(client, model, query);
  } else if (kind < 23) {
    const std::int64_t ordinal = model.owners.rbegin()->first + extent;
    const std::string query = fmt::format("SELECT interlock_advance_sequence('{}', {})", model.name,
                                          ordinal * model.increment);
    const std::optional<std::int64_t> result = co_await execute_query(client, model, query);
    model.last_set_ordinal = std::max(model.last_set_ordinal, result.value_or(0));
  } else if (kind < 24) {
    const std::string query = fmt::format("ALTER SEQUENCE {} CACHE {}", model.name, extent + 1);
    co_await execute_query(client, model, query);
  } else {
    const std::string query = "SELECT " + next_value;
    co_await take_values(client, model, query, 1);
  }
}

Task<> SequenceClients::reserve_in_transaction(SqlClient& client, Model& model,
                                               std::int64_t extent) {
  const std::string beginning = "BEGIN";
  const std::optional<std::int64_t> begun = co_await execute_query(client, model, beginning);
  if (!begun || !client.is_connected()) co_return;
  const std::string taking = fmt::format("SELECT nextval('{}')", model.name);
  const std::optional<std::int64_t> first = co_await take_values(client, model, taking, 1);
  if (first && client.is_connected()) {
    const std::string query =
        fmt::format("SELECT setval('{}', {})", model.name, (*first + extent) * model.increment);
    const std::optional<std::int64_t> last = co_await execute_query(client, model, query);
    for (std::int64_t ordinal = *first + 1; ordinal <= last.value_or(0); ++ordinal)
      record_owner(model, ordinal, client.get_name() + ": " + query);
    model.last_set_ordinal = std::max(model.last_set_ordinal, last.value_or(0));
  }
  const std::string ending = "ROLLBACK";
  if (client.is_connected()) co_await execute_query(client, model, ending);
}

Task<> SequenceClients::run_exclusive_call(SqlClient& client, Model& model) {
  model.is_exclusive = true;
  std::optional<std::int64_t> ordinal = model.owners.rbegin()->first;
  const std::uint64_t kind = context_.random.draw_below(3);
  if (kind == 0) {
    const std::string query = fmt::format("SELECT nextval('{}')", model.name);
    ordinal = co_await take_values(client, model, query, 1);
    model.is_exclusive = ordinal && client.is_connected();
    if (!model.is_exclusive) co_return;
    *ordinal += 9;
  }
  // The last value that a client has used may precede values of lost answers, or of another move.
  const std::string query =
      kind == 1 ? fmt::format("ALTER SEQUENCE {} RESTART {}", model.name,
                              (*ordinal + 1) * model.increment)
                : fmt::format("SELECT setval('{}', {})", model.name, *ordinal * model.increment);
  model.last_set_ordinal = std::min(model.last_set_ordinal, *ordinal);
  const std::optional<std::int64_t> result = co_await execute_query(client, model, query);
  if (!result) co_return;
  for (std::int64_t reserved = *ordinal - 8; kind == 0 && reserved <= *ordinal; ++reserved)
    record_owner(model, reserved, client.get_name() + ": " + query);
  model.last_set_ordinal = *ordinal;
  model.is_exclusive = false;
  ++context_.statistics["sequences set"];
}

Task<std::optional<std::int64_t>> SequenceClients::take_values(SqlClient& client, Model& model,
                                                               std::string query,
                                                               std::int64_t count) {
  const std::int64_t last_set_ordinal = model.last_set_ordinal;
  const std::optional<std::int64_t> last = co_await execute_query(client, model, query);
  if (!last) co_return std::nullopt;
  const std::int64_t first = *last - count + 1;
  if (first <= last_set_ordinal) {
    throw Violation("value before setval: \"{}\" took {} after a move to {}", query,
                    first * model.increment, last_set_ordinal * model.increment);
  }
  for (std::int64_t ordinal = first; ordinal <= *last; ++ordinal)
    record_owner(model, ordinal, client.get_name() + ": " + query);
  co_return last;
}

Task<std::optional<std::int64_t>> SequenceClients::execute_query(SqlClient& client,
                                                                 const Model& model,
                                                                 std::string query) {
  const Response response = co_await client.execute_query(query);
  if (response.is_success()) {
    const std::vector<Row>& rows = response.results.back().rows;
    co_return rows.empty() ? 0 : std::stoll(rows[0].at(0)) / model.increment;
  }
  if (response.error_code == error_code::sequence_generator_limit_exceeded ||
      response.error_code == error_code::numeric_value_out_of_range) {
    throw Violation("exhausted sequence: \"{}\" received \"{}\" after {} values", query,
                    response.error_message, model.owners.size());
  }
  // The values between those of a nextval() and a later setval() may be another site's.
  const bool is_refused =
      model.is_exclusive && response.error_code == error_code::object_not_in_prerequisite_state;
  if (!is_retryable_abort(response) && !is_unknown_outcome(response) && !is_refused) {
    throw Violation("unexpected error: \"{}\" received {} {}", query, response.error_code,
                    response.error_message);
  }
  co_return std::nullopt;
}

void SequenceClients::record_owner(Model& model, std::int64_t ordinal, const std::string& owner) {
  ++context_.statistics["sequence values"];
  const auto [entry, is_new] = model.owners.emplace(ordinal, owner);
  if (is_new) return;
  throw Violation("repeated value: {} belongs to \"{}\" and to \"{}\"", ordinal * model.increment,
                  entry->second, owner);
}

}  // namespace interlock::simulation
