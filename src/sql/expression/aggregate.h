#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/evaluator.h"
#include "sql/expression/expression.h"

namespace interlock::sql {

enum class AggregateKind : std::uint8_t { count = 0, sum = 1, min = 2, max = 3, avg = 4 };

struct Aggregate {
  bool operator==(const Aggregate&) const = default;

  AggregateKind kind = AggregateKind::count;
  Expression argument;       // A constant for count(*).
  Type type;                 // Of the result.
  bool is_distinct = false;  // It then has no partial state, so it cannot run at a site.
};

bool is_aggregate_function(std::string_view name);
// Resolves count, sum, min, max, avg, bool_and, bool_or or every. `arguments` is empty for
// count(*). Throws Error.
Aggregate make_aggregate(std::string_view name, std::vector<Expression> arguments,
                         bool is_distinct = false);

// Groups rows and aggregates each group. Sites add rows and return partial rows; the gateway merges
// those, or adds rows itself. Groups are returned in key order. With no `group_keys` there is
// always exactly one group. The spans must outlive the aggregator.
class Aggregator {
 public:
  Aggregator(std::span<const Expression> group_keys, std::span<const Aggregate> aggregates);

  void add_row(const EvaluationContext& context);
  void merge_partial_row(std::span<const Value> partial_row);

  // The group keys, then two values for each aggregate.
  std::vector<Row> get_partial_rows() const;
  // The group keys, then the result of each aggregate.
  std::vector<Row> get_final_rows() const;

  // Returns an estimate of the memory in use.
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct State {
    void add_value(AggregateKind kind, const Value& input);
    Value get_partial_value() const;
    Value get_result(const Aggregate& aggregate) const;

    std::int64_t count = 0;
    std::int64_t integer_sum = 0;  // The part of a sum of integers that is not yet in `value`.
    Value value;
    std::unique_ptr<absl::flat_hash_set<std::string>> distinct_keys;
  };

  struct Group {
    Row keys;
    std::vector<State> states;
  };

  Group& find_group(std::span<const Value> keys);
  std::vector<std::pair<std::string_view, const Group*>> sort_groups() const;

  std::span<const Expression> group_keys_;
  std::span<const Aggregate> aggregates_;
  absl::flat_hash_map<std::string, Group> groups_;
  Row key_values_;
  std::string encoded_key_;
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::sql
