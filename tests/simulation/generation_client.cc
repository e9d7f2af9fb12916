#include "simulation/generation_client.h"

#include <algorithm>
#include <array>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t pages_per_site = 2;

void check_error(const Response& response, std::string_view statement) {
  if (response.is_success() || is_retryable_abort(response) || is_unknown_outcome(response)) return;
  throw Violation("unexpected error: \"{}\" received {} {}", statement, response.error_code,
                  response.error_message);
}

Task<> end_failed_block(SqlClient& client, bool is_in_transaction) {
  if (!is_in_transaction || !client.is_connected()) co_return;
  const Response response = co_await client.execute_query("ROLLBACK");
  if (!response.is_success()) client.disconnect();
}

}  // namespace

GenerationClient::GenerationClient(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      is_enabled_(context.random.draw_chance(0.4)),
      writer_(context, cluster, 1 + context.random.draw_below(scenario.get_site_count()),
              "generation writer") {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    readers_.emplace_back(context, cluster, site, fmt::format("generation reader {}", site));
  }
}

std::vector<std::string> GenerationClient::get_setup_statements() const {
  if (!is_enabled_) return {};
  return {
      "CREATE TABLE generations (site integer PRIMARY KEY, generation integer) "
      "WITH (site_column = 'site')",
      "CREATE TABLE pages (site integer, id integer, generation integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = 'site')",
      fmt::format("INSERT INTO generations SELECT n, 0 FROM generate_series(1, {}) AS n",
                  scenario_.get_site_count()),
      make_insert(0)};
}

// Odd generations have other keys, so a missed insert or delete shows as a wrong count.
std::string GenerationClient::make_insert(int generation) const {
  std::vector<std::string> rows;
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
    for (std::size_t id = 0; id < pages_per_site; ++id) {
      rows.push_back(fmt::format("({}, {}, {})", site, id + generation % 2, generation));
    }
  }
  return fmt::format("INSERT INTO pages VALUES {}", fmt::join(rows, ", "));
}

Task<> GenerationClient::replace_rows(TimePoint end_time) {
  for (int generation = 1; is_enabled_ && context_.get_time() < end_time; ++generation) {
    const bool truncates = context_.random.draw_chance(0.2);
    std::vector<Statement> statements = {
        {"BEGIN"},
        {truncates ? "TRUNCATE pages" : "DELETE FROM pages"},
        {make_insert(generation)},
        {fmt::format("UPDATE generations SET generation = {}", generation)},
        {"COMMIT"}};
    co_await writer_.connect();
    const Response response = co_await writer_.execute_batch(std::move(statements));
    check_error(response, "the next generation");
    if (response.is_success()) {
      // After an unknown outcome an older generation may still follow, so the writer stops.
      acknowledged_generation_ = generation;
      ++context_.statistics[truncates ? "generations by TRUNCATE" : "generations by DELETE"];
    } else if (is_unknown_outcome(response)) {
      break;
    }
    co_await end_failed_block(writer_, response.is_in_transaction);
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 40));
  }
}

Task<std::vector<int>> GenerationClient::fetch_generations(SqlClient& client, std::string query,
                                                           std::size_t row_count) {
  const Response response = co_await client.execute_query(query);
  check_error(response, query);
  co_await end_failed_block(client, response.is_in_transaction && !response.is_success());
  std::vector<int> generations;
  if (!response.is_success()) co_return generations;
  if (response.results.at(0).rows.size() != row_count) {
    throw Violation("torn snapshot: \"{}\" returned {} rows, not {}", query,
                    response.results.at(0).rows.size(), row_count);
  }
  for (const Row& row : response.results.at(0).rows) {
    generations.push_back(std::stoi(row.at(0)));
    generations.push_back(std::stoi(row.at(1)));
  }
  co_return generations;
}

Task<> GenerationClient::read_rows(SiteId site, TimePoint end_time) {
  Random& random = context_.random;
  SqlClient& client = readers_[site - 1];
  const SiteId site_count = scenario_.get_site_count();
  while (is_enabled_ && context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 60));
    const int min_generation = acknowledged_generation_;
    const bool is_block = random.draw_chance(0.5);
    if (is_block) {
      const char* begin = random.draw_chance(0.5) ? "BEGIN" : "BEGIN READ ONLY DEFERRABLE";
      const Response response = co_await client.execute_query(begin);
      if (!response.is_success()) continue;
    }
    std::vector<int> seen;
    bool is_aborted = false;
    for (int count = is_block ? 3 : 1; count > 0 && !is_aborted; --count) {
      const SiteId first = 1 + random.draw_below(site_count);
      const SiteId second = 1 + random.draw_below(site_count);
      // The join finds its second site in its first round. A wide row makes that result large.
      const std::array<std::pair<std::string, std::size_t>, 3> queries = {{
          {"SELECT generation, generation FROM pages", pages_per_site * site_count},
          {fmt::format("SELECT generation, generation FROM generations WHERE site = {}", first), 1},
          {fmt::format(
               "SELECT g.generation, p.generation FROM (SELECT generation, site * 0 + {} AS "
               "next_site, repeat(site::text, {}) AS padding FROM generations WHERE site = {} "
               "LIMIT 1) AS g JOIN pages AS p ON p.site = g.next_site AND p.id = 1 "
               "WHERE g.padding <> ''",
               second, random.draw_chance(0.5) ? 1 : 40000, first),
           1},
      }};
      const auto& [query, row_count] = queries[random.draw_below(queries.size())];
      const std::vector<int> generations = co_await fetch_generations(client, query, row_count);
      is_aborted = generations.empty();
      seen.insert(seen.end(), generations.begin(), generations.end());
      if (count == 1 || is_aborted || !random.draw_chance(0.3)) continue;
      co_await context_.sleep_for(context_.draw_duration(10ms, 4s));
      is_aborted = !client.is_connected();
    }
    co_await end_failed_block(client, is_block && !is_aborted);
    ++context_.statistics[is_aborted ? "generation reads aborted" : "generation reads"];
    if (seen.empty()) continue;
    if (std::ranges::min(seen) != std::ranges::max(seen)) {
      throw Violation("torn snapshot: {} saw generations {}", client.get_name(),
                      fmt::join(seen, ", "));
    }
    if (seen.front() < min_generation) {
      throw Violation("stale read: {} saw generation {} after {} was acknowledged",
                      client.get_name(), seen.front(), min_generation);
    }
  }
}

}  // namespace interlock::simulation
