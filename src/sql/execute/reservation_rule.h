#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "kv/reservation.h"
#include "sql/catalog/descriptors.h"
#include "sql/execute/program_definition.h"
#include "sql/expression/evaluator.h"

namespace interlock::sql {

// Turns the part of an UPDATE that concerns its *counters* into a kv::Reservation.
//
// A counter is a column, an integer or a numeric(p,s) with p <= 18, to which the UPDATE adds an
// amount that depends on no counter. Each condition on a counter must compare two expressions that
// are linear in the counters. Other columns of those types may be terms too. Every other operand is
// a *factor*, which is evaluated, and whose columns the UPDATE therefore reads.
class ReservationRule {
 public:
  // Finds the counters among `assignments`.
  ReservationRule(const Table& table, const std::vector<Assignment>& assignments);

  bool has_counters() const { return !counters_.empty(); }
  bool is_counter(std::uint32_t column) const;
  bool mentions_counter(const Expression& expression) const;

  // Requires `conjunct` of the old row, or if `is_check` of the new one. Returns false if it is not
  // a linear comparison.
  [[nodiscard]] bool add_condition(const Expression& conjunct, bool is_check);
  void visit_factors(absl::FunctionRef<void(const Expression&)> visitor) const;

  // Returns nullopt if only the UPDATE itself can handle these values: a factor that is NULL, too
  // large or fails, an amount that would be rounded, or bounds that exclude every value.
  std::optional<kv::Reservation> compute_reservation(const EvaluationContext& context) const;
  // Appends the changes of `reservation`, a result of this rule, to an encoded proto::Reservation.
  // Returns false if that cannot express them.
  bool encode_reservation(const kv::Reservation& reservation, std::string& encoded) const;

 private:
  enum class Role : std::uint8_t { factor, term, counter, assigned };

  // The product of `factors`, and of `column` if it is set.
  struct Term {
    std::optional<std::uint32_t> column;
    bool is_negated = false;
    std::vector<Expression> factors;
  };
  using Sum = std::vector<Term>;

  struct Constraint {
    Sum sum;
    std::optional<std::int64_t> min;
    std::optional<std::int64_t> max;
    bool is_strict = false;  // The sum must not equal `min` or `max`.
    bool is_after_change = false;
  };

  struct Counter {
    std::uint32_t column;
    Sum amount;
    std::int64_t min_units;
    std::int64_t max_units;
  };

  // The columns from `min_role` on become terms. Adds a constraint to `ranges` for each integer
  // result on the way, which must not overflow. Returns nullopt if `expression` is not linear.
  std::optional<Sum> linearize(const Expression& expression, Role min_role,
                               std::vector<Constraint>& ranges) const;
  std::optional<Sum> linearize_operator(const Expression& expression, Role min_role,
                                        std::vector<Constraint>& ranges) const;
  std::optional<Counter> make_counter(const Assignment& assignment, Type type,
                                      std::vector<Constraint>& ranges) const;
  bool mentions_role(const Expression& expression, Role role) const;
  bool add_bound(const Constraint& constraint, const EvaluationContext& context,
                 kv::Reservation& reservation) const;

  std::vector<Role> roles_;  // By column, like `scales_`.
  std::vector<int> scales_;
  std::vector<Counter> counters_;
  std::vector<Constraint> constraints_;
};

}  // namespace interlock::sql
