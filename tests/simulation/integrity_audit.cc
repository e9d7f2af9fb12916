#include "simulation/integrity_audit.h"

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <string_view>

#include "simulation/integrity_statements.h"

namespace interlock::simulation {
namespace {

struct AuditedTable {
  std::string_view name;
  std::vector<std::string_view> columns;
  std::vector<std::string_view> lookup_columns;
};

const std::array<AuditedTable, 6> audited_tables = {{
    {"tariffs", {"id", "code"}, {"code"}},
    {"owners", {"id", "site", "tariff_id"}, {"id"}},
    {"orders",
     {"id", "site", "request_id", "owner_site", "owner_id", "tariff_id", "parent_id"},
     {"id", "request_id", "owner_id"}},
    {"items", {"site", "order_id", "owner_id"}, {"order_id"}},
    {"wagons",
     {"id", "site", "move_count", "before_count", "expected_before_count", "expected_after_count"},
     {"id"}},
    {"seats", {"id", "site", "wagon_id"}, {"id"}},
}};

// Their results follow those of the scans of `audited_tables`.
constexpr std::array<std::string_view, 4> summary_queries = {
    "SELECT conname FROM pg_constraint WHERE convalidated AND conname LIKE 'order_%' ORDER BY 1",
    "SELECT table_name, id, value, sum(delta) FROM row_events GROUP BY 1, 2, 3 "
    "HAVING sum(delta) <> 0 ORDER BY 1, 2, 3",
    "SELECT wagon_id, count(*) FROM wagon_events GROUP BY 1 ORDER BY 1",
    "SELECT value FROM settings WHERE name = 'moves'"};

// The casts keep the result types of a prepared statement constant across rewrites.
std::string format_audit_query(const AuditedTable& table, std::string_view condition) {
  return fmt::format("SELECT {}::bigint FROM {} AS t {} ORDER BY t.{}",
                     fmt::join(table.columns, "::bigint, "), table.name, condition,
                     fmt::join(table.columns, ", t."));
}

std::string format_audited_rows(const std::vector<Row>& rows) {
  std::string text;
  for (const Row& row : rows) text += fmt::format("({})", fmt::join(row, ", "));
  return text.empty() ? "no row" : text;
}

class AuditedState {
 public:
  using Columns = std::vector<std::string_view>;

  explicit AuditedState(std::span<const StatementResult> results) : results_(results) {}

  // Returns the values of `columns` in each row of the table `name`.
  std::vector<Row> select_columns(std::string_view name, const Columns& columns) const {
    const auto table = std::ranges::find(audited_tables, name, &AuditedTable::name);
    std::vector<Row> rows;
    for (const Row& row : results_[table - audited_tables.begin()].rows) {
      Row& values = rows.emplace_back();
      for (const std::string_view column : columns)
        values.push_back(
            row.at(std::ranges::find(table->columns, column) - table->columns.begin()));
    }
    return rows;
  }

  void check_constraints() const {
    check_unique("tariffs", "id");
    check_unique("tariffs", "code");
    for (const std::string_view table : {"owners", "orders", "wagons", "seats"})
      check_unique(table, "id");
    if (has_constraint("order_request")) check_unique("orders", "request_id");
    check_parents("owners", {"tariff_id"}, "tariffs", {"id"});
    check_parents("orders", {"parent_id"}, "orders", {"id"});
    check_parents("items", {"order_id"}, "orders", {"id"});
    check_parents("items", {"owner_id"}, "owners", {"id"});
    check_parents("seats", {"site", "wagon_id"}, "wagons", {"site", "id"});
    if (has_constraint("order_tariff")) check_parents("orders", {"tariff_id"}, "tariffs", {"id"});
    if (has_constraint("order_owner_id")) check_parents("orders", {"owner_id"}, "owners", {"id"});
    if (has_constraint("order_owner_site"))
      check_parents("orders", {"owner_site", "owner_id"}, "owners", {"site", "id"});
    const std::size_t wagon_count = select_columns("wagons", {}).size();
    const std::size_t seat_count = select_columns("seats", {}).size();
    if (wagon_count != integrity_wagon_count || seat_count != wagon_count * seats_per_wagon)
      throw Violation("lost row: wagon_count={} seat_count={}", wagon_count, seat_count);
  }

  void check_triggers() const {
    std::vector<Row> expected;
    for (const Row& row : select_columns("owners", {"id", "site"}))
      expected.push_back({"owners", row[0], row[1], "1"});
    for (const Row& row : select_columns("tariffs", {"id", "code"}))
      expected.push_back({"tariffs", row[0], row[1], "1"});
    check_trigger_rows("row_events", get_summary(1), expected);
    check_trigger_rows("wagons.before_count", select_columns("wagons", {"before_count"}),
                       select_columns("wagons", {"expected_before_count"}));
    expected = select_columns("wagons", {"id", "expected_after_count"});
    std::erase_if(expected, [](const Row& row) { return row[1] == "0"; });
    check_trigger_rows("wagon_events", get_summary(2), expected);
    const std::vector<Row> move_count = {select_columns("wagons", {"move_count"}).at(0)};
    if (get_summary(3) != move_count) {
      throw Violation("diverged copy: settings has {} moves, and wagon 0 has {}",
                      format_audited_rows(get_summary(3)), format_audited_rows(move_count));
    }
  }

 private:
  const std::vector<Row>& get_summary(std::size_t index) const {
    return results_[audited_tables.size() + index].rows;
  }

  bool has_constraint(const std::string& name) const {
    return std::ranges::count(get_summary(0), Row{name}) != 0;
  }

  void check_unique(std::string_view table, std::string_view column) const {
    std::set<Row> keys;
    for (const Row& key : select_columns(table, {column})) {
      if (!keys.insert(key).second)
        throw Violation("duplicate key: two rows have {}.{} = {}", table, column, key[0]);
    }
  }

  void check_parents(std::string_view child, const Columns& columns, std::string_view parent,
                     const Columns& parent_columns) const {
    const std::vector<Row> parent_keys = select_columns(parent, parent_columns);
    for (const Row& key : select_columns(child, columns)) {
      if (std::ranges::count(key, "NULL") != 0 || std::ranges::count(parent_keys, key) != 0)
        continue;
      throw Violation("orphan: {} has ({}) = ({}), which is not in {}", child,
                      fmt::join(columns, ", "), fmt::join(key, ", "), parent);
    }
  }

  static void check_trigger_rows(std::string_view name, const std::vector<Row>& actual,
                                 const std::vector<Row>& expected) {
    if (actual == expected) return;
    throw Violation("wrong trigger count: {} has {}, expected {}", name,
                    format_audited_rows(actual), format_audited_rows(expected));
  }

  const std::span<const StatementResult> results_;
};

}  // namespace

std::vector<Statement> IntegrityAudit::list_statements() const {
  std::vector<Statement> statements;
  statements.reserve(audited_tables.size() + summary_queries.size());
  for (const AuditedTable& table : audited_tables)
    statements.push_back({format_audit_query(table, "")});
  for (const std::string_view query : summary_queries) statements.push_back({std::string(query)});
  for (const std::uint64_t key : keys_) {
    for (const AuditedTable& table : audited_tables) {
      for (const std::string_view column : table.lookup_columns) {
        statements.push_back({format_audit_query(table, fmt::format("WHERE {} = $1", column)),
                              {std::to_string(key)}});
      }
    }
  }
  return statements;
}

void IntegrityAudit::check_results(std::span<const StatementResult> results) const {
  const AuditedState state(results);
  state.check_constraints();
  state.check_triggers();
  std::size_t result_index = audited_tables.size() + summary_queries.size();
  for (const std::uint64_t key : keys_) {
    for (const AuditedTable& table : audited_tables) {
      for (const std::string_view column : table.lookup_columns) {
        const std::size_t column_index =
            std::ranges::find(table.columns, column) - table.columns.begin();
        std::vector<Row> expected = state.select_columns(table.name, table.columns);
        std::erase_if(expected,
                      [&](const Row& row) { return row[column_index] != std::to_string(key); });
        const std::vector<Row>& actual = results[result_index++].rows;
        if (actual == expected) continue;
        throw Violation("wrong lookup: {}.{} = {} finds {}, and a scan {}", table.name, column, key,
                        format_audited_rows(actual), format_audited_rows(expected));
      }
    }
  }
}

std::int64_t IntegrityAudit::get_move_count(std::span<const StatementResult> results,
                                            std::uint64_t wagon_id) {
  return std::stoll(AuditedState(results).select_columns("wagons", {"move_count"}).at(wagon_id)[0]);
}

}  // namespace interlock::simulation
