#include "sql/bind/privilege_collector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "sql/catalog/catalog.h"

namespace interlock::sql {
namespace {

void add_schema_usage(const Catalog& catalog, const RequiredPrivilege& required,
                      std::vector<RequiredPrivilege>& privileges) {
  if (!required.needs_schema_usage) return;
  const RequiredPrivilege usage{identify_schema(catalog.split_name(required.object.name).schema),
                                privilege::usage,
                                {},
                                required.role};
  if (std::ranges::count(privileges, usage) == 0) privileges.push_back(usage);
}

}  // namespace

void PrivilegeCollector::add_privilege(RequiredPrivilege required) {
  // Each row of a long INSERT needs the same sequence.
  if (required_.size() == statement_end_ || required.object.kind != ObjectKind::sequence ||
      required != required_.back()) {
    required_.push_back(std::move(required));
  }
}

void PrivilegeCollector::add_relation(RequiredPrivilege required, ScopeRange& range,
                                      ColumnId first_column, ColumnId end_column) {
  RequiredPrivilege& read = required_.emplace_back(std::move(required));
  range.relation_read = &read;
  for (ScopeColumn& column : range.columns) column.relation_read = &read;
  relations_.push_back({&read, first_column, end_column});
}

void PrivilegeCollector::add_row_lock(ColumnId first_column) {
  for (const Relation& relation : relations_) {
    if (first_column < relation.first_column || first_column >= relation.end_column) continue;
    add_privilege({relation.read->object, privilege::update, {}, relation.read->role, false});
  }
}

const std::string& PrivilegeCollector::read_owner(const Catalog& catalog,
                                                  const OwnedObject& object) {
  if (std::ranges::count(owned_objects_, object) == 0) owned_objects_.push_back(object);
  return get_access(catalog, object).owner;
}

std::optional<Error> PrivilegeCollector::refuse_statement(const Catalog& catalog,
                                                          std::size_t first_index) {
  has_procedure_ = true;
  statement_end_ = required_.size();
  if (!role_) return std::nullopt;
  auto statement_privileges = required_ | std::views::drop(first_index);
  try {
    for (const RequiredPrivilege& required : statement_privileges) {
      const RolePrivileges privileges(catalog, required.role.value_or(*role_));
      if (required.needs_schema_usage) privileges.check_schema_usage(required.object.name);
      if (required.privileges != 0) privileges.check_privilege(required);
    }
    return std::nullopt;
  } catch (const Error& error) {
    for (RequiredPrivilege& required : statement_privileges) {
      required.privileges = 0;
      required.needs_schema_usage = false;
    }
    return error;
  }
}

std::vector<RequiredPrivilege> PrivilegeCollector::claim_privileges(const Catalog& catalog,
                                                                    std::size_t first_index) {
  std::vector<RequiredPrivilege> privileges;
  is_claimed_.resize(required_.size());
  for (std::size_t index = first_index; index < required_.size(); ++index) {
    if (is_claimed_[index]) continue;
    is_claimed_[index] = true;
    add_schema_usage(catalog, required_[index], privileges);
    if (required_[index].privileges != 0) privileges.push_back(required_[index]);
  }
  return privileges;
}

std::shared_ptr<PlanPrivileges> PrivilegeCollector::take_privileges(const Catalog& catalog) {
  if (required_.empty()) return nullptr;
  auto privileges = std::make_shared<PlanPrivileges>();
  for (const RequiredPrivilege& required : required_)
    add_schema_usage(catalog, required, privileges->required);
  privileges->has_procedure = has_procedure_;
  privileges->owned_objects = std::move(owned_objects_);
  for (RequiredPrivilege& required : required_) {
    // The target of a write needs no SELECT unless one of its columns was used.
    if (required.privileges != 0) privileges->required.push_back(std::move(required));
  }
  return privileges;
}

}  // namespace interlock::sql
