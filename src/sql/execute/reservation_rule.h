#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "proto/operation.pb.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/program_definition.h"
#include "sql/expression/evaluator.h"

namespace interlock::sql {

// Turns an UPDATE into a reservation. An UPDATE is eligible if it has no RETURNING, and
//  - each assignment adds to or subtracts from its own column an amount that needs no column;
//  - those columns are unindexed, and are integers or numeric(p,s) with p <= 18;
//  - each conjunct of the filter, and each conjunct of a CHECK that mentions such a column or is
//    not immutable, compares one of those columns with a value that needs no column, or with
//    another column of the same scale.
//
// A comparison of two columns bounds a further counter, their difference. It is right only if every
// reservation on either column also changes that counter. A CHECK ensures this, because it applies
// to all updates. So a filter may compare only two columns that a CHECK compares too.
class ReservationRule {
 public:
  // Returns null unless `definition` is eligible.
  static std::unique_ptr<ReservationRule> derive_rule(const Table& table,
                                                      const ProgramDefinition& definition);

  // Adds the changes to `reservation`. Returns false if only the UPDATE itself can handle these
  // parameters: an amount that is NULL, inexact or too large, or bounds that exclude every value.
  bool add_changes(const EvaluationContext& context, proto::Reservation& reservation) const;

 private:
  // The counter, compared by `comparison` with `limit`.
  struct Bound {
    ExpressionKind comparison;
    Expression limit;
    bool is_after_change;
  };

  struct Term {
    Expression amount;
    bool is_subtracted;
  };

  struct Counter {
    std::uint32_t column;  // Or the result of make_difference_counter().
    Type type;
    std::vector<Term> terms;  // Their sum is the delta.
    std::vector<Bound> bounds;
  };

  bool add_counter(const Table& table, const Assignment& assignment);
  bool add_bound(const Expression& conjunct, bool is_check);
  bool add_difference_bound(const Expression& comparison, bool is_check);
  bool mentions_counter(const Expression& expression) const;
  static bool compute_change(const Counter& counter, const EvaluationContext& context,
                             proto::CounterChange& change);

  std::vector<Counter> counters_;
};

}  // namespace interlock::sql
