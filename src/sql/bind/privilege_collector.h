#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "sql/bind/scope.h"
#include "sql/catalog/role_privileges.h"

namespace interlock::sql {

// The privileges that a plan needs. Sessions of all roles share a plan, so each execution checks
// them.
struct PlanPrivileges {
  std::vector<RequiredPrivilege> required;
  // The views and routines whose owners the plan was bound with.
  std::vector<OwnedObject> owned_objects;
  // A role that lacks one may still never reach the PL/pgSQL statement that needs it. It then gets
  // a plan of its own; see PrivilegeCollector::refuse_statement().
  bool has_procedure = false;
  // The last check: its role, the version of its catalog, and the first privilege that it missed.
  std::optional<std::string> checked_role;
  std::uint64_t checked_version = 0;
  const RequiredPrivilege* missing = nullptr;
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
  // Returns the owner of `object`, and records that the plan depends on it.
  const std::string& read_owner(const Catalog& catalog, const OwnedObject& object);

  // Makes the plan one for `role` alone.
  void set_role(std::optional<std::string> role) { role_ = std::move(role); }
  std::size_t get_count() const { return required_.size(); }
  // The privileges from `first_index` on are those of one PL/pgSQL statement. If the plan's role
  // lacks one, this drops them all, and returns the error by which the caller must replace that
  // statement.
  std::optional<Error> refuse_statement(const Catalog& catalog, std::size_t first_index);

  // Returns the privileges from `first_index` on that no earlier call has returned, with those on
  // their schemas.
  std::vector<RequiredPrivilege> claim_privileges(const Catalog& catalog, std::size_t first_index);
  // Returns null if the statement needs no privilege.
  std::shared_ptr<PlanPrivileges> take_privileges(const Catalog& catalog);

 private:
  struct Relation {
    const RequiredPrivilege* read;
    ColumnId first_column;
    ColumnId end_column;
  };

  std::deque<RequiredPrivilege> required_;  // Columns in scope point to its elements.
  std::vector<bool> is_claimed_;            // For a prefix of required_.
  std::vector<Relation> relations_;
  std::vector<OwnedObject> owned_objects_;
  std::optional<std::string> role_;
  bool has_procedure_ = false;
  std::size_t statement_end_ = 0;  // The count after the last PL/pgSQL statement.
};

}  // namespace interlock::sql
