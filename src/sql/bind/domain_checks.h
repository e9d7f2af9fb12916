#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/bind/bind_context.h"

// The constraints of a domain, for the variables, parameters and results of routines. A Type is
// always the base type.
namespace interlock::sql {

bool has_constraints(const UserType& type);
// True for a domain with constraints, or with a length, scale or precision.
bool restricts_values(const UserType& type);

// These return null unless there is such a domain, and it restricts_values().
std::shared_ptr<const UserType> find_domain(const Catalog& catalog, std::string_view stored_name);
std::shared_ptr<const UserType> find_column_domain(
    const BindContext& context, const std::vector<std::string_view>& relation_names,
    std::string_view column_name);

struct DomainViolation {
  Expression condition;
  Error error;
};

// Returns the ways in which `value` can violate `domain`; none if that is null.
std::vector<DomainViolation> list_domain_violations(const UserType* domain,
                                                    const Expression& value);

// Returns an expression that fails if `value` violates `domain`, and otherwise is NULL.
Expression make_domain_check(const UserType& domain, const Expression& value);

// True if `column` may hold NULL although its domain is NOT NULL. As in PostgreSQL, CREATE TABLE AS
// stores the NULL of an outer join.
bool lacks_domain_not_null(const Catalog& catalog, const Column& column);
// Returns `value`, which is written to `column`. If lacks_domain_not_null(), it fails for NULL.
Expression require_domain_value(const Catalog& catalog, const Column& column, Expression value);

// Returns an expression that fails if `value` violates `domain`, and otherwise equals `value`. It
// evaluates `value` several times.
Expression make_checked_value(const UserType& domain, const Expression& value);
// Likewise, but it evaluates `value` once.
Expression make_checked_volatile_value(const UserType& domain, Expression value);

// Returns `type`, or the version of that enum in `catalog`. Its values mean the same in both.
Type find_current_type(const Catalog& catalog, Type type);

}  // namespace interlock::sql
