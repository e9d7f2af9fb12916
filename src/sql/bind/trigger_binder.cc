#include "sql/bind/trigger_binder.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/domain_checks.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/trigger_inlining.h"
#include "sql/catalog/objects.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/logical/referential_action.h"
#include "sql/logical/tree_summary.h"

namespace interlock::sql {
namespace {

using logical::TriggerSource;
using procedure::Step;
using procedure::StepKind;
using Values = std::vector<Expression>;  // One for each column of the table.

class TriggerBinder {
 public:
  TriggerBinder(BindContext& context, TableColumns target, std::uint32_t event,
                std::vector<Assignment> assignments = {})
      : context_(context),
        target_(std::move(target)),
        table_(*target_.table),
        event_(event),
        assignments_(std::move(assignments)) {
    for (const Column& column : table_.columns) {
      columns_.push_back(make_column(target_.first_column + columns_.size(), column.type));
      nulls_.push_back(make_constant({}, column.type));
    }
  }

  // `node` is a logical::Triggers. BEFORE row triggers become part of its write.
  void bind_insert(LogicalNode& node) {
    LogicalNode write = std::move(node.inputs.front());
    auto& insert = *write.get_if<logical::Insert>();
    add_calls(node, TriggerSource::before_statement, nulls_, nulls_);
    if (insert.conflict_action == ConflictAction::do_update) {
      TriggerBinder update(context_, target_, Trigger::on_update, insert.assignments);
      insert.assignments = update.inline_before_update("ON CONFLICT DO UPDATE");
      update.add_calls(node, TriggerSource::before_statement, nulls_, nulls_);
      for (TriggerBinder* binder : {this, &update})
        insert.reports_whole_rows |= binder->add_reported_calls(node, TriggerSource::upserted_row);
      update.add_calls(node, TriggerSource::after_statement, nulls_, nulls_);
    } else if (insert.conflict_action == ConflictAction::do_nothing) {
      // The reports show which rows were skipped, and so the order of the others across the sites.
      insert.reports_whole_rows = table_.fixed_site == 0 && !list_triggers(false).empty() &&
                                  (insert.templates.size() > 1 || !write.inputs.empty());
    }
    if (!list_triggers(true).empty()) {
      if (insert.templates.size() > 1) {
        logical::Values values;
        for (const logical::RowTemplate& row : insert.templates) values.rows.push_back(row.columns);
        insert.templates.resize(1);
        for (Expression& value : insert.templates.front().columns) {
          value = context_.allocate_column(value.type);
          values.columns.push_back(value.index);
        }
        write.inputs.push_back(make_logical_node(std::move(values)));
      }
      if (write.inputs.empty()) write.inputs.push_back(make_single_row());
      fire_before(write.inputs.front(), nulls_, insert.templates.front().columns);
      if (is_single_row(write.inputs.front())) write.inputs.clear();
    }
    if (insert.conflict_action != ConflictAction::do_update)
      add_calls(node, TriggerSource::written_row, nulls_, columns_);
    add_calls(node, TriggerSource::after_statement, nulls_, nulls_);
    node.inputs.front() = std::move(write);
  }

  void bind_modify(LogicalNode& node) {
    LogicalNode write = std::move(node.inputs.front());
    add_calls(node, TriggerSource::before_statement, nulls_, nulls_);
    LogicalNode& input = write.inputs.front();
    bool has_join = false;
    visit_tree(std::as_const(input), [&](const LogicalNode& node) {
      has_join |= node.get_if<logical::Join>() != nullptr;
    });
    if (has_join && !list_triggers(true).empty()) {
      // A join may produce a row twice.
      logical::Sort sort;
      logical::Unique unique;
      for (const std::uint32_t position : table_.get_primary_key().columns) {
        sort.keys.push_back({unique.columns.emplace_back(target_.first_column + position)});
      }
      input = make_logical_node(std::move(unique),
                                make_logical_node(std::move(sort), std::move(input)));
    }
    write.get_if<logical::Modify>()->assignments = fire_before_modify(input);
    Values old_row = columns_;
    if (event_ == Trigger::on_update && !list_triggers(false).empty()) {
      std::vector<ComputedColumn> copies;
      for (Expression& column : old_row) {
        const Expression copy = context_.allocate_column(column.type);
        copies.push_back({copy.index, std::exchange(column, copy)});
      }
      input = make_project(std::move(input), std::move(copies));
    }
    add_calls(node, TriggerSource::written_row, old_row,
              event_ == Trigger::on_delete ? nulls_ : columns_);
    add_calls(node, TriggerSource::after_statement, nulls_, nulls_);
    node.inputs.front() = std::move(write);
  }

  // Returns the assignments after the BEFORE row triggers, for an update that cannot call them.
  std::vector<Assignment> inline_before_update(std::string_view construct) {
    can_only_inline_ = true;
    LogicalNode input = make_single_row();
    std::vector<Assignment> assignments = fire_before_modify(input);
    if (is_single_row(input)) return assignments;
    throw_unsupported(fmt::format(
        "{} with a BEFORE UPDATE trigger on table \"{}\" that does more than assign to NEW",
        construct, table_.name));
  }

  // Adds the AFTER row triggers for changes that sites report. Returns false if there are none.
  bool add_reported_calls(LogicalNode& node, TriggerSource source) {
    if (list_triggers(false).empty()) return false;
    const auto is_added = [&](const logical::TriggerCall& call) {
      return call.source == source && call.event == event_ && call.rows.table->id == table_.id;
    };
    if (std::ranges::any_of(node.get_if<logical::Triggers>()->calls, is_added)) return true;
    const ColumnId first_column = context_.get_plan().allocate_columns(2 * columns_.size());
    Values old_row = nulls_;
    Values new_row = nulls_;
    for (std::uint32_t position = 0; position < columns_.size(); ++position) {
      const Type type = columns_[position].type;
      if (event_ != Trigger::on_insert)
        old_row[position] = make_column(first_column + position, type);
      if (event_ != Trigger::on_delete)
        new_row[position] = make_column(first_column + columns_.size() + position, type);
    }
    add_calls(node, source, old_row, new_row, first_column);
    return true;
  }

 private:
  // As in PostgreSQL, UPDATE OF includes each generated column that is computed again.
  bool is_updated_column(std::uint32_t position) const {
    const auto is_assigned = [&](std::uint32_t column) {
      return std::ranges::count(assignments_, column, &Assignment::column) != 0;
    };
    const auto may_assign_any_column = [](const Trigger& trigger) {
      return (~trigger.type & (Trigger::for_each_row | Trigger::before | Trigger::on_update)) == 0;
    };
    const std::optional<Expression>& value = table_.columns[position].generated_value;
    return is_assigned(position) ||
           (value && (std::ranges::any_of(get_used_columns(*value), is_assigned) ||
                      std::ranges::any_of(table_.triggers, may_assign_any_column)));
  }

  // An UPDATE computes generated columns after its BEFORE triggers. As in PostgreSQL, each of those
  // sees NULL in NEW, and the value that it returns is ignored.
  bool is_recomputed_column(std::uint32_t position) const {
    return event_ == Trigger::on_update && table_.columns[position].generated_value;
  }

  std::vector<const Trigger*> list_triggers(bool is_before, bool is_for_row = true) const {
    std::vector<const Trigger*> triggers;
    for (const Trigger& trigger : table_.triggers) {
      const bool matches_columns = event_ != Trigger::on_update || trigger.columns.empty() ||
                                   std::ranges::any_of(trigger.columns, [&](std::uint32_t column) {
                                     return is_updated_column(column);
                                   });
      if ((trigger.type & event_) != 0 && ((trigger.type & Trigger::before) != 0) == is_before &&
          ((trigger.type & Trigger::for_each_row) != 0) == is_for_row && matches_columns &&
          !trigger.is_disabled)
        triggers.push_back(&trigger);
    }
    return triggers;
  }

  // Its outputs are the visible columns.
  BoundQuery bind_call(const Trigger& trigger, const Values& old_row, const Values& new_row) {
    Signature signature;
    const bool is_for_row = (trigger.type & Trigger::for_each_row) != 0;
    signature.null_record = !is_for_row                    ? "old new"
                            : event_ == Trigger::on_insert ? "old"
                            : event_ == Trigger::on_delete ? "new"
                                                           : "";
    std::vector<std::optional<Expression>> arguments;
    const auto add_argument = [&](std::string name, const Expression& value) {
      signature.parameters.push_back({std::move(name), value.type});
      arguments.emplace_back(value);
    };
    std::vector<std::uint32_t> condition_columns;  // For each of the rows' arguments.
    for (const bool is_new : {false, true}) {
      for (std::uint32_t position = 0; position < table_.columns.size(); ++position) {
        const Column& column = table_.columns[position];
        if (column.is_hidden) continue;
        add_argument(column.name, (is_new ? new_row : old_row)[position]);
        signature.parameter_domains.push_back(find_domain(context_.catalog, column.domain_name));
        condition_columns.push_back(position + (is_new ? first_expression_column : 0));
        if (is_new) signature.results.push_back({column.name, column.type});
      }
    }
    const auto add_text = [&](std::string name, std::string_view text) {
      add_argument(std::move(name), make_constant(Value(std::string(text)), TypeId::text));
    };
    const QualifiedName table_name = context_.catalog.split_name(table_.name);
    add_text("tg_name", trigger.name);
    add_text("tg_when", (trigger.type & Trigger::before) != 0 ? "BEFORE" : "AFTER");
    add_text("tg_level", is_for_row ? "ROW" : "STATEMENT");
    add_text("tg_op", event_ == Trigger::on_insert   ? "INSERT"
                      : event_ == Trigger::on_delete ? "DELETE"
                                                     : "UPDATE");
    add_text("tg_table_schema", table_name.schema);
    add_text("tg_table_name", table_name.name);
    add_text("tg_relname", table_name.name);
    const std::uint32_t table_oid =
        get_object_oid(context_.catalog, {.kind = ObjectClass::table, .table = &table_});
    add_argument("tg_relid", make_constant(Value(table_oid), TypeId::oid));
    add_argument("tg_nargs", make_constant(Value(trigger.arguments.size()), TypeId::integer));
    add_argument(
        "tg_argv",
        make_constant(trigger.arguments.empty()
                          ? Value()
                          : make_array(Row(trigger.arguments.begin(), trigger.arguments.end()), 0),
                      TypeId::text_array));

    // Whoever writes the table does not depend on its triggers.
    BindContext nested =
        context_.make_nested(fmt::format("trigger {} on {}", trigger.name, table_.name), nullptr);
    nested.is_trigger = true;
    nested.is_within_definition = false;  // The callers inspect and extend the body.
    BoundQuery query;
    const auto bind_body = [&] {
      query = bind_routine_body(nested, context_.catalog.find_routine(trigger.function_name),
                                std::move(arguments), &signature);
    };
    if (trigger.condition) {
      context_.shared->scopes.bind_conditionally(bind_body);
      add_condition(trigger.condition->value, condition_columns,
                    *query.node.get_if<logical::Call>());
    } else {
      bind_body();
    }
    return query;
  }

  // Makes `call` return its row unchanged unless `condition` holds.
  void add_condition(Expression condition, std::span<const std::uint32_t> condition_columns,
                     logical::Call& call) const {
    ColumnValues parameters;
    Step unchanged_row{StepKind::return_row};
    for (std::size_t index = 0; index < condition_columns.size(); ++index) {
      const std::uint32_t column = condition_columns[index];
      parameters[column] = make_parameter(call.arguments[index].id,
                                          table_.columns[column % first_expression_column].type);
      if ((column < first_expression_column) == (event_ == Trigger::on_delete))
        unchanged_row.values.push_back(parameters[column]);
    }
    replace_columns(condition, parameters);
    // As in WHERE, a conjunct that is NULL keeps the later ones from failing.
    std::vector<Expression> conjuncts;
    for (const Expression* conjunct : split_conjuncts(condition))
      conjuncts.push_back(make_coalesce({*conjunct, make_constant(Value(false), TypeId::boolean)}));
    if (conjuncts.size() > 1) condition = make_and(std::move(conjuncts));
    std::vector<Step>& body = call.procedure.value().block.body;
    body.insert(body.begin(), {StepKind::branch,
                               {},
                               {std::move(condition)},
                               {},
                               {std::move(unchanged_row), {StepKind::finish}}});
  }

  // True if the write makes `check` anyway when it stores `row`, which has the visible columns.
  bool is_checked_by_write(const Expression& check, const Values& row) const {
    auto value = row.begin();
    for (const Column& column : table_.columns) {
      if (column.is_hidden) continue;
      const std::shared_ptr<const UserType> domain =
          find_domain(context_.catalog, column.domain_name);
      if (domain && !column.generated_value && has_constraints(*domain) &&
          !lacks_domain_not_null(context_.catalog, column) &&
          make_domain_check(*domain, *value) == check) {
        return true;
      }
      ++value;
    }
    return false;
  }

  // Returns the outputs of `call` as expressions that fail whenever the call would.
  std::optional<Values> try_inline_call(const LogicalNode& call, bool is_last) const {
    // The reads of a trigger see the earlier writes of the statement, unlike inlined ones.
    if (!can_only_inline_ && !summarize_tree(context_.get_plan(), call).scans.empty())
      return std::nullopt;
    const auto can_omit_check = [&](const Expression& check, const Values& row) {
      return is_last && is_checked_by_write(check, row);
    };
    // Any other write can call the trigger instead.
    const bool allows_let = can_only_inline_;
    std::optional<InlinedTrigger> inlined = inline_trigger(
        *call.get_if<logical::Call>(), event_ != Trigger::on_delete, allows_let, can_omit_check);
    if (!inlined) return std::nullopt;
    // fire_before() discards the outputs for recomputed columns, whose errors must not be lost.
    for (std::uint32_t position = 0, index = 0; position < columns_.size(); ++position) {
      if (table_.columns[position].is_hidden) continue;
      if (is_recomputed_column(position) && may_fail(inlined->row[index]))
        inlined->dropped_values.push_back(inlined->row[index]);
      ++index;
    }
    if (inlined->dropped_values.empty()) return std::move(inlined->row);
    // A column that the write computes anyway evaluates the dropped values too. In the site column,
    // they would make the write prepare for a move.
    auto output = inlined->row.begin();
    for (std::uint32_t position = 0; event_ != Trigger::on_delete && position < columns_.size();
         ++position) {
      if (table_.columns[position].is_hidden) continue;
      Expression& value = *output++;
      const bool is_site =
          table_.fixed_site == 0 && position == table_.get_primary_key().columns.front();
      if (is_site || is_recomputed_column(position) ||
          (value == columns_[position] &&
           std::ranges::count(assignments_, position, &Assignment::column) == 0)) {
        continue;
      }
      value = make_evaluation_sequence(std::move(inlined->dropped_values), std::move(value));
      return std::move(inlined->row);
    }
    return std::nullopt;
  }

  // Replaces the outputs that equal the stored row, so that the write does not assign them. It
  // would otherwise prepare for a move and for new keys, which can take a round for each row.
  void keep_unchanged_columns(BoundQuery& call) const {
    std::size_t index = 0;
    for (std::size_t position = 0; position < columns_.size(); ++position) {
      if (table_.columns[position].is_hidden) continue;
      if (returns_argument(*call.node.get_if<logical::Call>(), index, columns_[position]))
        call.outputs[index] = columns_[position];
      ++index;
    }
  }

  // Makes each value that the statement computes for `row` fail if it violates its column's domain.
  // Returns the values that it has wrapped, by position.
  ColumnValues add_domain_checks(Values& row) const {
    ColumnValues unchecked_values;
    for (std::uint32_t position = 0; event_ != Trigger::on_delete && position < row.size();
         ++position) {
      const Column& column = table_.columns[position];
      const auto stored_domain = find_domain(context_.catalog, column.domain_name);
      Expression& value = row[position];
      if (!stored_domain || column.is_hidden || column.generated_value ||
          (event_ == Trigger::on_update && value == columns_[position])) {
        continue;
      }
      UserType domain = *stored_domain;
      // require_domain_value() has already checked for NULL, unless the value is a copy.
      if (lacks_domain_not_null(context_.catalog, column)) domain.column.is_not_null = false;
      if (!has_constraints(domain)) continue;
      unchecked_values[position] = value;
      value = is_volatile(value) ? make_checked_volatile_value(domain, std::move(value))
                                 : make_checked_value(domain, value);
    }
    return unchecked_values;
  }

  // As in PostgreSQL, a trigger sees only values that satisfy their domains.
  void fire_before(LogicalNode& input, const Values& old_row, Values& new_row) {
    if (list_triggers(true).empty()) return;
    ColumnValues unchecked_values = add_domain_checks(new_row);
    const Values checked_row = new_row;
    call_before_triggers(input, old_row, new_row);
    // The write itself checks a value that inlined triggers have kept.
    for (auto& [position, value] : unchecked_values) {
      if (new_row[position] == checked_row[position]) new_row[position] = std::move(value);
    }
  }

  void call_before_triggers(LogicalNode& input, const Values& old_row, Values& new_row) {
    const std::vector<const Trigger*> triggers = list_triggers(true);
    for (const Trigger* trigger : triggers) {
      Values visible_row = new_row;
      for (std::uint32_t position = 0; position < visible_row.size(); ++position) {
        if (is_recomputed_column(position)) visible_row[position] = nulls_[position];
      }
      BoundQuery call = bind_call(*trigger, old_row, visible_row);
      if (std::optional<Values> row = try_inline_call(call.node, trigger == triggers.back())) {
        call.outputs = std::move(*row);
      } else {
        if (event_ == Trigger::on_update) keep_unchanged_columns(call);
        input = join_call(std::move(input), std::move(call.node));
      }
      auto output = call.outputs.begin();
      for (std::size_t position = 0; event_ != Trigger::on_delete && position < new_row.size();
           ++position) {
        if (table_.columns[position].is_hidden) continue;
        if (!is_recomputed_column(position)) new_row[position] = std::move(*output);
        ++output;
      }
    }
  }

  std::vector<Assignment> fire_before_modify(LogicalNode& input) {
    Values new_row = event_ == Trigger::on_delete ? nulls_ : columns_;
    for (const auto& [position, value] : assignments_) new_row[position] = value;
    fire_before(input, columns_, new_row);
    std::vector<Assignment> assignments;
    for (std::uint32_t position = 0; event_ == Trigger::on_update && position < new_row.size();
         ++position) {
      if (new_row[position] != columns_[position] ||
          std::ranges::count(assignments_, position, &Assignment::column) != 0) {
        assignments.push_back({position, std::move(new_row[position])});
      }
    }
    return assignments;
  }

  void add_calls(LogicalNode& node, TriggerSource source, const Values& old_row,
                 const Values& new_row, ColumnId first_reported_column = 0) {
    const bool is_before = source == TriggerSource::before_statement;
    const bool is_for_row = !is_before && source != TriggerSource::after_statement;
    for (const Trigger* trigger : list_triggers(is_before, is_for_row)) {
      node.inputs.push_back(bind_call(*trigger, old_row, new_row).node);
      node.get_if<logical::Triggers>()->calls.push_back(
          {source, event_, {target_.table, first_reported_column}});
    }
  }

  // The gate makes the join lateral even if the call uses no column of `rows`.
  LogicalNode join_call(LogicalNode rows, LogicalNode call) {
    Expression marker = make_constant(Value(true), TypeId::boolean);
    context_.project_values(rows, {&marker, 1});
    return make_join(logical::JoinKind::inner, std::move(rows),
                     make_gate(std::move(call), {marker}));
  }

  BindContext& context_;
  const TableColumns target_;
  const Table& table_;
  const std::uint32_t event_;
  const std::vector<Assignment> assignments_;
  Values columns_;
  Values nulls_;
  bool can_only_inline_ = false;
};

// Binds the triggers of the tables that the actions of foreign keys write.
class ActionBinder {
 public:
  // `node` is a logical::Triggers.
  ActionBinder(BindContext& context, LogicalNode& node) : context_(context), node_(node) {}

  // `parent` is updated by `assignments`, or loses rows if there are none.
  void bind_actions(const Table& parent, std::span<const Assignment> assignments) {
    const bool is_delete = assignments.empty();
    const auto may_change = [&](std::uint32_t column) {
      return is_delete || parent.columns[column].generated_value ||
             std::ranges::count(assignments, column, &Assignment::column) != 0;
    };
    if (std::ranges::none_of(parent.referenced_columns, may_change)) return;
    for (const auto& [name, child] : context_.catalog.get_tables()) {
      for (const ForeignKey& key : child->foreign_keys) {
        if (key.parent_id == parent.id && has_action(key, is_delete) &&
            std::ranges::any_of(key.parent_columns, may_change) &&
            visited_.emplace(key.id, is_delete).second) {
          bind_actions(*child, bind_action(child, parent, key, is_delete));
        }
      }
    }
  }

 private:
  // Returns assignments to the columns that the action sets.
  std::vector<Assignment> bind_action(const std::shared_ptr<const Table>& child,
                                      const Table& parent, const ForeignKey& key, bool is_delete) {
    if (child->triggers.empty()) return make_action_assignments(*child, parent, key, is_delete, 0);
    const ColumnId first_parameter = context_.get_plan().allocate_columns(key.columns.size());
    const TableColumns rows = context_.allocate_columns(child);
    ActionTriggers action{make_action_assignments(*child, parent, key, is_delete, first_parameter)};
    TriggerBinder binder(context_, rows,
                         action.assignments.empty() ? Trigger::on_delete : Trigger::on_update,
                         action.assignments);
    if (!action.assignments.empty())
      action.assignments = binder.inline_before_update("a foreign key's action");
    for (Assignment& assignment : action.assignments) {
      rewrite_nodes(assignment.value, [&](Expression& part) {
        if (part.kind == ExpressionKind::column) part.index -= rows.first_column;
        if (part.kind == ExpressionKind::parameter)
          part.index += key.columns.size() - first_parameter;
      });
    }
    action.reports_whole_rows = binder.add_reported_calls(node_, TriggerSource::action_row);
    return (context_.get_plan().action_triggers[{key.id, is_delete}] = std::move(action))
        .assignments;
  }

  BindContext& context_;
  LogicalNode& node_;
  std::set<ActionTriggerMap::key_type> visited_;
};

}  // namespace

LogicalNode add_triggers(BindContext& context, LogicalNode write) {
  LogicalNode node = make_logical_node(logical::Triggers{}, std::move(write));
  if (const auto* insert = node.inputs.front().get_if<logical::Insert>()) {
    if (!insert->table->triggers.empty())
      TriggerBinder(context, *insert, Trigger::on_insert).bind_insert(node);
  } else if (const auto& modify = *node.inputs.front().get_if<logical::Modify>();
             !modify.table->triggers.empty()) {
    TriggerBinder(context, modify,
                  modify.assignments.empty() ? Trigger::on_delete : Trigger::on_update,
                  modify.assignments)
        .bind_modify(node);
  }
  // The calls are appended to the node, which moves its write.
  const auto bind_actions = [&](const auto& bound) {
    const std::shared_ptr<const Table> table = bound.table;
    if (!table->referenced_columns.empty())
      ActionBinder(context, node).bind_actions(*table, std::vector(bound.assignments));
  };
  if (const auto* modify = node.inputs.front().get_if<logical::Modify>()) {
    bind_actions(*modify);
  } else if (const auto& insert = *node.inputs.front().get_if<logical::Insert>();
             !insert.assignments.empty()) {
    bind_actions(insert);
  }
  return node.inputs.size() > 1 ? std::move(node) : std::move(node.inputs.front());
}

}  // namespace interlock::sql
