#include "sql/execute/fragment.h"

#include <concepts>
#include <tuple>
#include <type_traits>

#include "base/serialization.h"
#include "proto/catalog.pb.h"
#include "proto/program.pb.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/tree_summary.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

using namespace logical;

template <typename T, typename... Candidates>
concept OneOf = (std::same_as<std::remove_const_t<T>, Candidates> || ...);

// Returns the fields of a structure in the order of the encoding. The structured bindings stop
// compiling when a structure gains a field, which the format must then cover.
template <typename T>
auto list_fields(T& value) {
  if constexpr (OneOf<T, Recursion>) {
    return std::tie(value.columns, value.input_columns, value.table_index, value.is_distinct);
  } else if constexpr (OneOf<T, Filter, Project, Sort, Unique>) {
    auto& [a] = value;
    return std::tie(a);
  } else if constexpr (OneOf<T, LogicalNode, ComputedColumn, Type, Values, Unnest, Join, Append,
                             TableReference, TableColumns, Fragment::Write>) {
    auto& [a, b] = value;
    return std::tie(a, b);
  } else if constexpr (OneOf<T, SortKey, Group, Limit>) {
    auto& [a, b, c] = value;
    return std::tie(a, b, c);
  } else if constexpr (OneOf<T, Aggregate, logical::Series, Window>) {
    auto& [a, b, c, d] = value;
    return std::tie(a, b, c, d);
  } else if constexpr (OneOf<T, With>) {
    auto& [table_index, columns, is_eager, is_materialized, types, is_incremental] = value;
    return std::tie(table_index, columns, is_eager);
  } else if constexpr (OneOf<T, WindowFunction>) {
    auto& [a, b, c, d, e, f, g] = value;
    return std::tie(a, b, c, d, e, f, g);
  } else if constexpr (OneOf<T, Subquery>) {
    // Only a gateway uses `is_site_lookup`.
    auto& [use, inputs, operand_count, query, result, function, is_call, is_site_lookup] = value;
    return std::tie(use, inputs, operand_count, query, result, is_call);
  } else {
    static_assert(
        OneOf<T, ExternalScan, Insert, Modify, logical::Call, Triggers, UnwrittenRows, Zip>);
    throw_malformed_encoding();
    return std::tie();
  }
}

template <typename T>
concept Number = std::integral<T> || std::is_enum_v<T>;

class Encoder {
 public:
  explicit Encoder(std::string& output) : output_(output) {}

  template <Number T>
  void write(const T& number) {
    append_varint(output_, static_cast<std::uint64_t>(number));
  }
  template <typename T>
  void write(const std::vector<T>& list) {
    write(list.size());
    for (const T& element : list) write(element);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename... Kinds>
  void write(const std::variant<Kinds...>& value) {
    write(value.index());
    std::visit([this](const auto& alternative) { write(alternative); }, value);
  }
  void write(const std::shared_ptr<const Table>& table) {
    write(table->id);
    write(table->version);
  }
  void write(const Scan& scan) {
    write(static_cast<const TableColumns&>(scan));
    write(scan.is_for_update ? 1 : 2 * static_cast<int>(scan.is_for_share));
    write(scan.lock_wait);
  }
  void write(const TypeId& id) {
    append_varint(output_, static_cast<std::uint64_t>(
                               std::min(get_encoded_type(id), TypeId::first_user_type)));
    if (Type(id).is_user_defined()) write(Expression{.type = id});
  }
  void write(const Expression& expression) {
    proto::Expression encoded;
    encode_expression(expression, encoded);
    append_bytes(output_, serialize_message(encoded));
  }
  void write(const ProgramDefinition& definition) {
    proto::Program encoded;
    encode_definition(definition, encoded);
    append_bytes(output_, serialize_message(encoded));
  }
  template <typename T>
  void write(const T& structure) {
    std::apply([this](const auto&... fields) { (write(fields), ...); }, list_fields(structure));
  }

 private:
  std::string& output_;
};

class Decoder {
 public:
  Decoder(std::string_view input, TableFinder find_table)
      : input_(input), find_table_(find_table) {}

  template <Number T>
  void read(T& number) {
    number = static_cast<T>(consume_varint(input_));
  }
  template <typename T>
  void read(std::vector<T>& list) {
    for (std::uint64_t count = consume_varint(input_); count > 0; --count)
      read(list.emplace_back());
  }
  template <typename T>
  void read(std::optional<T>& value) {
    if (consume_varint(input_) != 0) read(value.emplace());
  }
  template <typename... Kinds>
  void read(std::variant<Kinds...>& value) {
    std::uint64_t index = consume_varint(input_);
    if (index >= sizeof...(Kinds)) throw_malformed_encoding();
    ((index-- == 0 ? read(value.template emplace<Kinds>()) : void()), ...);
  }
  void read(std::shared_ptr<const Table>& table) {
    const std::uint64_t id = consume_varint(input_);
    table = find_table_(id, consume_varint(input_));
  }
  void read(Scan& scan) {
    read(static_cast<TableColumns&>(scan));
    const std::uint64_t locking_clause = consume_varint(input_);
    scan.is_for_update = locking_clause == 1;
    scan.is_for_share = locking_clause == 2;
    read(scan.lock_wait);
  }
  void read(TypeId& id) {
    id = static_cast<TypeId>(consume_varint(input_));
    if (!Type(id).is_user_defined()) return;
    Expression null;
    read(null);
    id = null.type.id;
  }
  void read(Expression& expression) {
    proto::Expression encoded;
    if (!parse_message(consume_bytes(input_), encoded)) throw_malformed_encoding();
    expression = decode_expression(encoded);
  }
  void read(ProgramDefinition& definition) {
    proto::Program encoded;
    if (!parse_message(consume_bytes(input_), encoded)) throw_malformed_encoding();
    definition = decode_definition(encoded);
  }
  template <typename T>
  void read(T& structure) {
    std::apply([this](auto&... fields) { (read(fields), ...); }, list_fields(structure));
  }

 private:
  std::string_view input_;
  TableFinder find_table_;
};

}  // namespace

const LogicalNode& Fragment::get_paged_root() const {
  const LogicalNode* node = &plan.root;
  while (!write && node->get_if<Project>() != nullptr) node = &node->inputs.at(0);
  return node->get_if<Sort>() != nullptr ? *node : plan.root;
}

const Scan* Fragment::find_first_scan() const {
  if (write) return nullptr;
  const LogicalNode& root = get_paged_root();
  const bool is_pipeline = root.get_if<Group>() == nullptr && root.get_if<Sort>() == nullptr;
  const auto* scan =
      find_pipeline_source(is_pipeline ? root : root.inputs.at(0), true).get_if<Scan>();
  if (scan == nullptr) throw_malformed_encoding();
  return scan;
}

void encode_fragment(const Fragment& fragment, std::string& output) {
  const LogicalPlan& plan = fragment.plan;
  Encoder encoder(output);
  encoder.write(plan.root);
  encoder.write(plan.result_columns);
  encoder.write(plan.frame_size);
  encoder.write(fragment.parameters);
  encoder.write(fragment.partial_columns);
  encoder.write(fragment.write);
  const TreeSummary summary = summarize_tree(plan, plan.root);
  encoder.write(std::vector(summary.subqueries.begin(), summary.subqueries.end()));
  for (const std::uint32_t index : summary.subqueries) encoder.write(plan.subqueries[index]);
}

Fragment decode_fragment(std::string_view input, TableFinder find_table) {
  Fragment fragment;
  LogicalPlan& plan = fragment.plan;
  Decoder decoder(input, find_table);
  decoder.read(plan.root);
  decoder.read(plan.result_columns);
  decoder.read(plan.frame_size);
  decoder.read(fragment.parameters);
  decoder.read(fragment.partial_columns);
  decoder.read(fragment.write);
  std::vector<std::uint32_t> subqueries;
  decoder.read(subqueries);
  for (const std::uint32_t index : subqueries) {
    plan.subqueries.resize(index + 1);
    decoder.read(plan.subqueries[index]);
  }
  return fragment;
}

Fragment convert_to_fragment(std::shared_ptr<const Table> table, ProgramDefinition definition) {
  Fragment fragment{
      .parameters = find_used_parameters(definition),
      .given_method = ScanMethod{definition.index_position, definition.is_descending}};
  LogicalPlan& plan = fragment.plan;
  plan.frame_size = fragment.parameters.empty() ? 0 : fragment.parameters.back() + 1;
  const ColumnId first_column = plan.allocate_columns(table->columns.size());
  visit_expressions(definition, [&](Expression& expression) {
    rewrite_nodes(expression, [&](Expression& node) {
      if (node.kind != ExpressionKind::column) return;
      if (node.index >= table->columns.size()) throw_malformed_encoding();
      node.index += first_column;
    });
  });
  plan.root = {Scan{{std::move(table), first_column},
                    definition.is_for_update,
                    definition.lock_wait,
                    definition.is_for_share}};
  if (definition.filter) plan.root = make_filter(std::move(plan.root), {*definition.filter});

  std::vector<ComputedColumn> columns;
  for (Expression& output : definition.outputs) {
    if (output.kind == ExpressionKind::column && !definition.is_aggregate) {
      plan.result_columns.push_back(output.index);
    } else {
      columns.push_back({plan.allocate_columns(), std::move(output)});
      plan.result_columns.push_back(columns.back().id);
    }
  }
  if (definition.is_aggregate) {
    while (fragment.partial_columns.size() < 2 * definition.aggregates.size()) {
      plan.result_columns.push_back(fragment.partial_columns.emplace_back(plan.allocate_columns()));
    }
    plan.root = make_logical_node(Group{std::move(columns), std::move(definition.aggregates)},
                                  std::move(plan.root));
    return fragment;
  }
  plan.root = make_project(std::move(plan.root), std::move(columns));
  if (definition.sort_keys.empty()) return fragment;
  for (SortKey& key : definition.sort_keys) key.column = plan.result_columns.at(key.column);
  plan.root = make_logical_node(Sort{std::move(definition.sort_keys)}, std::move(plan.root));
  return fragment;
}

}  // namespace interlock::sql
