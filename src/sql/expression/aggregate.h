#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/evaluator.h"
#include "sql/expression/expression.h"

namespace interlock::sql {

// The primitives. compound_aggregate.h builds the other aggregate functions from `sum`, which also
// adds arrays element by element and concatenates binary strings.
enum class AggregateKind : std::uint8_t { count = 0, sum = 1, min = 2, max = 3, avg = 4 };

struct Aggregate {
  bool operator==(const Aggregate&) const = default;

  AggregateKind kind = AggregateKind::count;
  Expression argument;       // A constant for count(*).
  Type type;                 // Of the result.
  bool is_distinct = false;  // It then has no partial state, so it cannot run at a site.
};

bool is_primitive_aggregate(std::string_view name);
// Resolves count, sum, min, max, avg, bool_and, bool_or or every. `arguments` is empty for
// count(*). Throws Error.
Aggregate make_aggregate(std::string_view name, std::vector<Expression> arguments,
                         bool is_distinct = false);

// What one aggregate has accumulated from its inputs. It ignores Aggregate::is_distinct. Sites add
// inputs and return the count and the partial value, and the gateway merges those.
class AggregateState {
 public:
  // Ignores NULL. Throws Error, as do the other methods.
  void add_input(const Aggregate& aggregate, const Value& input) {
    if (input.is_null()) return;
    ++count_;
    if (aggregate.kind != AggregateKind::count) add_value(aggregate.kind, input);
  }
  void merge_partial(const Aggregate& aggregate, const Value& count, const Value& partial_value);

  Value get_count() const { return Value(count_); }
  Value get_partial_value() const;
  Value get_result(const Aggregate& aggregate) const;

  // Returns the memory that it holds outside itself.
  std::size_t get_value_bytes() const { return value_.get_heap_bytes(); }

 private:
  void add_value(AggregateKind kind, const Value& input);

  std::int64_t count_ = 0;
  std::int64_t integer_sum_ = 0;  // The part of a sum of integers that is not yet in `value_`.
  Value value_;
};

}  // namespace interlock::sql
