#include "simulation/column_clients.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/error.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

using columns::Kind;
using columns::Operation;

constexpr std::size_t clients_per_site = 3;
constexpr int ids_per_site = 2;
constexpr int transactions_per_client = 40;
// Each transaction writes this and its number at its home site, which identifies its commit record.
constexpr std::string_view commit_label = "column transaction ";

// Like a Scenario, each run has only some kinds of statement.
ColumnClients::Mix draw_mix(Random& random) {
  using enum Kind;
  using enum columns::Column;
  const std::vector all_kinds = {
      read,        read,           read_for_update,   read_for_share, assign, assign, copy, add,
      add_guarded, add_and_assign, add_from_subquery, add_from_join,  upsert, insert, erase};
  return draw_choice<ColumnClients::Mix>(
      random, {{.kinds = all_kinds,
                .read_and_assigned_columns = {a, b, x, y, tag},
                .scan_probability = 0.3,
                .large_row_probability = 0.1},
               {.kinds = {assign},
                .read_and_assigned_columns = {a, b},
                .large_row_probability = 0.2,
                .savepoint_probability = 0},
               {.kinds = {read, assign, assign, assign, add_and_assign},
                .read_and_assigned_columns = {a, b}},
               {.kinds = {read, assign, assign, copy}, .read_and_assigned_columns = {a, b}},
               {.kinds = {read, assign, assign},
                .read_and_assigned_columns = {tag},
                .scan_probability = 0.3},
               {.kinds = {read, assign, add, add, add_guarded, add_guarded},
                .read_and_assigned_columns = {a, x, y}},
               {.kinds = {add, add_guarded},
                .read_and_assigned_columns = {x},
                .savepoint_probability = 0.7},
               {.kinds = {read, assign, add_and_assign, add_from_subquery, add_from_join, upsert},
                .read_and_assigned_columns = {a, b},
                .scan_probability = 0.1},
               {.kinds = {read, assign, add, upsert, insert, erase},
                .read_and_assigned_columns = {a, b, x, tag}}});
}

std::string format_statement_result(const StatementResult& result) {
  std::vector<std::string> values;
  values.reserve(result.rows.size());
  for (const Row& row : result.rows) values.push_back(row.at(0));
  const std::size_t space = result.command_tag.rfind(' ');
  return columns::format_result(
      values, space == std::string::npos ? 0 : std::stoul(result.command_tag.substr(space)));
}

bool starts_with(const std::vector<std::string>& results, const std::vector<std::string>& prefix) {
  return std::ranges::mismatch(prefix, results).in1 == prefix.end();
}

}  // namespace

ColumnClients::ColumnClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario), cluster_(cluster), mix_(draw_mix(context.random)) {
  const auto draw_site = [&] {
    return SiteId(1 + context.random.draw_below(scenario.get_site_count()));
  };
  keys_.resize(draw_choice(context.random, {1, 2, 3, 6}));
  for (columns::Key& key : keys_) key = {draw_site(), context.random.draw_below(ids_per_site)};
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    for (int id = 0; id < ids_per_site; ++id) initial_state_[{site, id}] = columns::initial_values;
    readers_.emplace_back(context, cluster, site, fmt::format("column reader {}", site));
    for (std::size_t index = 1; index <= clients_per_site; ++index) {
      const std::string name = fmt::format("column client {}.{}", site, index);
      clients_.emplace_back(context, cluster, site, name);
      follow_up_clients_.emplace_back(context, cluster, draw_site(), name + " follow-up");
    }
  }
  cluster.set_commit_observer([this](const proto::CommitRecord& commit) { record_commit(commit); });
}

std::vector<std::string> ColumnClients::get_setup_statements() const {
  std::vector<std::string> statements = columns::get_setup_statements(initial_state_);
  statements.emplace_back(
      "CREATE TABLE cell_commits (site integer, number integer, label text, "
      "PRIMARY KEY (site, number)) WITH (mirrored = false, site_column = 'site')");
  return statements;
}

std::vector<Task<>> ColumnClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(readers_.size() + clients_.size());
  for (SqlClient& reader : readers_) tasks.push_back(read_snapshots(reader, end_time));
  for (std::size_t index = 0; index < clients_.size(); ++index) {
    tasks.push_back(run_transactions(clients_[index], follow_up_clients_[index], end_time));
  }
  return tasks;
}

Operation ColumnClients::draw_operation(columns::Key key) {
  using enum columns::Column;
  Random& random = context_.random;
  Operation operation{.kind = mix_.kinds[random.draw_below(mix_.kinds.size())],
                      .key = key,
                      .column = draw_choice(random, {a, b}),
                      .value = static_cast<std::int64_t>(random.draw_below(1'000'000)),
                      .amount = draw_choice(random, {-3, -2, -1, -1, 1, 2})};
  if (operation.kind >= Kind::add) {
    operation.column = draw_choice(random, {x, y});
  } else if (operation.kind != Kind::copy) {
    operation.column =
        mix_.read_and_assigned_columns[random.draw_below(mix_.read_and_assigned_columns.size())];
    if (operation.column > b) operation.value %= 4;
  }
  if (operation.kind < Kind::upsert && random.draw_chance(mix_.scan_probability)) {
    operation.selection =
        draw_choice(random, {columns::Selection::by_range, columns::Selection::by_index});
  }
  operation.is_large = random.draw_chance(mix_.large_row_probability);
  return operation;
}

std::vector<Operation> ColumnClients::draw_operations() {
  Random& random = context_.random;
  std::vector<Operation> operations;
  for (std::uint64_t count = 1 + random.draw_below(4); count > 0; --count) {
    operations.push_back(draw_operation(keys_[random.draw_below(keys_.size())]));
  }
  if (random.draw_chance(mix_.savepoint_probability)) {
    const auto last = static_cast<std::ptrdiff_t>(random.draw_below(operations.size()));
    operations.insert(operations.begin() + last + 1, {Kind::rollback_to_savepoint});
    operations.insert(operations.begin() + static_cast<std::ptrdiff_t>(random.draw_below(last + 1)),
                      {Kind::savepoint});
  }
  return operations;
}

Task<> ColumnClients::run_transactions(SqlClient& client, SqlClient& follow_up_client,
                                       TimePoint end_time) {
  while (context_.get_time() < end_time) {
    std::vector<Operation> operations = draw_operations();
    const bool is_acknowledged = co_await run_transaction(client, operations);
    // Another site assigns the same column at once, while the decision is still in transit.
    if (is_acknowledged && operations.back().kind == Kind::assign &&
        operations.back().column <= columns::b) {
      operations.erase(operations.begin(), operations.end() - 1);
      ++operations.back().value;
      co_await run_transaction(follow_up_client, operations);
    }
    co_await context_.sleep_for(
        context_.draw_exponential(scenario_.load_duration / transactions_per_client));
  }
}

Task<bool> ColumnClients::run_transaction(SqlClient& client, std::vector<Operation> operations) {
  co_await client.connect();
  Transaction& transaction = transactions_.emplace_back();
  transaction.number = transactions_.size() - 1;
  transaction.operations = std::move(operations);
  transaction.start_time = context_.get_time();
  std::vector<Statement> statements;
  statements.push_back({"BEGIN"});
  for (const Operation& operation : transaction.operations)
    statements.push_back({format_operation(operation)});
  statements.push_back({fmt::format("INSERT INTO cell_commits VALUES ({0}, {1}, '{2}{1};')",
                                    client.get_site(), transaction.number, commit_label)});
  statements.push_back({"COMMIT"});

  const std::size_t max_batch_size = context_.random.draw_chance(0.5) ? 100 : 2;
  for (std::size_t index = 0; index < statements.size();) {
    const std::size_t size =
        std::min(statements.size() - index, 1 + context_.random.draw_below(max_batch_size));
    const auto batch = std::span(statements).subspan(index, size);
    const Response response =
        co_await client.execute_batch(std::vector(batch.begin(), batch.end()));
    for (const StatementResult& result : response.results) {
      if (index++ > 0 && transaction.results.size() < transaction.operations.size()) {
        transaction.results.push_back(format_statement_result(result));
      }
    }
    if (response.is_success()) continue;
    if (response.error_code == error_code::check_violation) {
      transaction.results.push_back(response.error_code);
    } else if (!is_retryable_abort(response) && !is_unknown_outcome(response)) {
      throw Violation("unexpected error: {} received {} {}", describe_transaction(transaction),
                      response.error_code, response.error_message);
    }
    transaction.is_aborted = !is_unknown_outcome(response);
    ++context_.statistics["column transactions failed with " + response.error_code];
    client.disconnect();
    co_return false;
  }
  transaction.acknowledgement_time = context_.get_time();
  ++context_.statistics["column transactions committed"];
  co_return true;
}

Task<> ColumnClients::read_snapshots(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await read_table(client, context_.random.draw_chance(0.5));
    co_await context_.sleep_for(
        context_.draw_exponential(scenario_.load_duration / transactions_per_client));
  }
}

Task<bool> ColumnClients::read_table(SqlClient& client, bool allows_staleness) {
  co_await client.execute_query(
      fmt::format("SET interlock.max_staleness = '{}s'", allows_staleness ? 1 : 0));
  TableRead read{allows_staleness ? TimePoint::min() : context_.get_time()};
  const Response response =
      co_await client.execute_query("SELECT site, id, a, b, x, y, tag FROM cells");
  if (!response.is_success()) {
    if (is_retryable_abort(response) || is_unknown_outcome(response)) co_return false;
    throw Violation("unexpected error: a read of cells received {} {}", response.error_code,
                    response.error_message);
  }
  for (const Row& row : response.results.at(0).rows) {
    columns::Values& values = read.state[{std::stoi(row.at(0)), std::stoi(row.at(1))}];
    for (std::size_t column = 0; column < values.size(); ++column)
      values[column] = std::stoll(row.at(2 + column));
  }
  table_reads_.push_back(std::move(read));
  ++context_.statistics["column snapshots checked"];
  co_return true;
}

Task<> ColumnClients::read_final_state() {
  resolve_provisional_commits();
  while (true) {
    const bool has_read = co_await read_table(readers_.front(), /*allows_staleness=*/false);
    if (has_read) break;
    co_await context_.sleep_for(100ms);
  }
}

ColumnClients::Transaction* ColumnClients::find_labeled_transaction(const std::string& bytes) {
  const std::size_t offset = bytes.find(commit_label);
  if (offset == std::string::npos) return nullptr;
  return &transactions_.at(std::stoul(bytes.substr(offset + commit_label.size())));
}

void ColumnClients::record_commit(const proto::CommitRecord& commit) {
  Transaction* transaction = find_labeled_transaction(commit.writes());
  if (transaction == nullptr) return;
  const kv::CommitStamp stamp{commit.timestamp(), TransactionId{commit.transaction_id()}};
  if (commit.intent_index() == 0) return record_stamp(*transaction, stamp);
  transaction->provisional_stamp = stamp;
}

void ColumnClients::record_stamp(Transaction& transaction, kv::CommitStamp stamp) {
  if (transaction.stamp && transaction.stamp->timestamp != stamp.timestamp)
    throw Violation("changed timestamp: a takeover has moved {}",
                    describe_transaction(transaction));
  transaction.stamp = stamp;
}

// A provisional commit counts if its home site still has its label. A successor may have committed
// it again, and with another timestamp only if no client has seen the first.
void ColumnClients::resolve_provisional_commits() {
  for (const SiteId site : cluster_.get_topology().get_sites()) {
    for (const auto& [key, row] : cluster_.find_leader(site)->process->get_rows()) {
      Transaction* transaction = find_labeled_transaction(row);
      if (transaction != nullptr && transaction->provisional_stamp &&
          (!transaction->stamp || transaction->acknowledgement_time != TimePoint::max()))
        record_stamp(*transaction, *transaction->provisional_stamp);
    }
  }
}

void ColumnClients::check_history() const {
  const Replay replay = replay_commits();
  check_real_time_order(replay);
  check_reads(replay);
}

ColumnClients::Replay ColumnClients::replay_commits() const {
  Replay replay{.states = {initial_state_}};
  for (const Transaction& transaction : transactions_) {
    if (transaction.stamp) replay.commits.push_back(&transaction);
    if (transaction.stamp ? transaction.is_aborted
                          : transaction.acknowledgement_time != TimePoint::max()) {
      throw Violation("wrong status: the log contradicts the answer to {}",
                      describe_transaction(transaction));
    }
  }
  std::ranges::sort(replay.commits, {}, &Transaction::stamp);
  for (const Transaction* commit : replay.commits) {
    context_.trace_event("replay at timestamp={}: {}", commit->stamp->timestamp,
                         describe_transaction(*commit));
    columns::State state = replay.states.back();
    const auto expected = run_operations(commit->operations, state, replay.writes.emplace_back());
    if (!starts_with(expected, commit->results) || expected.back() == error_code::check_violation) {
      throw Violation("not serial: {}, but in timestamp order its results are {}",
                      describe_transaction(*commit), fmt::join(expected, "; "));
    }
    replay.states.push_back(std::move(state));
  }
  return replay;
}

// Deltas commute, so their order among themselves is not observable.
void ColumnClients::check_real_time_order(const Replay& replay) {
  std::map<columns::Writes::value_type, const Transaction*> latest_writers;  // By start time.
  for (std::size_t index = 0; index < replay.commits.size(); ++index) {
    const Transaction* commit = replay.commits[index];
    for (const auto& [key, column, is_assignment] : replay.writes[index]) {
      for (const bool is_other_assignment : {true, !is_assignment}) {
        const Transaction* other = latest_writers[{key, column, is_other_assignment}];
        if (other == nullptr || commit->acknowledgement_time > other->start_time) continue;
        throw Violation(
            "reordered writes: {} was acknowledged before {} began, but has the higher timestamp",
            describe_transaction(*commit), describe_transaction(*other));
      }
      const Transaction*& latest = latest_writers[{key, column, is_assignment}];
      if (latest == nullptr || latest->start_time < commit->start_time) latest = commit;
    }
  }
}

void ColumnClients::check_reads(const Replay& replay) const {
  for (const Transaction& transaction : transactions_) {
    const auto explains_results = [&](columns::State state) {
      columns::Writes writes;
      return starts_with(run_operations(transaction.operations, state, writes),
                         transaction.results);
    };
    if (transaction.stamp || std::ranges::any_of(replay.states, explains_results)) continue;
    throw Violation("dirty read: no committed state explains {}",
                    describe_transaction(transaction));
  }
  for (const TableRead& read : table_reads_) {
    const auto state = std::find(replay.states.rbegin(), replay.states.rend(), read.state);
    if (state == replay.states.rend())
      throw Violation("torn snapshot: a read of cells is no committed state");
    for (std::size_t index = replay.states.rend() - state - 1; index < replay.commits.size();
         ++index) {
      if (replay.writes[index].empty() ||
          replay.commits[index]->acknowledgement_time >= read.start_time)
        continue;
      throw Violation("lost write: a read of cells lacks {}",
                      describe_transaction(*replay.commits[index]));
    }
  }
  if (table_reads_.back().state != replay.states.back()) {
    throw Violation("lost write: the final rows of cells differ from the replay of their commits");
  }
}

std::string ColumnClients::describe_transaction(const Transaction& transaction) {
  std::string text = fmt::format("{}{} (", commit_label, transaction.number);
  for (std::size_t index = 0; index < transaction.operations.size(); ++index) {
    text += fmt::format(
        "{}{} -> {}", index == 0 ? "" : "; ", format_operation(transaction.operations[index]),
        index < transaction.results.size() ? transaction.results[index] : "no result");
  }
  return text + ")";
}

}  // namespace interlock::simulation
