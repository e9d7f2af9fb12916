#include "simulation/schema_client.h"

#include <utility>

#include "base/error_codes.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {

SchemaClient::SchemaClient(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    clients_.push_back(
        std::make_unique<SqlClient>(context, cluster, site, fmt::format("schema client {}", site)));
  }
}

Task<> SchemaClient::change_schema(TimePoint end_time) {
  Random& random = context_.random;
  for (int number = 1; scenario_.has_schema_changes; ++number) {
    const Duration interval = context_.draw_exponential(scenario_.load_duration / 5);
    if (context_.get_time() + interval >= end_time) break;
    co_await context_.sleep_for(interval);

    const std::uint64_t kind = random.draw_below(3);
    if (kind == 0) {
      const std::string_view table =
          draw_choice<std::string_view>(random, {"lists", "counters", "buckets"});
      const Outcome outcome = co_await execute_change(
          fmt::format("ALTER TABLE {} ADD COLUMN added_{} integer DEFAULT 7", table, number));
      objects_.push_back({fmt::format("SELECT max(added_{}) FROM {}", number, table), outcome});
    } else if (kind == 1) {
      // The first gives reads another access path. The second ends the use of reservations.
      const bool is_on_buckets = random.draw_chance(0.7);
      const std::string_view target =
          is_on_buckets ? "buckets (site, id_copy)" : "counters (stock)";
      const Outcome outcome =
          co_await execute_change(fmt::format("CREATE INDEX index_{} ON {}", number, target));
      if (outcome == Outcome::committed && random.draw_chance(0.3)) {
        co_await execute_change(fmt::format("DROP INDEX index_{}", number));
      }
    } else {
      Outcome outcome = co_await execute_change(fmt::format(
          "CREATE TABLE table_{} (site integer PRIMARY KEY) WITH (site_column = 'site')", number));
      if (outcome == Outcome::committed && random.draw_chance(0.5)) {
        const Outcome drop = co_await execute_change(fmt::format("DROP TABLE table_{}", number));
        if (drop != Outcome::aborted)
          outcome = drop == Outcome::committed ? Outcome::aborted : drop;
      }
      objects_.push_back({fmt::format("SELECT count(*) FROM table_{}", number), outcome});
    }
  }
}

Task<> SchemaClient::check_schema() {
  for (SchemaObject& object : objects_) {
    for (const std::unique_ptr<SqlClient>& client : clients_) {
      const bool exists = co_await query_existence(*client, object.query);
      const Outcome actual = exists ? Outcome::committed : Outcome::aborted;
      if (object.outcome != Outcome::unknown && object.outcome != actual) {
        throw Violation("diverged schema: \"{}\" {} at site={}", object.query,
                        exists ? "succeeds" : "fails", client->get_site());
      }
      object.outcome = actual;
    }
  }
}

Task<Outcome> SchemaClient::execute_change(std::string statement) {
  SqlClient& client = *clients_[context_.random.draw_below(clients_.size())];
  const Response response = co_await client.execute_query(statement);
  if (is_unknown_outcome(response)) co_return Outcome::unknown;
  if (is_retryable_abort(response)) co_return Outcome::aborted;
  if (!response.is_success()) {
    throw Violation("unexpected error: \"{}\" received {} {}", statement, response.error_code,
                    response.error_message);
  }
  ++context_.statistics["schema changes committed"];
  co_return Outcome::committed;
}

Task<bool> SchemaClient::query_existence(SqlClient& client, std::string query) {
  while (true) {
    const Response response = co_await client.execute_query(query);
    if (response.is_success()) co_return true;
    if (response.error_code == error_code::undefined_table ||
        response.error_code == error_code::undefined_column) {
      co_return false;
    }
    if (!is_retryable_abort(response) && !is_unknown_outcome(response)) {
      throw Violation("unexpected error: \"{}\" received {} {}", query, response.error_code,
                      response.error_message);
    }
    co_await context_.sleep_for(200ms);
  }
}

}  // namespace interlock::simulation
