#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"

// An expression index or a partial index serves only a plan that has the constants of its
// definition. The literals of a simple query become parameters, so that its plan can be cached.
// These functions tell which of them have to remain constants.
namespace interlock::sql {

struct LogicalPlan;

// An expression of a plan would match a key or a condition of an index if `operand` were `value`.
struct IndexConstant {
  Expression operand;  // Over the client's parameters.
  Value value;
};

// `plan` is rewritten, and has `parameter_count` parameters of the client.
std::vector<IndexConstant> find_index_constants(LogicalPlan& plan, std::size_t parameter_count);

// Returns the indexes, in ascending order, of those `parameters` that give an operand of
// `constants` its value. Throws Error.
std::vector<std::uint32_t> find_matching_parameters(std::span<const IndexConstant> constants,
                                                    std::span<const Value> parameters,
                                                    Environment& environment);

}  // namespace interlock::sql
