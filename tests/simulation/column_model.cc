#include "simulation/column_model.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace interlock::simulation::columns {
namespace {

constexpr std::array column_names = {"a", "b", "x", "y", "tag"};

Column get_other_register(Column column) { return column == a ? b : a; }

std::string format_selection(const Operation& operation) {
  const auto& [site, id] = operation.key;
  if (operation.selection == Selection::by_range) return fmt::format("cells.site = {}", site);
  return fmt::format("cells.site = {} AND cells.{} = {}", site,
                     operation.selection == Selection::by_key ? "id" : "tag", id);
}

bool is_selected(const Operation& operation, const Key& key, const Values& values) {
  if (operation.selection == Selection::by_key) return key == operation.key;
  return key.first == operation.key.first &&
         (operation.selection == Selection::by_range || values[tag] == operation.key.second);
}

class OperationRun {
 public:
  OperationRun(const Operation& operation, State& state, Writes& writes)
      : operation_(operation), state_(state), writes_(writes), amount_(operation.amount) {}

  // Throws Error.
  std::string run_operation() {
    const Kind kind = operation_.kind;
    if ((kind == Kind::insert || kind == Kind::upsert) && !state_.contains(operation_.key)) {
      (state_[operation_.key] = initial_values)[a] = operation_.value;
      record_row_write(operation_.key);
      return format_result({}, 1);
    }
    const auto source = state_.find({operation_.key.first, 0});
    if (kind == Kind::add_from_join && source == state_.end()) return format_result({}, 0);
    if ((kind == Kind::add_from_join || kind == Kind::add_from_subquery) &&
        source != state_.end()) {
      amount_ += source->second[b] % 2;
    }
    std::size_t row_count = 0;
    for (const auto& [key, values] : State(state_)) {
      if (is_selected(operation_, key, values) && visit_row(key, values)) ++row_count;
    }
    for (const auto& [key, values] : state_) {
      if (values[x] + 2 * values[y] < 0) throw Error(error_code::check_violation, "");
    }
    return format_result(returned_values_, row_count);
  }

 private:
  // Returns false if the row does not count.
  bool visit_row(const Key& key, const Values& values) {
    const Column column = operation_.column;
    switch (operation_.kind) {
      case Kind::read:
      case Kind::read_for_update:
      case Kind::read_for_share:
        returned_values_.push_back(std::to_string(values[column]));
        return true;
      case Kind::assign:
        assign_value(key, column, operation_.value);
        return true;
      case Kind::copy:
        assign_value(key, column, values[get_other_register(column)]);
        return true;
      case Kind::add_guarded:
        if (values[x] + values[y] + amount_ <= 0) return false;
        break;
      case Kind::add_and_assign:
        returned_values_.push_back(std::to_string(values[b]));
        [[fallthrough]];
      case Kind::upsert:
        assign_value(key, a, operation_.value);
        break;
      case Kind::add:
      case Kind::add_from_subquery:
      case Kind::add_from_join:
        break;
      case Kind::erase:
        state_.erase(key);
        record_row_write(key);
        return true;
      case Kind::insert:
      case Kind::savepoint:
      case Kind::rollback_to_savepoint:
        return false;
    }
    state_.at(key)[column] += amount_;
    if (amount_ != 0) writes_.emplace(key, column, false);
    return true;
  }

  void assign_value(const Key& key, Column column, std::int64_t value) {
    state_.at(key)[column] = value;
    writes_.emplace(key, column, true);
  }

  void record_row_write(const Key& key) {
    for (const Column column : {a, b, x, y, tag}) writes_.emplace(key, column, true);
  }

  const Operation& operation_;
  State& state_;
  Writes& writes_;
  std::int64_t amount_;
  std::vector<std::string> returned_values_;
};

}  // namespace

std::vector<std::string> get_setup_statements(const State& state) {
  std::vector<std::string> rows;
  for (const auto& [key, values] : state) {
    rows.push_back(fmt::format("({}, {}, {})", key.first, key.second, fmt::join(values, ", ")));
  }
  return {
      "CREATE TABLE cells (site integer, id integer, a bigint, b bigint, x integer, y integer, "
      "tag integer, padding text, PRIMARY KEY (site, id), CHECK (x + 2 * y >= 0), "
      "UNIQUE (site, tag, id)) WITH (site_column = 'site')",
      fmt::format("INSERT INTO cells VALUES {}", fmt::join(rows, ", "))};
}

std::string format_operation(const Operation& operation) {
  // By Kind.
  static constexpr std::array templates = {
      "SELECT {column} FROM cells WHERE {selection}",
      "SELECT {column} FROM cells WHERE {selection} FOR UPDATE",
      "SELECT {column} FROM cells WHERE {selection} FOR SHARE",
      "UPDATE cells SET {column} = {value}{padding} WHERE {selection}",
      "UPDATE cells SET {column} = {other} WHERE {selection}",
      "UPDATE cells SET {column} = {column} + {amount} WHERE {selection}",
      "UPDATE cells SET {column} = {column} + {amount} WHERE {selection} AND x + y + {amount} > 0",
      ("UPDATE cells SET {column} = {column} + {amount}, a = {value}{padding} WHERE {selection} "
       "RETURNING b"),
      ("UPDATE cells SET {column} = {column} + {amount} + coalesce((SELECT b % 2 FROM cells WHERE "
       "site = {site} AND id = 0), 0) WHERE {selection}"),
      ("UPDATE cells SET {column} = cells.{column} + {amount} + source.b % 2 FROM cells AS source "
       "WHERE source.site = {site} AND source.id = 0 AND {selection}"),
      ("INSERT INTO cells VALUES ({site}, {id}, {value}, {rest}) ON CONFLICT (site, id) DO UPDATE "
       "SET {column} = cells.{column} + {amount}, a = excluded.a"),
      "INSERT INTO cells VALUES ({site}, {id}, {value}, {rest}) ON CONFLICT DO NOTHING",
      "DELETE FROM cells WHERE {selection}",
      "SAVEPOINT attempt",
      "ROLLBACK TO attempt",
  };
  // Most assignments of `a` make a large row small again.
  std::string_view padding =
      operation.column == a || operation.kind == Kind::add_and_assign ? ", padding = NULL" : "";
  if (operation.is_large) padding = ", padding = repeat('p', 17000)";
  return fmt::format(fmt::runtime(templates.at(static_cast<std::size_t>(operation.kind))),
                     fmt::arg("column", column_names.at(operation.column)),
                     fmt::arg("other", column_names.at(get_other_register(operation.column))),
                     fmt::arg("selection", format_selection(operation)),
                     fmt::arg("value", operation.value), fmt::arg("amount", operation.amount),
                     fmt::arg("padding", padding), fmt::arg("site", operation.key.first),
                     fmt::arg("id", operation.key.second),
                     fmt::arg("rest", fmt::format("{}", fmt::join(initial_values.begin() + 1,
                                                                  initial_values.end(), ", "))));
}

std::vector<std::string> run_operations(const std::vector<Operation>& operations, State& state,
                                        Writes& writes) {
  std::vector<std::string> results;
  std::pair<State, Writes> savepoint;
  try {
    for (const Operation& operation : operations) {
      if (operation.kind == Kind::savepoint) savepoint = {state, writes};
      if (operation.kind == Kind::rollback_to_savepoint) std::tie(state, writes) = savepoint;
      results.push_back(OperationRun(operation, state, writes).run_operation());
    }
  } catch (const Error& error) {
    results.emplace_back(error.code);
  }
  return results;
}

std::string format_result(std::vector<std::string> values, std::size_t row_count) {
  std::ranges::sort(values);
  return fmt::format("[{}] row_count={}", fmt::join(values, ", "), row_count);
}

}  // namespace interlock::simulation::columns
