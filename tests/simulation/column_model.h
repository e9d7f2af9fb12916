#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/ids.h"

// The table `cells`, the statements on it, and what each does when it runs alone.
namespace interlock::simulation::columns {

// `a` and `b` are registers, `x` and `y` are counters under CHECK (x + 2 * y >= 0), and `tag` is
// indexed.
enum Column : std::uint8_t { a, b, x, y, tag, column_count };

using Key = std::pair<SiteId, int>;
using Values = std::array<std::int64_t, column_count>;
using State = std::map<Key, Values>;

inline constexpr Values initial_values = {0, 0, 3, 1, 0};

enum class Kind : std::uint8_t {
  read,
  read_for_update,
  read_for_share,
  assign,
  copy,               // Assigns the other register.
  add,                // Fails the CHECK if the amount is too low.
  add_guarded,        // Only if x + y stays positive, which no CHECK requires.
  add_and_assign,     // Also assigns `a`, and returns `b`.
  add_from_subquery,  // The amount depends on `b` of the site's row 0.
  add_from_join,
  upsert,
  insert,
  erase,
  savepoint,
  rollback_to_savepoint,
};

// How a statement finds its rows at the site of its key.
enum class Selection : std::uint8_t { by_key, by_range, by_index };

struct Operation {
  Kind kind;
  Key key;  // For Selection::by_index, the second member is the tag.
  Selection selection = Selection::by_key;
  Column column = a;
  std::int64_t value = 0;
  std::int64_t amount = 0;
  bool is_large = false;  // An assignment also writes so many bytes that the whole row is logged.
};

// A column of a row that a transaction has written, and whether by an assignment.
using Writes = std::set<std::tuple<Key, Column, bool>>;

std::vector<std::string> get_setup_statements(const State& state);
std::string format_operation(const Operation& operation);

// Runs `operations` as one transaction. Returns the result of each: its sorted values and its row
// count, or a SQLSTATE, which is the last result.
std::vector<std::string> run_operations(const std::vector<Operation>& operations, State& state,
                                        Writes& writes);
std::string format_result(std::vector<std::string> values, std::size_t row_count);

}  // namespace interlock::simulation::columns
