#include "simulation/search_clients.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr int legs_per_offer = 4;
constexpr std::size_t search_limit = 5;
constexpr int searches_per_client = 250;

// Returns false if a fault or a conflict has ended the statement.
bool check_search_response(const Response& response) {
  if (response.is_success()) return true;
  if (is_retryable_abort(response) || is_unknown_outcome(response)) return false;
  throw Violation("unexpected error: a client of offers received {} {}", response.error_code,
                  response.error_message);
}

std::vector<Row> list_search_rows(const std::set<int>& sites, std::int64_t version) {
  std::vector<Row> rows;
  for (std::int64_t leg = version; leg > version - legs_per_offer; --leg) {
    for (const int site : sites)
      rows.push_back({std::to_string(version), std::to_string(site), std::to_string(leg)});
  }
  rows.resize(std::min(rows.size(), search_limit));
  return rows;
}

}  // namespace

SearchClients::SearchClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      acknowledgements_(scenario.get_site_count() + 1) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    sellers_.emplace_back(context, cluster, site, fmt::format("seller {}", site));
    searchers_.emplace_back(context, cluster, site, fmt::format("searcher {}", site));
  }
}

std::vector<std::string> SearchClients::get_setup_statements() const {
  const bool are_legs_mirrored = scenario_.has_mirrors && context_.random.draw_chance(0.8);
  return {fmt::format(
      "DO $$BEGIN "
      "CREATE TABLE offers (site integer, seller integer, version bigint NOT NULL, "
      "PRIMARY KEY (site, seller)) WITH (mirrored = {0}, site_column = 'site');"
      "CREATE TABLE offer_legs (site integer, leg bigint, seller integer, "
      "PRIMARY KEY (site, leg, seller)) WITH (mirrored = {1}, site_column = 'site');"
      "CREATE INDEX ON offer_legs (site, seller);"
      "INSERT INTO offers SELECT site, seller, {3} FROM generate_series(1, {2}) site, "
      "generate_series(1, {2}) seller;"
      "INSERT INTO offer_legs SELECT site, leg, seller FROM offers, generate_series(1, {3}) leg;"
      "END$$",
      scenario_.has_mirrors, are_legs_mirrored, scenario_.get_site_count(), legs_per_offer)};
}

std::vector<Task<>> SearchClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(sellers_.size() + searchers_.size());
  for (SqlClient& seller : sellers_) tasks.push_back(run_seller(seller, end_time));
  for (SqlClient& searcher : searchers_) tasks.push_back(run_searcher(searcher, end_time));
  return tasks;
}

Task<> SearchClients::run_seller(SqlClient& client, TimePoint end_time) {
  const SiteId seller = client.get_site();
  // Some sites are idle for longer than a search may be stale.
  const Duration think_time = draw_choice<Duration>(context_.random, {20ms, 200ms, 1500ms});
  while (context_.get_time() < end_time) {
    co_await client.connect();
    std::vector<Statement> batch(3);
    batch[0].text = fmt::format(
        "UPDATE offers SET version = version + 1 WHERE seller = {} RETURNING version", seller);
    batch[1].text = fmt::format(
        "INSERT INTO offer_legs SELECT site, version, seller FROM offers WHERE seller = {}",
        seller);
    batch[2].text = fmt::format(
        "DELETE FROM offer_legs l USING offers o WHERE o.seller = {} AND l.site = o.site AND "
        "l.seller = o.seller AND l.leg = o.version - {}",
        seller, legs_per_offer);
    const Response response = co_await client.execute_batch(std::move(batch));
    if (check_search_response(response)) {
      acknowledgements_[seller].push_back(
          {context_.get_time(), std::stoll(response.results.at(0).rows.at(0).at(0))});
      ++context_.statistics["offers changed"];
    }
    co_await context_.sleep_for(context_.draw_exponential(think_time));
  }
}

Task<> SearchClients::run_searcher(SqlClient& client, TimePoint end_time) {
  Duration staleness{};
  while (context_.get_time() < end_time) {
    if (context_.random.draw_chance(0.02)) client.disconnect();
    if (!client.is_connected()) {
      staleness = draw_choice<Duration>(context_.random, {0ms, 300ms, 600ms, 1s});
      const Response response = co_await client.execute_query(
          fmt::format("SET interlock.max_staleness = {}", staleness / 1ms));
      if (!response.is_success()) client.disconnect();
    } else {
      co_await run_search(client, staleness);
    }
    co_await context_.sleep_for(
        context_.draw_exponential(scenario_.load_duration / searches_per_client));
  }
}

Task<> SearchClients::run_search(SqlClient& client, Duration staleness) {
  Random& random = context_.random;
  const auto draw_site = [&] {
    return static_cast<int>(1 + random.draw_below(scenario_.get_site_count()));
  };
  std::set<int> sites{random.draw_chance(0.5) ? static_cast<int>(client.get_site()) : draw_site()};
  if (random.draw_chance(0.3)) sites.insert(draw_site());
  const int seller = draw_site();
  const std::string text = fmt::format(
      "SELECT o.version, o.site, l.leg FROM offers o JOIN offer_legs l USING (site, seller) "
      "WHERE o.site IN ({}) AND o.seller = {} ORDER BY l.leg DESC, o.site LIMIT {}",
      fmt::join(sites, ", "), seller, search_limit);

  const TimePoint start_time = context_.get_time();
  // The age is measured by the home site's clock, and by messages that a fault can delay.
  const TimePoint oldest_time =
      staleness == 0s ? start_time : cluster_.find_last_undisturbed_time(start_time) - staleness;
  const Response response = co_await client.execute_query(text);
  if (!check_search_response(response)) co_return;

  const std::vector<Row>& rows = response.results.at(0).rows;
  const std::int64_t version = rows.empty() ? 0 : std::stoll(rows.front().at(0));
  if (rows != list_search_rows(sites, version))
    throw Violation("torn snapshot: \"{}\" returned no committed state", text);
  const std::vector<Acknowledgement>& acknowledged = acknowledgements_[seller];
  const auto later =
      std::ranges::lower_bound(acknowledged, oldest_time, {}, &Acknowledgement::time);
  if (later != acknowledged.begin() && std::prev(later)->version > version) {
    throw Violation("stale read: \"{}\" with max_staleness={} ms missed a commit of {} ms ago",
                    text, staleness / 1ms, to_milliseconds(start_time - std::prev(later)->time));
  }
  ++context_.statistics[staleness == 0s ? "current searches checked" : "stale searches checked"];
}

}  // namespace interlock::simulation
