#include "sql/plan/keyed_program.h"

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/expression/expression_builder.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// Without an index, a site compares each row with all of them.
constexpr std::size_t max_keys_per_operation = 256;

// The parameters are the leading values of the keys, and an array of their last values.
AccessPath choose_path(const std::shared_ptr<const Table>& table,
                       std::span<const std::uint32_t> columns) {
  AccessRequest request{table};
  for (std::uint32_t index = 0; index < columns.size(); ++index) {
    const Type type = table->columns[columns[index]].type;
    const bool is_last = index + 1 == columns.size();
    request.conditions.push_back(
        {.kind = is_last ? ExpressionKind::in_array : ExpressionKind::equal,
         .type = TypeId::boolean,
         .arguments = {make_column(columns[index], type),
                       make_parameter(index, is_last ? get_array_type(type.id) : type.id)}});
  }
  return choose_access_path(std::move(request));
}

ProgramDefinition complete_definition(ProgramDefinition definition, const AccessPath& path,
                                      std::span<const std::uint32_t> columns) {
  definition.index_position = path.index_position;
  definition.filter = path.filter;
  if (definition.kind != ProgramKind::select || !definition.outputs.empty()) return definition;
  for (const std::uint32_t column : columns) {
    definition.outputs.push_back(make_column(column, path.table->columns[column].type));
  }
  return definition;
}

}  // namespace

std::string encode_key_values(std::span<const Value> key) {
  std::string encoded;
  for (const Value& value : key) append_ordered_key_value(encoded, value, false, false);
  return encoded;
}

void add_key(KeySet& keys, Row key) {
  std::string encoded = encode_key_values(key);
  keys.try_emplace(std::move(encoded), std::move(key));
}

KeyedProgram::KeyedProgram(const std::shared_ptr<const Table>& table,
                           std::span<const std::uint32_t> columns, ProgramDefinition definition)
    : path_(choose_path(table, columns)),
      program_(table, complete_definition(std::move(definition), path_, columns)) {}

std::vector<RequestPointer> KeyedProgram::submit(Execution& execution, const KeySet& keys,
                                                 std::span<const Value> parameters) const {
  std::vector<RequestPointer> requests;
  for (auto next = keys.begin(); next != keys.end();) {
    Row values(next->second.begin(), next->second.end() - 1);
    const auto has_leading_values = [&](const Row& key) {
      return std::equal(
          values.begin(), values.end(), key.begin(),
          [](const Value& left, const Value& right) { return compare_values(left, right) == 0; });
    };
    Row last_values;
    for (; next != keys.end() && last_values.size() < max_keys_per_operation &&
           has_leading_values(next->second);
         ++next) {
      last_values.push_back(next->second.back());
    }
    execution.charge_row(2000 + 200 * last_values.size());
    values.push_back(make_array(std::move(last_values)));
    values.insert(values.end(), parameters.begin(), parameters.end());

    const EvaluationContext context{{}, values, execution.get_context().environment};
    SpanCollector collector(path_, context, &execution.sites, execution.home_site);
    collector.add_spans();
    SiteOperations operations;
    std::optional<PlanTrace::Step> step;
    if (execution.trace) step.emplace(describe_program(program_)).owner = this;
    for (const auto& [site, spans] : collector.take_spans()) {
      operations.push_back({site});
      program_.build_operation({.parameters = values, .spans = spans}, context.environment,
                               operations.back().operation);
      if (step) step->add_spans(site, spans);
    }
    if (program_.get_table().is_internal() && program_.get_definition().kind == ProgramKind::erase)
      add_entry_copies(execution.sites, operations);
    requests.push_back(execution.submit_secondary(std::move(operations), std::move(step)));
  }
  return requests;
}

void add_entry_copies(const SiteReader& sites, SiteOperations& operations) {
  for (std::size_t index = 0, count = operations.size(); index < count; ++index) {
    if (const SiteId site = sites.find_entry_copy_site(operations[index].site); site != 0)
      operations.push_back({site, operations[index].operation, true});
  }
}

KeySet get_found_keys(std::span<const RequestPointer> requests) {
  KeySet keys;
  for (const RequestPointer& request : requests) {
    std::vector<Row> rows;
    for (const proto::OperationResult& result : request->results) decode_result_rows(result, rows);
    for (Row& row : rows) add_key(keys, std::move(row));
  }
  return keys;
}

}  // namespace interlock::sql
