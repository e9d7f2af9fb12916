#include "simulation/statement_clients.h"

#include <algorithm>
#include <optional>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::uint64_t parcel_id_count = 4;

struct Parcel {
  std::uint64_t site = 0;
  std::uint64_t weight = 0;  // Indexed.
  std::uint64_t amount = 0;  // A counter.
};
using Parcels = std::map<std::uint64_t, Parcel>;  // By id.

struct ModelQuery {
  std::string source;  // The FROM and WHERE clauses.
  std::vector<Row> rows;
};

struct ModelStep {
  std::string statement;
  std::optional<std::vector<Row>> expected_rows;
};

// Draws the statements of one transaction, and predicts their results.
class ParcelModel {
 public:
  ParcelModel(Random& random, std::size_t owner, SiteId site_count, Parcels parcels)
      : random_(random), owner_(owner), site_count_(site_count), parcels_(std::move(parcels)) {}

  ModelStep draw_step() {
    const std::uint64_t choice = random_.draw_below(12);
    if (choice < 3) return declare_cursor();
    if (choice < 5 && !cursors_.empty()) return fetch_cursor();
    if (choice == 5) return savepoint_ && random_.draw_chance(0.7) ? roll_back() : add_savepoint();
    if (choice == 6) {  // The site then reports the row, and the gateway can answer from that.
      const ModelQuery query = select_parcel(random_.draw_below(parcel_id_count));
      return {fmt::format("SELECT {} FROM {} FOR UPDATE", columns, query.source), query.rows};
    }
    if (choice > 8) return {draw_write()};
    const ModelQuery query = draw_query();
    return {fmt::format("WITH written AS ({} RETURNING 1) SELECT {} FROM written, {} ORDER BY id",
                        draw_write(), columns, query.source),
            query.rows};
  }

  bool has_cursors() const { return !cursors_.empty(); }

  ModelStep fetch_cursor() {
    auto cursor = cursors_.extract(std::next(
        cursors_.begin(), static_cast<std::ptrdiff_t>(random_.draw_below(cursors_.size()))));
    const auto& [probed_id, rows] = cursor.mapped();
    // The function sees the writes since DECLARE.
    const auto probed = parcels_.find(probed_id);
    std::vector<Row> expected_rows = rows;
    for (Row& row : expected_rows)
      row.push_back(probed != parcels_.end() ? std::to_string(probed->second.amount) : "NULL");
    return {fmt::format("FETCH ALL FROM cursor_{}", cursor.key()), expected_rows};
  }

 private:
  static constexpr std::string_view columns = "id, site, weight, amount";

  static Row format_parcel(std::uint64_t id, const Parcel& parcel) {
    return {std::to_string(id), std::to_string(parcel.site), std::to_string(parcel.weight),
            std::to_string(parcel.amount)};
  }

  std::uint64_t draw_site() { return 1 + random_.draw_below(site_count_); }

  std::string format_key(std::uint64_t site, std::uint64_t id) const {
    return fmt::format("site = {} AND owner = {} AND id = {}", site, owner_, id);
  }

  ModelQuery select_parcel(std::uint64_t id) {
    const auto parcel = parcels_.find(id);
    if (parcel == parcels_.end()) return {"parcels WHERE " + format_key(draw_site(), id)};
    return {"parcels WHERE " + format_key(parcel->second.site, id),
            {format_parcel(id, parcel->second)}};
  }

  ModelQuery draw_query() {
    if (random_.draw_chance(0.5)) return select_parcel(random_.draw_below(parcel_id_count));
    const std::uint64_t min_weight = random_.draw_chance(0.5) ? random_.draw_below(10) : 0;
    ModelQuery query{
        fmt::format("parcels {} WHERE owner = {}{}",
                    random_.draw_chance(0.3) ? "JOIN labels USING (site, owner, id)" : "", owner_,
                    min_weight != 0 ? fmt::format(" AND weight >= {}", min_weight) : "")};
    for (const auto& [id, parcel] : parcels_) {
      if (parcel.weight >= min_weight) query.rows.push_back(format_parcel(id, parcel));
    }
    return query;
  }

  // Returns a statement that changes one row.
  std::string draw_write() {
    const std::uint64_t id = random_.draw_below(parcel_id_count);
    const auto [entry, is_new] = parcels_.try_emplace(id, Parcel{draw_site()});
    Parcel& parcel = entry->second;
    if (is_new)
      return fmt::format("INSERT INTO parcels VALUES ({}, {}, {})", parcel.site, owner_, id);
    const std::string key = format_key(parcel.site, id);
    std::string assignment;
    switch (random_.draw_below(6)) {
      case 0:
        parcels_.erase(entry);
        return "DELETE FROM parcels WHERE " + key;
      case 1:
        assignment = fmt::format("site = {}", parcel.site = draw_site());
        break;
      case 2:
        assignment = fmt::format("weight = {}", parcel.weight = random_.draw_below(10));
        break;
      case 3:
        assignment = fmt::format("amount = {}", parcel.amount = random_.draw_below(100));
        break;
      default:
        ++parcel.amount;
        assignment = "amount = amount + 1";
    }
    return fmt::format("UPDATE parcels SET {} WHERE {}", assignment, key);
  }

  // The VOLATILE call keeps it from reading before its first fetch.
  ModelStep declare_cursor() {
    const ModelQuery query = draw_query();
    const std::uint64_t probed_id = random_.draw_below(parcel_id_count);
    cursors_[++cursor_count_] = {probed_id, query.rows};
    return {
        fmt::format("DECLARE cursor_{} CURSOR FOR SELECT {}, get_amount({}, {}) FROM {} "
                    "ORDER BY id",
                    cursor_count_, columns, owner_, probed_id, query.source)};
  }

  ModelStep add_savepoint() {
    savepoint_.emplace(parcels_, cursor_count_);
    return {"SAVEPOINT step"};
  }

  ModelStep roll_back() {
    parcels_ = savepoint_->first;
    cursors_.erase(cursors_.upper_bound(savepoint_->second), cursors_.end());
    return {"ROLLBACK TO step"};
  }

  Random& random_;
  std::size_t owner_;
  SiteId site_count_;
  Parcels parcels_;
  int cursor_count_ = 0;
  std::map<int, std::pair<std::uint64_t, std::vector<Row>>> cursors_;  // The probed id, and rows.
  std::optional<std::pair<Parcels, int>> savepoint_;                   // With cursor_count_.
};

std::string format_parcel_rows(const std::vector<Row>& rows) {
  std::string text;
  for (const Row& row : rows) text += fmt::format("({})", fmt::join(row, ", "));
  return text;
}

}  // namespace

StatementClients::StatementClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    for (int index = 1; index <= 2; ++index)
      clients_.emplace_back(context, cluster, site,
                            fmt::format("statement client {}.{}", site, index));
  }
}

std::vector<std::string> StatementClients::get_setup_statements() const {
  return {
      // NOLINTNEXTLINE(bugprone-suspicious-missing-comma)
      "CREATE TABLE parcels (site integer, owner integer, id integer, weight integer DEFAULT 0, "
      "amount integer NOT NULL DEFAULT 0 CHECK (amount >= 0), PRIMARY KEY (site, owner, id), "
      "UNIQUE (site, owner, weight, id)) WITH (site_column = 'site')",
      "CREATE TABLE labels (site integer, owner integer, id integer, "
      "PRIMARY KEY (site, owner, id), FOREIGN KEY (site, owner, id) REFERENCES parcels "
      "ON UPDATE CASCADE ON DELETE CASCADE) WITH (site_column = 'site')",
      "CREATE FUNCTION add_label() RETURNS trigger LANGUAGE plpgsql AS "
      "'BEGIN INSERT INTO labels VALUES (NEW.site, NEW.owner, NEW.id); RETURN NEW; END'",
      "CREATE TRIGGER add_label AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION add_label()",
      "CREATE FUNCTION get_amount(owner_number integer, parcel_id integer) RETURNS integer "
      "LANGUAGE sql AS 'SELECT amount FROM parcels WHERE owner = owner_number AND id = parcel_id'",
      "CREATE TABLE tokens (site integer PRIMARY KEY, token bigint) WITH (site_column = 'site')",
      fmt::format("INSERT INTO tokens SELECT site, 0 FROM generate_series(1, {}) AS site",
                  scenario_.get_site_count()),
  };
}

std::vector<Task<>> StatementClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size());
  for (std::size_t owner = 0; owner < clients_.size(); ++owner)
    tasks.push_back(run_transactions(owner, end_time));
  return tasks;
}

Task<> StatementClients::run_transactions(std::size_t owner, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await clients_[owner].connect();
    Task<> transaction = context_.random.draw_chance(0.6) ? swap_token(clients_[owner])
                                                          : run_model_transaction(owner);
    co_await transaction;
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 100));
  }
}

Task<> StatementClients::run_model_transaction(std::size_t owner) {
  SqlClient& client = clients_[owner];
  Random& random = context_.random;
  std::vector<std::string> statements = {
      "BEGIN", fmt::format("SELECT id, site, weight, amount FROM parcels WHERE owner = {}", owner)};
  std::vector<StatementResult> results = co_await execute_batch(client, statements);
  if (results.size() < statements.size()) co_return;
  Parcels parcels;
  for (const Row& row : results.back().rows)
    parcels[std::stoull(row[0])] = {std::stoull(row[1]), std::stoull(row[2]), std::stoull(row[3])};

  ParcelModel model(random, owner, scenario_.get_site_count(), std::move(parcels));
  std::vector<ModelStep> steps(3 + random.draw_below(6));
  for (ModelStep& step : steps) step = model.draw_step();
  while (model.has_cursors()) steps.push_back(model.fetch_cursor());
  steps.push_back({"COMMIT"});
  for (std::size_t begin = 0; begin < steps.size(); begin += statements.size()) {
    statements.clear();
    do {
      statements.push_back(steps[begin + statements.size()].statement);
    } while (begin + statements.size() < steps.size() && random.draw_chance(0.4));
    results = co_await execute_batch(client, statements);
    for (std::size_t index = 0; index < results.size(); ++index) {
      const auto& [statement, expected_rows] = steps[begin + index];
      if (!expected_rows) continue;
      ++context_.statistics["reads by statement number checked"];
      if (results[index].rows == *expected_rows) continue;
      throw Violation("wrong visibility: \"{}\" of {} returned [{}], expected [{}]", statement,
                      client.get_name(), format_parcel_rows(results[index].rows),
                      format_parcel_rows(*expected_rows));
    }
    if (results.size() < statements.size()) co_return;
  }
}

Task<> StatementClients::swap_token(SqlClient& client) {
  const SiteId site = 1 + context_.random.draw_below(std::min<int>(scenario_.get_site_count(), 2));
  const std::uint64_t token = ++last_token_;
  std::vector<std::string> statements = {
      fmt::format("WITH swapped AS (UPDATE tokens SET token = {0} WHERE site = {1} RETURNING 1) "
                  "SELECT token FROM swapped, tokens WHERE site = {1}",
                  token, site)};
  const std::vector<StatementResult> results = co_await execute_batch(client, statements);
  if (results.empty()) co_return;
  ++context_.statistics["tokens swapped"];
  const std::string& previous = results.front().rows.at(0).at(0);
  const auto [successor, is_first] = successors_.try_emplace({site, previous}, token);
  if (previous == std::to_string(token))
    throw Violation("wrong visibility: the swap of token {} read its own write", token);
  if (!is_first) {
    throw Violation("wrong visibility: tokens {} and {} both replaced {}", successor->second, token,
                    previous);
  }
}

Task<std::vector<StatementResult>> StatementClients::execute_batch(
    SqlClient& client, std::vector<std::string> statements) {
  std::vector<Statement> batch;
  batch.reserve(statements.size());
  for (const std::string& statement : statements) batch.push_back({statement});
  Response response = co_await client.execute_batch(std::move(batch));
  if (response.is_success()) co_return std::move(response.results);
  const bool awaits_upgrade =
      scenario_.has_upgrade && response.error_code == error_code::feature_not_supported;
  if (!is_retryable_abort(response) && !is_unknown_outcome(response) && !awaits_upgrade) {
    throw Violation("unexpected error: \"{}\" received {} {}", fmt::join(statements, "; "),
                    response.error_code, response.error_message);
  }
  client.disconnect();
  // The error of an implicit commit may follow the last result.
  response.results.resize(std::min(response.results.size(), statements.size() - 1));
  co_return std::move(response.results);
}

}  // namespace interlock::simulation
