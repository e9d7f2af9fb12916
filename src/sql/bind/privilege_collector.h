#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/bind/scope.h"
#include "sql/catalog/role_privileges.h"

namespace interlock::sql {

// The privileges that a plan needs. Sessions of all roles share a plan, so each execution checks
// them.
struct PlanPrivileges {
  std::vector<RequiredPrivilege> required;
  // The last role that passed the check, and the version of the catalog with which it did.
  std::optional<std::string> authorized_role;
  std::uint64_t authorized_version = 0;
};

// Collects the privileges of one statement while it is bound, with its routines and views.
class PrivilegeCollector {
 public:
  void add_privilege(RequiredPrivilege required);
  // As add_privilege(), and each later use of a column of `range` needs SELECT on that column. The
  // scans of the relation start at ids from `first_column` to before `end_column`.
  void add_relation(RequiredPrivilege required, ScopeRange& range, ColumnId first_column,
                    ColumnId end_column);
  // FOR UPDATE and FOR SHARE need UPDATE on the table whose scan starts at `first_column`, and on
  // each view through which they reach it.
  void add_row_lock(ColumnId first_column);

  // Returns null if the statement needs no privilege.
  std::shared_ptr<PlanPrivileges> take_privileges();

 private:
  struct Relation {
    const RequiredPrivilege* read;
    ColumnId first_column;
    ColumnId end_column;
  };

  std::deque<RequiredPrivilege> required_;  // Columns in scope point to its elements.
  std::vector<Relation> relations_;
};

}  // namespace interlock::sql
