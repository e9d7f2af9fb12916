#include "simulation/limit_client.h"

#include <algorithm>
#include <map>
#include <sstream>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::uint64_t id_count = 12;

struct Entry {
  std::uint64_t id = 0;
  std::uint64_t score = 0;  // Indexed, and unique because it equals `id` modulo id_count.
  std::uint64_t amount = 0;
};

enum class ChangeKind : char { put = 'p', erase = 'e', increment = 'i' };

struct Change {
  ChangeKind kind;
  std::uint64_t id;
  std::uint64_t score;
};

struct Scan {
  bool uses_index;
  bool is_descending;
  bool skips_odd_amounts;
  bool is_for_update;
  std::uint64_t offset;
  std::uint64_t limit;
};

Change draw_change(Random& random) {
  using enum ChangeKind;
  const std::uint64_t id = random.draw_below(id_count);
  return {draw_choice(random, {put, put, erase, increment}), id,
          random.draw_below(100) * id_count + id};
}

Scan draw_scan(Random& random) {
  return {.uses_index = random.draw_chance(0.5),
          .is_descending = random.draw_chance(0.5),
          .skips_odd_amounts = random.draw_chance(0.3),
          .is_for_update = random.draw_chance(0.2),
          .offset = draw_choice<std::uint64_t>(random, {0, 0, 1, 2}),
          .limit = 1 + random.draw_below(3)};
}

std::string format_change(SiteId site, const Change& change) {
  if (change.kind == ChangeKind::put) {
    return fmt::format(
        "INSERT INTO entries VALUES ({0}, {1}, {2}, 0) ON CONFLICT (site, id) DO UPDATE SET "
        "score = {2}, amount = 0",
        site, change.id, change.score);
  }
  // The increment takes a reservation.
  return fmt::format("{} WHERE site = {} AND id = {}",
                     change.kind == ChangeKind::erase ? "DELETE FROM entries"
                                                      : "UPDATE entries SET amount = amount + 1",
                     site, change.id);
}

std::string format_log_append(SiteId site, const Change& change) {
  return fmt::format(
      "UPDATE change_logs SET changes = changes || ' {} {} {}' WHERE site = {} RETURNING changes",
      static_cast<char>(change.kind), change.id, change.score, site);
}

std::string format_scan(SiteId site, const Scan& scan) {
  return fmt::format(
      "SELECT id, score, amount FROM entries WHERE site = {}{} ORDER BY {}{} LIMIT {} OFFSET {}{}",
      site, scan.skips_odd_amounts ? " AND amount % 2 = 0" : "", scan.uses_index ? "score" : "id",
      scan.is_descending ? " DESC" : "", scan.limit, scan.offset,
      scan.is_for_update ? " FOR UPDATE" : "");
}

std::map<std::uint64_t, Entry> replay_changes(const std::string& change_log) {
  std::map<std::uint64_t, Entry> entries;
  std::istringstream input(change_log);
  char kind = 0;
  for (Entry entry; input >> kind >> entry.id >> entry.score;) {
    if (ChangeKind{kind} == ChangeKind::put) {
      entries[entry.id] = entry;
    } else if (ChangeKind{kind} == ChangeKind::erase) {
      entries.erase(entry.id);
    } else if (entries.contains(entry.id)) {
      ++entries[entry.id].amount;
    }
  }
  return entries;
}

std::vector<Row> compute_expected_rows(const Scan& scan, const std::string& change_log) {
  std::vector<Entry> entries;
  for (const auto& [id, entry] : replay_changes(change_log)) {
    if (!scan.skips_odd_amounts || entry.amount % 2 == 0) entries.push_back(entry);
  }
  if (scan.uses_index) std::ranges::sort(entries, {}, &Entry::score);
  if (scan.is_descending) std::ranges::reverse(entries);
  std::vector<Row> rows;
  for (std::size_t index = scan.offset; index < entries.size() && rows.size() < scan.limit;
       ++index) {
    const Entry& entry = entries[index];
    rows.push_back(
        {std::to_string(entry.id), std::to_string(entry.score), std::to_string(entry.amount)});
  }
  return rows;
}

std::string format_rows(const std::vector<Row>& rows) {
  std::string text;
  for (const Row& row : rows) text += fmt::format("({})", fmt::join(row, ", "));
  return text;
}

}  // namespace

LimitClient::LimitClient(Context& context, const Scenario& scenario, Cluster& cluster, SiteId site,
                         std::string name)
    : context_(context), scenario_(scenario), client_(context, cluster, site, std::move(name)) {}

std::vector<std::string> LimitClient::get_setup_statements(SiteId site_count) {
  return {
      "CREATE TABLE entries (site integer, id integer, score integer NOT NULL, "
      "amount integer NOT NULL, PRIMARY KEY (site, id), UNIQUE (site, score)) "
      "WITH (site_column = 'site')",
      "CREATE TABLE change_logs (site integer PRIMARY KEY, changes text NOT NULL) "
      "WITH (site_column = 'site')",
      fmt::format("INSERT INTO change_logs SELECT site, '' FROM generate_series(1, {}) AS site",
                  site_count),
  };
}

Task<> LimitClient::run_transactions(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await client_.connect();
    co_await run_random_transaction();
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 100));
  }
}

Task<> LimitClient::run_random_transaction() {
  Random& random = context_.random;
  const SiteId site = 1 + random.draw_below(scenario_.get_site_count());
  const bool has_change = random.draw_chance(0.6);
  const bool has_scan = !has_change || random.draw_chance(0.25);
  const Change change = draw_change(random);
  const Scan scan = draw_scan(random);

  std::vector<std::string> statements = {"BEGIN"};
  if (has_change) statements.push_back(format_change(site, change));
  const std::size_t scan_index = statements.size();
  if (has_scan) statements.push_back(format_scan(site, scan));
  const std::size_t log_index = statements.size();
  statements.push_back(has_change
                           ? format_log_append(site, change)
                           : fmt::format("SELECT changes FROM change_logs WHERE site = {}", site));
  statements.emplace_back("COMMIT");

  const std::vector<StatementResult> results = co_await execute_transaction(statements);
  if (!has_scan || results.size() <= log_index) co_return;
  ++context_.statistics["LIMIT scans checked"];
  const std::vector<Row> expected =
      compute_expected_rows(scan, results[log_index].rows.at(0).at(0));
  if (results[scan_index].rows != expected) {
    throw Violation("wrong LIMIT: \"{}\" returned [{}], expected [{}]", statements[scan_index],
                    format_rows(results[scan_index].rows), format_rows(expected));
  }
}

// A batch takes its declared locks first, so the access to `change_logs` starts a new one.
Task<std::vector<StatementResult>> LimitClient::execute_transaction(
    std::vector<std::string> statements) {
  const std::size_t second_batch_index = statements.size() - 2;
  std::vector<std::vector<Statement>> batches(2);
  for (std::size_t index = 0; index < statements.size(); ++index) {
    batches[index < second_batch_index ? 0 : 1].push_back({statements[index]});
  }
  std::vector<StatementResult> results;
  for (std::vector<Statement>& batch : batches) {
    const Response response = co_await client_.execute_batch(std::move(batch));
    results.insert(results.end(), response.results.begin(), response.results.end());
    if (response.is_success()) continue;
    if (!is_retryable_abort(response) && !is_unknown_outcome(response)) {
      throw Violation("unexpected error: \"{}\" received {} {}", fmt::join(statements, "; "),
                      response.error_code, response.error_message);
    }
    client_.disconnect();
    break;
  }
  co_return results;
}

}  // namespace interlock::simulation
