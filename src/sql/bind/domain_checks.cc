#include "sql/bind/domain_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/bind/column_origins.h"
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

std::shared_ptr<const UserType> find_domain(const Catalog& catalog, std::string_view stored_name) {
  if (stored_name.empty()) return nullptr;
  std::shared_ptr<const UserType> domain = catalog.find_type(stored_name);
  return domain != nullptr && restricts_values(*domain) ? domain : nullptr;
}

Type find_current_type(const Catalog& catalog, Type type) {
  if (!type.is_user_defined()) return type;
  for (const auto& [name, current] : catalog.get_types()) {
    for (const Type candidate :
         {current->column.type.id, get_array_type(current->column.type.id)}) {
      if (candidate.get_oid() == type.get_oid()) return candidate;
    }
  }
  return type;
}

std::shared_ptr<const UserType> find_column_domain(
    const BindContext& context, const std::vector<std::string_view>& relation_names,
    std::string_view column_name) {
  const std::size_t count = relation_names.size();
  const std::string relation = context.resolve_name(
      NameKind::relation, {count > 1 ? relation_names[count - 2] : "", relation_names.back()});
  return find_domain(context.catalog, find_column_domain_name(context, relation, column_name));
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

Expression make_domain_check(const UserType& domain, const Expression& value) {
  std::vector<Expression> branches;
  for (auto& [condition, error] : list_domain_violations(&domain, value)) {
    branches.push_back(std::move(condition));
    branches.push_back(make_constant(Value(error.code + error.message), TypeId::text));
  }
  branches.push_back(make_constant({}, TypeId::text));
  return make_call(raise_error_function_name, {make_case(std::move(branches))});
}

bool lacks_domain_not_null(const Catalog& catalog, const Column& column) {
  if (column.is_not_null || column.is_hidden) return false;
  const std::shared_ptr<const UserType> domain = find_domain(catalog, column.domain_name);
  return domain != nullptr && domain->column.is_not_null;
}

Expression require_domain_value(const Catalog& catalog, const Column& column, Expression value) {
  if (!lacks_domain_not_null(catalog, column)) return value;
  const Expression null = make_constant({}, value.type);
  Expression failure = make_checked_value(*catalog.find_type(column.domain_name), null);
  return make_coalesce(make_list(std::move(value), std::move(failure)));
}

Expression make_checked_value(const UserType& domain, const Expression& value) {
  if (!has_constraints(domain)) return value;
  return make_case({make_domain_check(domain, value), value, value});
}

Expression make_checked_volatile_value(const UserType& domain, Expression value) {
  const Expression bound{.kind = ExpressionKind::bound_value, .type = value.type};
  return {.kind = ExpressionKind::checked_let,
          .type = bound.type,
          .arguments = make_list(std::move(value), make_domain_check(domain, bound), bound)};
}

}  // namespace interlock::sql
