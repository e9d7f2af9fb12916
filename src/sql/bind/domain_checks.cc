#include "sql/bind/domain_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"

namespace interlock::sql {

bool has_constraints(const UserType& type) {
  return !type.checks.empty() || type.column.is_not_null;
}

bool restricts_values(const UserType& type) {
  return has_constraints(type) || (type.is_domain && type.column.type.has_modifier());
}

std::shared_ptr<const UserType> find_domain(const Catalog& catalog, const Column& column) {
  if (column.domain_name.empty()) return nullptr;
  std::shared_ptr<const UserType> domain = catalog.find_type(column.domain_name);
  return domain != nullptr && restricts_values(*domain) ? domain : nullptr;
}

std::shared_ptr<const UserType> find_column_domain(
    const BindContext& context, const std::vector<std::string_view>& relation_names,
    std::string_view column_name) {
  const std::size_t count = relation_names.size();
  const auto table = context.catalog.find_table(context.resolve_name(
      NameKind::relation, {count > 1 ? relation_names[count - 2] : "", relation_names.back()}));
  return table != nullptr ? find_column_domain(context.catalog, *table, column_name) : nullptr;
}

std::shared_ptr<const UserType> find_column_domain(const Catalog& catalog, const Table& table,
                                                   std::string_view column_name) {
  const auto column = std::ranges::find_if(table.columns, [&](const Column& candidate) {
    return !candidate.is_hidden && candidate.name == column_name;
  });
  return column != table.columns.end() ? find_domain(catalog, *column) : nullptr;
}

std::vector<DomainViolation> list_domain_violations(const UserType* domain,
                                                    const Expression& value) {
  std::vector<DomainViolation> violations;
  if (domain == nullptr) return violations;
  if (domain->column.is_not_null) {
    violations.push_back(
        {make_is_null(value),
         Error(error_code::not_null_violation,
               fmt::format("domain {} does not allow null values", domain->name))});
  }
  for (const CheckConstraint& check : domain->checks) {
    Expression condition = check.condition;
    replace_columns(condition, {{0, value}});
    Error error(error_code::check_violation,
                fmt::format("value for domain {} violates check constraint \"{}\"", domain->name,
                            check.name));
    error.constraint_name = check.name;
    violations.push_back({make_not(std::move(condition)), std::move(error)});
  }
  return violations;
}

Expression make_checked_value(const UserType& domain, const Expression& value) {
  if (!has_constraints(domain)) return value;
  std::vector<Expression> branches;
  for (auto& [condition, error] : list_domain_violations(&domain, value)) {
    branches.push_back(std::move(condition));
    branches.push_back(make_constant(Value(error.code + error.message), TypeId::text));
  }
  branches.push_back(make_constant({}, TypeId::text));
  return make_case(
      {make_call(raise_error_function_name, {make_case(std::move(branches))}), value, value});
}

}  // namespace interlock::sql
