// The choice of an access path. span_computation.cc evaluates one.

#include "sql/execute/access_path.h"

#include <algorithm>
#include <functional>
#include <limits>

#include "sql/expression/builtin_function.h"
#include "sql/expression/equivalence.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// Limits the product of IN lists, and the sum over the alternatives of an OR.
constexpr std::size_t max_key_combination_count = 100'000;
constexpr std::size_t max_overlap_combination_count = 400;  // Each has about 20 spans.
constexpr std::size_t max_disjunction_count = 4;

constexpr int unique_key_score = 10'000;
constexpr int equality_score = 16;
constexpr int range_score = 8;
constexpr int order_score = 2;
constexpr int primary_key_score = 1;

using KeyConditions = std::vector<KeyConditionPointer>;

struct Candidate {
  std::uint32_t index_position = 0;
  std::vector<KeyPattern> patterns;
  std::optional<bool> is_reversed;  // Set if the index has the requested order, or its reverse.
  int score = std::numeric_limits<int>::min();
  const Expression* implied_disjunction = nullptr;  // Its alternatives are exactly the patterns.
};

// One operand of an OR.
struct Alternative {
  KeyConditions conditions;  // One for each conjunct, or null.
  std::vector<Expression> site_conditions;
};

Expression make_site_condition(Expression conjunct) {
  rewrite_nodes(conjunct, [](Expression& node) {
    if (node.kind == ExpressionKind::column) node.index = 0;
  });
  return conjunct;
}

KeyConditionPointer share_condition(std::optional<KeyCondition> condition) {
  return condition ? std::make_shared<const KeyCondition>(std::move(*condition)) : nullptr;
}

// Returns the condition on `column` that has `property` and the fewest values, or null.
KeyConditionPointer find_condition(const KeyConditions& conditions, std::uint32_t column,
                                   bool (KeyCondition::*property)() const) {
  KeyConditionPointer best;
  for (const KeyConditionPointer& condition : conditions) {
    if (condition != nullptr && condition->column == column && ((*condition).*property)() &&
        (best == nullptr || condition->values.size() < best->values.size())) {
      best = condition;
    }
  }
  return best;
}

std::size_t count_combinations(const KeyPattern& pattern) {
  std::size_t count = pattern.site != nullptr ? pattern.site->values.size() : 1;
  for (const KeyConditionPointer& condition : pattern.prefix) {
    if (condition != nullptr) count *= condition->values.size();
  }
  return count;
}

bool is_implied(const KeyPattern& pattern, const KeyConditionPointer& condition) {
  return condition != nullptr &&
         (condition == pattern.site || condition == pattern.lower_bound ||
          condition == pattern.upper_bound || std::ranges::count(pattern.prefix, condition) != 0);
}

// Returns the other operand if `conjunct` tests whether `range` overlaps it or has it as an
// element.
const Expression* find_overlap_probe(const Expression& conjunct, const Expression& range) {
  if (conjunct.kind != ExpressionKind::call || conjunct.arguments.size() != 2) return nullptr;
  for (const int side : {0, 1}) {
    const Expression& probe = conjunct.arguments[1 - side];
    const std::string_view name = probe.type.is_range() ? "&&" : (side == 0 ? "@>" : "<@");
    if (conjunct.function->name == name && are_equal_expressions(conjunct.arguments[side], range) &&
        is_row_independent(probe) && !reads_clock(probe)) {
      return &probe;
    }
  }
  return nullptr;
}

class PathChooser {
 public:
  explicit PathChooser(AccessRequest request)
      : request_(std::move(request)), table_(*request_.table) {
    if (table_.fixed_site == 0) site_column_ = table_.get_primary_key().columns.front();
    for (const Index& index : table_.indexes) {
      for (const StoredExpression& key : index.expressions) expressions_.push_back(key.value);
    }
    for (const Expression& conjunct : request_.conditions) {
      conditions_.push_back(share_condition(find_index_condition(conjunct)));
    }
    for (const Expression& conjunct : request_.optional_conditions) {
      conditions_.push_back(share_condition(find_index_condition(conjunct)));
    }
  }

  AccessPath choose_path() {
    consider_alternatives(std::vector<Alternative>(1), nullptr);
    for (std::uint32_t position = 0; position < table_.indexes.size(); ++position)
      consider_overlap(position);
    std::size_t disjunction_count = 0;
    for (const Expression& conjunct : request_.conditions) {
      if (conjunct.kind == ExpressionKind::logical_or &&
          ++disjunction_count <= max_disjunction_count) {
        consider_disjunction(conjunct);
      }
    }

    AccessPath path{.table = request_.table,
                    .index_position = best_.index_position,
                    .patterns = std::move(best_.patterns),
                    .is_ordered = best_.is_reversed.has_value(),
                    .is_descending = best_.is_reversed.value_or(false),
                    .score = best_.score};
    std::vector<Expression> remainder;
    for (std::size_t index = 0; index < request_.conditions.size(); ++index) {
      const auto implies = [&](const auto& pattern) {
        return is_implied(pattern, conditions_[index]);
      };
      // The bounds of the spans have the gateway's clock, and the filter has the site's.
      const bool is_clock_bound = reads_clock(request_.conditions[index]) &&
                                  !(conditions_[index] && conditions_[index]->is_equality());
      if ((request_.tests_all_conditions || is_clock_bound) &&
          !is_site_condition(request_.conditions[index])) {
        remainder.push_back(request_.conditions[index]);
        continue;
      }
      if (std::ranges::all_of(path.patterns, implies) ||
          &request_.conditions[index] == best_.implied_disjunction) {
        continue;
      }
      Expression& conjunct = request_.conditions[index];
      if (is_site_condition(conjunct)) {
        path.site_conditions.push_back(make_site_condition(std::move(conjunct)));
      } else {
        remainder.push_back(std::move(conjunct));
      }
    }
    if (!remainder.empty()) path.filter = make_and(std::move(remainder));
    return path;
  }

 private:
  // As find_key_condition(), and gives the expression of an index a column number of its own.
  std::optional<KeyCondition> find_index_condition(const Expression& conjunct) const {
    if (expressions_.empty()) return find_key_condition(conjunct);
    Expression condition = conjunct;
    for (Expression& operand : condition.arguments) {
      if (get_expression_number(operand) < first_expression_column + expressions_.size())
        operand = make_column(get_expression_number(operand), operand.type);
    }
    return find_key_condition(condition);
  }

  std::uint32_t get_expression_number(const Expression& expression) const {
    const auto is_match = [&](const Expression& key) {
      return are_equal_expressions(key, expression);
    };
    return first_expression_column +
           (std::ranges::find_if(expressions_, is_match) - expressions_.begin());
  }

  bool is_site_condition(const Expression& conjunct) const {
    bool has_other_column = false;
    visit_nodes(conjunct, [&](const Expression& node) {
      has_other_column |= node.kind == ExpressionKind::column && node.index != site_column_;
    });
    return !has_other_column && !is_volatile(conjunct);
  }

  void consider_disjunction(const Expression& disjunction) {
    if (disjunction.arguments.size() * conditions_.size() > max_key_combination_count) return;
    std::vector<Alternative> alternatives;
    for (const Expression& operand : disjunction.arguments) {
      Alternative& alternative = alternatives.emplace_back();
      for (const Expression* conjunct : split_conjuncts(operand)) {
        KeyConditionPointer condition = share_condition(find_index_condition(*conjunct));
        // Such as `site > 1` in the expansion of `(site, id) > (1, 7)`.
        if (condition != nullptr && condition->column == site_column_ &&
            !condition->is_equality()) {
          alternative.site_conditions.push_back(make_site_condition(*conjunct));
        } else {
          alternative.conditions.push_back(std::move(condition));
        }
      }
    }
    consider_alternatives(alternatives, &disjunction);
  }

  // Tries every index for the union of `alternatives`, each with the request's own conditions.
  void consider_alternatives(const std::vector<Alternative>& alternatives,
                             const Expression* disjunction) {
    for (std::uint32_t position = 0; position < table_.indexes.size(); ++position) {
      const Index& index = table_.indexes[position];
      if (!index.is_searchable() || !index.covers_rows(request_.conditions)) continue;
      Candidate candidate{.index_position = position,
                          .score = std::numeric_limits<int>::max(),
                          .implied_disjunction = disjunction};
      std::size_t combination_count = 0;
      for (const Alternative& alternative : alternatives) {
        KeyConditions conditions = alternative.conditions;
        conditions.insert(conditions.end(), conditions_.begin(), conditions_.end());
        KeyPattern& pattern = candidate.patterns.emplace_back(match_index(index, conditions));
        pattern.site_conditions = alternative.site_conditions;
        // An alternative that selects whole sites reads no more than a scan without it.
        const int bonus = position == 0 && !pattern.site_conditions.empty() ? range_score : 0;
        candidate.score = std::min(candidate.score, compute_score(index, pattern) + bonus);
        combination_count += count_combinations(pattern);
        if (!std::ranges::all_of(alternative.conditions,
                                 std::bind_front(is_implied, std::cref(pattern)))) {
          candidate.implied_disjunction = nullptr;
        }
      }
      if (alternatives.size() > 1 && combination_count > max_key_combination_count) continue;
      candidate.is_reversed = match_order(index, candidate.patterns);
      candidate.score += (candidate.is_reversed && request_.prefers_order ? order_score : 0) +
                         (position == 0 ? primary_key_score : 0);
      if (candidate.score > best_.score) best_ = std::move(candidate);
    }
  }

  // An execution has one probe, because two could find one row by different entries. So neither an
  // OR nor the optional conditions of a join supply it.
  void consider_overlap(std::uint32_t position) {
    const Index& index = table_.indexes[position];
    if (!index.overlap_position || !index.is_searchable() ||
        !index.covers_rows(request_.conditions)) {
      return;
    }
    Index equal_columns = index;
    equal_columns.columns.erase(equal_columns.columns.begin() + *index.overlap_position);
    KeyPattern pattern = match_index(equal_columns, conditions_);
    const Expression key = index.list_keys(table_)[*index.overlap_position];
    for (const Expression& conjunct : request_.conditions) {
      if (const Expression* probe = find_overlap_probe(conjunct, key))
        pattern.overlap_probe = *probe;
    }
    const int score = compute_score(index, pattern) + equality_score + range_score;
    if (pattern.overlap_probe && pattern.prefix.size() == equal_columns.columns.size() &&
        count_combinations(pattern) <= max_overlap_combination_count && score > best_.score) {
      best_ = {.index_position = position, .patterns = {std::move(pattern)}, .score = score};
    }
  }

  KeyPattern match_index(const Index& index, const KeyConditions& conditions) const {
    KeyPattern pattern;
    if (site_column_) {
      pattern.site = find_condition(conditions, *site_column_, &KeyCondition::is_equality);
    }
    for (std::uint32_t column : index.columns) {
      if (column >= first_expression_column)
        column = get_expression_number(index.expressions[column - first_expression_column].value);
      if (column == site_column_) {
        pattern.prefix.emplace_back();
        continue;
      }
      KeyConditionPointer equality = find_condition(conditions, column, &KeyCondition::is_equality);
      const std::size_t count = count_combinations(pattern);
      if (equality == nullptr ||
          (count > 1 && count * equality->values.size() > max_key_combination_count)) {
        pattern.lower_bound = find_condition(conditions, column, &KeyCondition::is_lower_bound);
        pattern.upper_bound = find_condition(conditions, column, &KeyCondition::is_upper_bound);
        break;
      }
      pattern.prefix.push_back(std::move(equality));
    }
    return pattern;
  }

  static int compute_score(const Index& index, const KeyPattern& pattern) {
    const int score =
        (pattern.site != nullptr ? site_score : 0) + (index.predicate ? range_score : 0);
    if (index.is_unique && pattern.prefix.size() == index.columns.size()) {
      return score + unique_key_score;
    }
    const auto equality_count =
        std::ssize(pattern.prefix) - std::ranges::count(pattern.prefix, nullptr);
    const bool has_range = pattern.lower_bound != nullptr || pattern.upper_bound != nullptr;
    return score + static_cast<int>(equality_count) * equality_score +
           (has_range ? range_score : 0);
  }

  // Returns whether, within one site, the keys of `patterns` must be read backward to be in the
  // requested order, or nullopt if neither direction gives it.
  std::optional<bool> match_order(const Index& index, std::span<const KeyPattern> patterns) const {
    if (request_.order.empty()) return std::nullopt;
    const auto is_constant = [&](std::uint32_t column) {
      const auto& prefix = patterns.front().prefix;
      return column == site_column_ ||
             (patterns.size() == 1 && std::ranges::any_of(prefix, [&](const auto& condition) {
                return condition != nullptr && condition->column == column &&
                       condition->has_one_value();
              }));
    };
    std::optional<bool> is_reversed;
    auto next = index.columns.begin();
    for (const SortKey& key : request_.order) {
      if (is_constant(key.column)) continue;
      next = std::find_if_not(next, index.columns.end(), is_constant);
      if (next == index.columns.end() || *next != key.column) return std::nullopt;
      const std::size_t position = next++ - index.columns.begin();
      if (!is_reversed) is_reversed = key.is_descending != index.order.is_descending(position);
      if (*is_reversed != (key.is_descending != index.order.is_descending(position)) ||
          *is_reversed != (key.is_nulls_first != index.order.is_nulls_first(position))) {
        return std::nullopt;
      }
    }
    return is_reversed.value_or(false);
  }

  AccessRequest request_;
  const Table& table_;
  std::optional<std::uint32_t> site_column_;
  // One for each of request_.conditions, or null; then the optional conditions.
  KeyConditions conditions_;
  Candidate best_;
  std::vector<Expression> expressions_;  // Of all indexes.
};

}  // namespace

bool AccessPath::selects_unique_keys() const { return score >= unique_key_score; }

bool AccessPath::selects_one_key() const {
  const KeyPattern& pattern = patterns.front();
  const auto is_single = [](const KeyConditionPointer& condition) {
    return condition == nullptr || condition->has_one_value();
  };
  return selects_unique_keys() && patterns.size() == 1 && is_single(pattern.site) &&
         (pattern.site != nullptr || table->fixed_site != 0) &&
         std::ranges::all_of(pattern.prefix, is_single);
}

bool AccessPath::has_clock_in_spans() const {
  const auto has_clock = [](const KeyConditionPointer& condition) {
    return condition != nullptr && std::ranges::any_of(condition->values, reads_clock);
  };
  return std::ranges::any_of(patterns, [&](const KeyPattern& pattern) {
    return has_clock(pattern.lower_bound) || has_clock(pattern.upper_bound) ||
           has_clock(pattern.site) || std::ranges::any_of(pattern.prefix, has_clock);
  });
}

void localize_columns(Expression& expression, const TableColumns& table) {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind != ExpressionKind::column) return;
    if (table.contains(node.index)) {
      node.index -= table.first_column;
    } else {
      node.kind = ExpressionKind::parameter;
    }
  });
}

AccessPath choose_access_path(AccessRequest request) {
  return PathChooser(std::move(request)).choose_path();
}

}  // namespace interlock::sql
