#include "sql/bind/write_binder.h"

#include <algorithm>

#include "sql/bind/column_origins.h"
#include "sql/bind/default_binder.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/from_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/select_binder.h"
#include "sql/bind/system_objects.h"
#include "sql/bind/target_lock.h"
#include "sql/bind/text_references.h"
#include "sql/bind/trigger_binder.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/equivalence.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

bool is_default(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT; }

// A default of nextval() needs a privilege, and an identity column does not.
void require_sequence_usage(const BindContext& context, const Table& table,
                            std::uint32_t position) {
  if (table.columns[position].default_text.empty()) return;
  if (const auto sequence =
          context.catalog.get_sequences().find_by_id(get_sequence_id(table, position))) {
    context.shared->privileges.add_privilege({identify_object(*sequence),
                                              privilege::usage | privilege::update,
                                              {},
                                              context.definer_role,
                                              false});
  }
}

// `column` has a default of nextval() that stands for an identity.
Expression bind_identity_value(const BindContext& context, const Column& column) {
  BindContext nested = context.make_nested("identity of " + column.name, nullptr);
  nested.has_sequence_access = true;
  return bind_default(nested, column);
}

// Returns a call of `name` that treats an array as a row, whose fields have different types. The
// encoding of values needs no schema, so every release evaluates it.
Expression make_row_call(std::string_view name, Type type, std::vector<Expression> arguments) {
  return {.kind = ExpressionKind::call,
          .type = type,
          .function = &get_overloads(name).front(),
          .arguments = std::move(arguments)};
}

struct AssignedValue {
  std::optional<Expression> value;  // nullopt for DEFAULT.
  // For a column of (SELECT ...): its domain, which `value` does not show.
  std::string field_domain;
};

// Binds the values of one SET clause, in order.
class AssignedValueBinder {
 public:
  // `input` has the rows to change, or is nullptr if they exist only at their site.
  AssignedValueBinder(BindContext& context, ExpressionBinder& binder, LogicalNode* input)
      : context_(context), binder_(binder), input_(input) {}

  // `node` may be a part of (a, b) = (1, 2) or (a, b) = (SELECT ...).
  AssignedValue bind_value(const Node& node) {
    if (is_default(node)) return {};
    if (node.node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF)
      return {binder_.bind_expression(node)};
    const PgQuery__MultiAssignRef& reference = *node.multi_assign_ref;
    const Node& source = *reference.source;
    if (source.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
      check_value_count(reference, source.row_expr->n_args);
      return bind_value(*source.row_expr->args[reference.colno - 1]);
    }
    refuse_if(source.node_case != PG_QUERY__NODE__NODE_SUB_LINK ||
                  source.sub_link->sub_link_type != PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK,
              "assigning this expression to several columns");
    if (reference.colno == 1) bind_row(reference);
    context_.budget.count_copy(row_);
    return {make_row_call(array_subscript_name, field_types_.at(reference.colno - 1),
                          {row_, make_constant(Value(reference.colno + 1), TypeId::integer)}),
            field_origins_.at(reference.colno - 1).domain_name};
  }

 private:
  static void check_value_count(const PgQuery__MultiAssignRef& reference, std::size_t count) {
    if (std::cmp_equal(count, reference.ncolumns)) return;
    throw_error(error_code::syntax_error, "number of columns does not match number of values");
  }

  // All columns share one evaluation of the subquery, because two could return different rows.
  void bind_row(const PgQuery__MultiAssignRef& reference) {
    BoundQuery query = binder_.bind_nested_query(*reference.source->sub_link->subselect);
    check_value_count(reference, query.outputs.size());
    field_origins_ = trace_column_origins(context_, query, context_.shared->traces_types);
    compute_outputs(context_, query);
    field_types_.clear();
    for (const Expression& output : query.outputs) field_types_.push_back(output.type);
    // If its first argument were an array, the constructor would add a dimension.
    query.outputs.insert(query.outputs.begin(), make_constant({}, TypeId::text));
    row_ = binder_.make_scalar_subquery(
        std::move(query.node),
        make_row_call(array_constructor_name, TypeId::text_array, std::move(query.outputs)));
    // A subquery without arguments runs once, however many expressions refer to it.
    if (!row_.arguments.empty() && input_ != nullptr) context_.project_values(*input_, {&row_, 1});
  }

  BindContext& context_;
  ExpressionBinder& binder_;
  LogicalNode* input_;
  Expression row_;  // Of the latest subquery.
  std::vector<Type> field_types_;
  std::vector<ColumnOrigin> field_origins_;
};

std::shared_ptr<const Table> get_written_table(const BindContext& context,
                                               const PgQuery__RangeVar& relation) {
  refuse_if(
      context.find_virtual_table(relation) == nullptr && context.find_view(relation) != nullptr,
      fmt::format("a write to the view \"{}\"", relation.relname));
  return context.get_table(relation);
}

// Binds the clauses of one INSERT, UPDATE or DELETE.
class WriteBinder {
 public:
  WriteBinder(BindContext& context, const PgQuery__RangeVar& relation)
      : context_(context),
        relation_(relation),
        target_(context.allocate_columns(get_written_table(context, relation))),
        table_(target_.table),
        scope_(make_scope(make_target_range(target_))) {
    context.shared->is_write = true;
    context.shared->traces_types |= std::ranges::any_of(table_->columns, [&](const Column& column) {
      return lacks_domain_not_null(context.catalog, column);
    });
  }

  BoundQuery bind_modification(NodeList from_items, const Node* where_clause, NodeList assignments,
                               NodeList returning) {
    if (assignments.empty()) context_.require_columns(*table_, privilege::delete_rows, {});
    LogicalNode input = make_logical_node(logical::Scan{target_, true});
    if (!from_items.empty()) {
      FromClause from = bind_from(context_, from_items);
      scope_.append(std::move(from.scope));
      input = make_join(logical::JoinKind::inner, std::move(input), std::move(from.node));
    }
    input = make_filter(std::move(input), bind_conditions(scope_, where_clause));
    BoundQuery query = bind_returning(returning);
    logical::Modify modify{target_, bind_assignments(scope_, assignments, &input)};
    query.node = make_logical_node(std::move(modify), std::move(input));
    query.node = add_triggers(context_, std::move(query.node));
    if (query.node.get_if<logical::Modify>() != nullptr) relax_target_lock(query.node);
    return query;
  }

  BoundQuery bind_insert(const PgQuery__InsertStmt& node) {
    refuse_if(node.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE,
              "OVERRIDING USER VALUE");
    overrides_identity_ = node.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE;
    for (const Node* column : NodeList(node.cols, node.n_cols)) {
      targets_.push_back(resolve_target(*column->res_target));
      if (std::ranges::count(targets_, targets_.back()) == 1) continue;
      throw_error(error_code::duplicate_column, "column \"{}\" specified more than once",
                  column->res_target->name);
    }
    has_column_list_ = !targets_.empty();
    for (std::size_t index = 0; !has_column_list_ && index < scope_.columns.size(); ++index) {
      targets_.push_back(scope_.columns[index].value.index - target_.first_column);
    }

    // This comes before the sequences of its defaults, so that the error names the table.
    context_.require_columns(*table_, privilege::insert, {});
    logical::Insert insert{target_};
    std::vector<LogicalNode> inputs;
    if (node.select_stmt == nullptr) {
      insert.templates.push_back(make_row_template(context_, *table_, {}, {}));
    } else if (const PgQuery__SelectStmt& source = *node.select_stmt->select_stmt;
               is_plain_values(source)) {
      bind_values({source.values_lists, source.n_values_lists}, insert);
    } else {
      inputs.push_back(bind_source(source, insert));
    }
    context_.require_columns(*table_, privilege::insert, std::span(targets_).first(value_count_));
    if (node.on_conflict_clause != nullptr) bind_conflict_clause(*node.on_conflict_clause, insert);
    BoundQuery query = bind_returning({node.returning_list, node.n_returning_list});
    query.node = add_triggers(context_, {std::move(insert), std::move(inputs)});
    return query;
  }

 private:
  ScopeRange make_target_range(const TableColumns& columns) const {
    ScopeRange range = context_.make_range(relation_, columns);
    context_.require_relation(identify_object(*columns.table), 0, range, columns.first_column);
    return range;
  }

  ExpressionBinder make_binder(const Scope& scope, std::string_view clause_name) {
    return {context_, scope, {clause_name, true}};
  }

  // Returns the position of the column that `target` names.
  std::uint32_t resolve_target(const PgQuery__ResTarget& target) const {
    refuse_if(target.n_indirection != 0, "a subscript or field in a target column");
    return resolve_name(target.name);
  }

  std::uint32_t resolve_name(std::string_view name) const {
    if (const ScopeColumn* column = scope_.find_column(scope_.ranges.front().name, name)) {
      return name_column(*column).index - target_.first_column;
    }
    return resolve_column(*table_, name);
  }

  Conditions bind_conditions(const Scope& scope, const Node* node) {
    Conditions conditions;
    if (node == nullptr) return conditions;
    append_conjuncts(make_binder(scope, "WHERE").bind_condition(*node), conditions);
    return conditions;
  }

  BoundQuery bind_returning(NodeList targets) {
    ExpressionBinder binder = make_binder(scope_, "RETURNING");
    BoundQuery query;
    bind_targets(binder, targets, query);
    restore_casts(context_, query);
    for (Expression& output : query.outputs) output = binder.resolve_unknown(std::move(output));
    return query;
  }

  std::vector<Assignment> bind_assignments(const Scope& scope, NodeList targets,
                                           LogicalNode* input = nullptr) {
    ExpressionBinder binder = make_binder(scope, "UPDATE");
    AssignedValueBinder values(context_, binder, input);
    LogicalNode conflict_rows = make_logical_node(logical::Scan{target_});
    if (excluded_.table != nullptr) {
      conflict_rows = make_join(logical::JoinKind::inner, std::move(conflict_rows),
                                make_logical_node(logical::Scan{excluded_}));
    }
    // As in PostgreSQL, no value is converted before all are bound. A parameter would otherwise get
    // the type of its first column, and be narrowed to that on its way to the others.
    std::vector<AssignedValue> sources;
    for (const Node* node : targets) {
      const PgQuery__ResTarget& target = *node->res_target;
      sources.push_back(target.n_indirection != 0
                            ? AssignedValue{binder.bind_expression(*target.val)}
                            : values.bind_value(*target.val));
    }
    std::vector<Assignment> assignments;
    for (std::size_t index = 0; index < targets.size(); ++index) {
      const Node* node = targets[index];
      std::optional<Expression>& source = sources[index].value;
      const std::uint32_t position = resolve_name(node->res_target->name);
      context_.require_columns(*table_, privilege::update, {&position, 1});
      const Column& column = table_->columns[position];
      const NodeList subscripts(node->res_target->indirection, node->res_target->n_indirection);
      const auto earlier = std::ranges::find(assignments, position, &Assignment::column);
      if (!subscripts.empty()) {
        Expression& array =
            earlier != assignments.end()
                ? earlier->value
                : assignments
                      .emplace_back(position,
                                    make_column(target_.first_column + position, column.type))
                      .value;
        array = binder.cast_for_column(
            binder.bind_element_assignment(array, subscripts, std::move(source.value())), column);
        continue;
      }
      if (earlier != assignments.end()) {
        throw_error(error_code::syntax_error, "multiple assignments to same column \"{}\"",
                    column.name);
      }
      if (column.generated_value) {
        if (source) throw_generated_always(column);
        source = make_column(target_.first_column + position, column.type);
      }
      refuse_if(!source && column.identity != Identity::none,
                "updating an identity column to DEFAULT");
      if (column.identity == Identity::always) throw_generated_always(column);
      const bool is_copy =
          source && (sources[index].field_domain == column.domain_name ||
                     is_copied_domain(input != nullptr ? *input : conflict_rows, *source, column));
      Expression value = source ? binder.cast_for_column(std::move(*source), column)
                                : bind_default(context_, column);
      check_site_unchanged(position, value);
      if (!is_copy) value = require_domain_value(context_.catalog, column, std::move(value));
      assignments.push_back({position, std::move(value)});
    }
    return assignments;
  }

  // True if `column` may take a NULL from `value`, which is over the columns of `input`. PostgreSQL
  // does not check a value that already has the column's domain.
  bool is_copied_domain(const LogicalNode& input, const Expression& value,
                        const Column& column) const {
    return lacks_domain_not_null(context_.catalog, column) &&
           OriginTracer(context_, input).trace_value(value).domain_name == column.domain_name;
  }

  // ON CONFLICT cannot move a row. The two rows are at one site, so excluded.site is allowed too.
  void check_site_unchanged(std::uint32_t position, const Expression& value) const {
    if (excluded_.table == nullptr || table_->fixed_site != 0 ||
        position != table_->get_primary_key().columns.front())
      return;
    if (value.kind == ExpressionKind::column &&
        (value.index == target_.first_column + position ||
         value.index == excluded_.first_column + position)) {
      return;
    }
    throw_unsupported(fmt::format("updating the site column \"{}\" in ON CONFLICT",
                                  table_->columns[position].name));
  }

  [[noreturn]] static void throw_generated_always(const Column& column) {
    if (column.generated_value)
      throw_error(error_code::generated_always,
                  "column \"{}\" is a generated column, and takes only DEFAULT", column.name);
    throw_error(error_code::generated_always,
                "column \"{}\" is an identity column defined as GENERATED ALWAYS", column.name);
  }

  void check_value_count(std::size_t value_count) {
    if (value_count > targets_.size()) {
      throw_error(error_code::syntax_error, "INSERT has more expressions than target columns");
    }
    for (std::size_t index = 0; !has_column_list_ && index < value_count; ++index) {
      name_column(scope_.columns[index]);
    }
    value_count_ = value_count;
    if (value_count < targets_.size() && has_column_list_) {
      throw_error(error_code::syntax_error, "INSERT has more target columns than expressions");
    }
  }

  Expression cast_inserted_value(ExpressionBinder& binder, Expression value, std::size_t index) {
    const Column& column = table_->columns[targets_[index]];
    if (column.generated_value || (column.identity == Identity::always && !overrides_identity_))
      throw_generated_always(column);
    return binder.cast_for_column(std::move(value), column);
  }

  void bind_values(NodeList lists, logical::Insert& insert) {
    BoundDefaults defaults;
    const Scope empty_scope;
    const LogicalNode no_input = make_single_row();
    ExpressionBinder binder = make_binder(empty_scope, "VALUES");
    for (const Node* list : lists) {
      const NodeList items = get_items(*list);
      if (items.size() != lists.front()->list->n_items) {
        throw_error(error_code::syntax_error, "VALUES lists must all be the same length");
      }
      check_value_count(items.size());
      std::vector<std::optional<Expression>> values(items.size());
      ColumnSet copied_positions;
      // As in bind_assignments(), no value is converted before all are bound.
      for (std::size_t index = 0; index < items.size(); ++index) {
        if (!is_default(*items[index])) values[index] = binder.bind_expression(*items[index]);
      }
      for (std::size_t index = 0; index < items.size(); ++index) {
        std::optional<Expression>& value = values[index];
        if (!value) continue;
        if (is_copied_domain(no_input, *value, table_->columns[targets_[index]]))
          copied_positions.insert(targets_[index]);
        value = cast_inserted_value(binder, std::move(*value), index);
      }
      insert.templates.push_back(make_row_template(context_, *table_, targets_, std::move(values),
                                                   &defaults, copied_positions));
      for (const Expression& value : insert.templates.back().columns) {
        context_.budget.count_copy(value);
      }
    }
  }

  LogicalNode bind_source(const PgQuery__SelectStmt& node, logical::Insert& insert) {
    BoundQuery source = bind_query(context_, node);
    check_value_count(source.outputs.size());
    ColumnSet copied_positions;
    for (std::size_t index = 0; index < source.outputs.size(); ++index) {
      if (is_copied_domain(source.node, source.outputs[index], table_->columns[targets_[index]]))
        copied_positions.insert(targets_[index]);
    }
    ExpressionBinder binder = make_binder(scope_, "INSERT");
    std::vector<std::optional<Expression>> values(source.outputs.size());
    for (std::size_t index = 0; index < values.size(); ++index) {
      Expression& output = source.outputs[index];
      if (contains_kind(output, ExpressionKind::subquery)) {
        context_.project_values(source.node, {&output, 1});
      }
      values[index] = cast_inserted_value(binder, std::move(output), index);
    }
    insert.templates.push_back(make_row_template(context_, *table_, targets_, std::move(values),
                                                 nullptr, copied_positions));
    return std::move(source.node);
  }

  void bind_conflict_clause(const PgQuery__OnConflictClause& clause, logical::Insert& insert) {
    if (clause.infer != nullptr) {
      insert.conflict_index_positions = find_arbiters(*clause.infer);
      for (const std::uint32_t arbiter : insert.conflict_index_positions)
        context_.require_columns(*table_, privilege::select, table_->indexes[arbiter].columns);
    }
    insert.conflict_action = ConflictAction::do_nothing;
    if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_NOTHING) return;
    if (clause.infer == nullptr) {
      throw_error(error_code::syntax_error,
                  "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    if (table_->indexes[insert.conflict_index_positions.front()].is_exclusion) {
      throw_error(error_code::wrong_object_type,
                  "ON CONFLICT DO UPDATE not supported with exclusion constraints");
    }
    insert.conflict_action = ConflictAction::do_update;
    excluded_ = context_.allocate_columns(table_);
    insert.first_excluded_column = excluded_.first_column;
    ScopeRange excluded = make_target_range(excluded_);
    excluded.name = "excluded";
    Scope scope = scope_;
    scope.append(make_scope(std::move(excluded)));
    insert.assignments = bind_assignments(scope, {clause.target_list, clause.n_target_list});
    insert.conditions = bind_conditions(scope, clause.where_clause);
  }

  // Returns the positions of the unique indexes that `clause` names.
  std::vector<std::uint32_t> find_arbiters(const PgQuery__InferClause& clause) {
    const auto localize = [&](Expression expression) {
      move_columns(expression, target_, 0);
      return expression;
    };
    std::vector<Expression> keys;
    for (const Node* node : NodeList(clause.index_elems, clause.n_index_elems)) {
      const PgQuery__IndexElem& element = *node->index_elem;
      refuse_if(element.n_collation != 0 || element.n_opclass != 0,
                "a collation or operator class in ON CONFLICT");
      keys.push_back(
          element.expr != nullptr
              ? localize(make_binder(scope_, "ON CONFLICT").bind_expression(*element.expr))
              : make_column(resolve_name(element.name),
                            table_->columns[resolve_name(element.name)].type));
      if (std::ranges::count(keys, keys.back()) > 1) keys.pop_back();
    }
    Conditions conditions = bind_conditions(scope_, clause.where_clause);
    std::ranges::transform(conditions, conditions.begin(), localize);
    const auto is_inferred = [&](const Index& index) {
      return std::ranges::is_permutation(index.list_keys(*table_), keys, are_equal_expressions) &&
             index.covers_rows(conditions);
    };
    // Every inferred index is an arbiter in PostgreSQL. They have equal keys, so one that covers
    // the rows of the others finds all their conflicts.
    const auto covers_index = [](const Index& index, const Index& other) {
      Conditions predicate;
      if (other.predicate) {
        for (const Expression* conjunct : split_conjuncts(other.predicate->value))
          predicate.push_back(*conjunct);
      }
      return index.covers_rows(predicate);
    };
    std::vector<std::uint32_t> arbiters;
    for (std::uint32_t position = 0; position < table_->indexes.size(); ++position) {
      const Index& index = table_->indexes[position];
      if (index.rejects_rows() && index.state != IndexState::building &&
          (index.name == clause.conname || (index.is_unique && is_inferred(index))))
        arbiters.push_back(position);
    }
    if (!arbiters.empty()) {
      if (context_.text_references != nullptr && is_set(clause.conname))
        context_.text_references->required_keys.insert(table_->indexes[arbiters[0]].key_space);
      const auto covering = std::ranges::find_if(arbiters, [&](std::uint32_t position) {
        return std::ranges::all_of(arbiters, [&](std::uint32_t other) {
          return other == position ||
                 covers_index(table_->indexes[position], table_->indexes[other]);
        });
      });
      return covering != arbiters.end() ? std::vector{*covering} : arbiters;
    }
    if (is_set(clause.conname)) {
      throw_error(error_code::undefined_object, "constraint \"{}\" for table \"{}\" does not exist",
                  clause.conname, table_->name);
    }
    if (context_.is_definition_only()) return {0};  // A dump creates routines before keys.
    throw_error(
        error_code::invalid_column_reference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }

  BindContext& context_;
  const PgQuery__RangeVar& relation_;
  TableColumns target_;
  std::shared_ptr<const Table> table_;
  Scope scope_;
  // For INSERT.
  TableColumns excluded_;
  std::vector<std::uint32_t> targets_;
  std::size_t value_count_ = 0;  // The leading targets that the statement supplies.
  bool has_column_list_ = false;
  bool overrides_identity_ = false;
};

}  // namespace

BoundQuery bind_insert(BindContext& context, const PgQuery__InsertStmt& node) {
  return WriteBinder(context, *node.relation).bind_insert(node);
}

BoundQuery bind_update(BindContext& context, const PgQuery__UpdateStmt& node) {
  return WriteBinder(context, *node.relation)
      .bind_modification({node.from_clause, node.n_from_clause}, node.where_clause,
                         {node.target_list, node.n_target_list},
                         {node.returning_list, node.n_returning_list});
}

BoundQuery bind_delete(BindContext& context, const PgQuery__DeleteStmt& node) {
  return WriteBinder(context, *node.relation)
      .bind_modification({node.using_clause, node.n_using_clause}, node.where_clause, {},
                         {node.returning_list, node.n_returning_list});
}

std::uint32_t resolve_column(const Table& table, std::string_view name) {
  if (const std::optional<std::uint32_t> position = table.find_column(name)) return *position;
  throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist", name,
              table.name);
}

std::vector<std::uint32_t> resolve_columns(const Table& table,
                                           std::span<const std::string_view> names) {
  std::vector<std::uint32_t> positions;
  for (const std::string_view name : names) {
    positions.push_back(resolve_column(table, name));
    if (std::ranges::count(positions, positions.back()) > 1) {
      throw_error(error_code::duplicate_column, "column \"{}\" specified more than once", name);
    }
  }
  for (std::uint32_t position = 0; names.empty() && position < table.columns.size(); ++position) {
    if (!table.columns[position].is_hidden) positions.push_back(position);
  }
  return positions;
}

logical::RowTemplate make_row_template(const BindContext& context, const Table& table,
                                       std::span<const std::uint32_t> targets,
                                       std::vector<std::optional<Expression>> values,
                                       BoundDefaults* defaults, const ColumnSet& copied_positions) {
  const auto share_default = [&](std::uint32_t position, const Column& column) {
    if (defaults != nullptr && defaults->contains(position)) return defaults->at(position);
    Expression value = table.columns[position].default_text.empty() && !column.default_text.empty()
                           ? bind_identity_value(context, column)
                           : bind_default(context, column);
    if (defaults != nullptr && has_subquery(value)) defaults->emplace(position, value);
    return value;
  };
  std::vector<std::optional<Expression>*> sources(table.columns.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index]) sources[targets[index]] = &values[index];
  }
  logical::RowTemplate row{.listed_columns = {targets.begin(), targets.end()}};
  row.columns.reserve(table.columns.size());
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const bool is_given = sources[position] != nullptr;
    row.columns.push_back(is_given ? std::move(**sources[position])
                                   : share_default(position, column));
    if (!copied_positions.contains(position))
      row.columns.back() =
          require_domain_value(context.catalog, column, std::move(row.columns.back()));
    if (is_given || column.identity == Identity::none) continue;
    // The executor assigns identity values too late for a trigger.
    if (std::ranges::any_of(table.triggers, [](const Trigger& trigger) {
          return (~trigger.type & (Trigger::for_each_row | Trigger::before | Trigger::on_insert)) ==
                 0;
        })) {
      const std::string& name =
          context.catalog.get_sequences().find_by_id(get_sequence_id(table, position))->name;
      row.columns.back() = share_default(
          position,
          {.name = column.name,
           .type = column.type,
           .default_text = fmt::format(
               "nextval({})", quote_literal(context.catalog.format_qualified_name(name)))});
      continue;
    }
    row.identity_columns.push_back(position);
    require_sequence_usage(context, table, position);
  }
  return row;
}

}  // namespace interlock::sql
