#include "sql/session/authorization.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/bind/privilege_collector.h"
#include "sql/catalog/narrowing_change.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

const RequiredPrivilege* find_missing_in(const Catalog& catalog, const std::string& current_role,
                                         const PlanPrivileges& plan) {
  const RolePrivileges current(catalog, current_role);
  const auto missing =
      std::ranges::find_if_not(plan.required, [&](const RequiredPrivilege& required) {
        return required.role ? RolePrivileges(catalog, *required.role).has_privilege(required)
                             : current.has_privilege(required);
      });
  return missing != plan.required.end() ? &*missing : nullptr;
}

// Returns what a privilege on `object` of `planned` gives access to in `catalog`, in a form that
// can only be compared, or nullopt if `catalog` lacks the object.
std::optional<std::string> find_definition(const Catalog& catalog, const Catalog& planned,
                                           const OwnedObject& object) {
  if (is_temporary_name(object.name)) return "";
  switch (object.kind) {
    case ObjectKind::table: {
      const auto original = planned.find_table(object.name);
      const auto table = original ? catalog.find_table_by_id(original->id) : nullptr;
      return table ? std::optional(std::to_string(table->version)) : std::nullopt;
    }
    case ObjectKind::view: {
      const auto view = catalog.find_view(object.name);
      return view ? std::optional(encode_view(*view)) : std::nullopt;
    }
    case ObjectKind::function:
    case ObjectKind::procedure: {
      const auto routine = catalog.find_routine(object.name);
      return routine ? std::optional(encode_routine(*routine)) : std::nullopt;
    }
    default:
      return "";
  }
}

// The privileges of `current` say nothing about a definition that only `planned` has. So a plan
// with a replaced definition needs its privileges in both. A dropped object has lost its grants,
// and with them any REVOKE since `planned`, so only an administrator may use it. A replaced view or
// routine may have been narrowed, so such a plan cannot borrow the privileges of an owner.
const RequiredPrivilege* find_outdated_privilege(const Catalog& planned, const Catalog& current,
                                                 const std::string& current_role,
                                                 const PlanPrivileges& plan) {
  if (RolePrivileges(current, current_role).is_superuser()) return nullptr;
  bool has_changed = false;
  for (const RequiredPrivilege& required : plan.required) {
    const auto definition = find_definition(current, planned, required.object);
    if (!definition || uses_dropped_column(required, planned, current)) return &required;
    has_changed = has_changed || definition != find_definition(planned, planned, required.object);
  }
  if (!has_changed) return nullptr;
  if (const RequiredPrivilege* missing = find_missing_in(planned, current_role, plan))
    return missing;
  const auto replaced = std::ranges::find_if(plan.required, [&](const RequiredPrivilege& required) {
    return is_replaced(required.object, planned, current);
  });
  const auto is_borrowed = [&](const RequiredPrivilege& required) {
    return required.role && !RolePrivileges(current, current_role).has_privilege(required);
  };
  return replaced != plan.required.end() && std::ranges::any_of(plan.required, is_borrowed)
             ? &*replaced
             : nullptr;
}

// The grants of a dropped object are unknown, and so is the use of a new definition, so only a new
// transaction can decide the access.
Error make_outdated_plan_error(const RequiredPrivilege& missing, const Catalog& planned,
                               const Catalog& current, const std::string& current_role,
                               const PlanPrivileges& plan) {
  const bool is_dropped = !find_definition(current, planned, missing.object);
  if (!find_definition(planned, planned, missing.object) ||
      (!is_dropped && find_missing_in(current, current_role, plan) != nullptr) ||
      find_missing_in(planned, current_role, plan) != nullptr) {
    return make_requirement_error(missing);
  }
  return {error_code::serialization_failure,
          fmt::format("could not serialize access: \"{}\" was {} concurrently", missing.object.name,
                      is_dropped ? "dropped" : "changed")};
}

// Returns the privilege to read the values that `error` prints, or nullopt for an unknown table.
std::optional<RequiredPrivilege> find_shown_columns(const Catalog& catalog, const Error& error) {
  const auto require_select = [](const Table& table, const std::vector<std::uint32_t>& columns) {
    return RequiredPrivilege{
        identify_object(table), privilege::select, {columns.begin(), columns.end()}};
  };
  const std::shared_ptr<const Table> table = catalog.find_table(error.table_name);
  if (!table) return std::nullopt;
  if (error.code == error_code::foreign_key_violation) {
    const auto key =
        std::ranges::find(table->foreign_keys, error.constraint_name, &ForeignKey::name);
    if (key == table->foreign_keys.end()) return std::nullopt;
    if (error.message.starts_with("insert or update")) return require_select(*table, key->columns);
    const std::shared_ptr<const Table> parent = catalog.find_table_by_id(key->parent_id);
    return parent ? std::optional(require_select(*parent, key->parent_columns)) : std::nullopt;
  }
  const auto index = std::ranges::find(table->indexes, error.constraint_name, &Index::name);
  if ((error.code == error_code::unique_violation ||
       error.code == error_code::exclusion_violation) &&
      index != table->indexes.end())
    return require_select(*table, index->columns);
  return require_select(*table, {whole_object_column});
}

}  // namespace

Error make_undefined_role_error(std::string_view role_name) {
  return {error_code::undefined_object, fmt::format("role \"{}\" does not exist", role_name)};
}

std::string Authorization::to_role(std::string_view role_name) const {
  if (role_name == bootstrap_role) throw make_undefined_role_error(role_name);
  return std::string(role_name == session_.get_engine().administrator_name ? bootstrap_role
                                                                           : role_name);
}

std::string Authorization::to_role_name(std::string_view role) const {
  return role == bootstrap_role ? session_.get_engine().administrator_name : std::string(role);
}

const Authorization::Identity& Authorization::get_identity() {
  if (!identity_ ||
      identity_->catalog_version != session_.get_unrecorded_catalog()->get_version() ||
      identity_->settings_version != session_.get_settings().get_identity_version()) {
    identity_ = resolve_identity(*session_.get_unrecorded_catalog());
  }
  return *identity_;
}

Authorization::Identity Authorization::resolve_identity(const Catalog& catalog) const {
  const Settings& settings = session_.get_settings();
  Identity identity{catalog.get_version(), settings.get_identity_version(),
                    settings.get_value("session_authorization"), user_name_, to_role(user_name_)};
  const std::shared_ptr<const User> user = find_role(catalog, identity.current_role);
  if (!user || user->id != user_id_) identity.current_role = public_role;

  const auto take_role = [&](const std::string& role_name, bool is_permitted,
                             std::string_view setting) {
    if (!find_role(catalog, to_role(role_name))) {
      throw Error(error_code::invalid_parameter_value,
                  make_undefined_role_error(role_name).message);
    }
    if (!is_permitted) {
      throw_error(error_code::insufficient_privilege, "permission denied to set {} \"{}\"", setting,
                  role_name);
    }
    identity.current_role_name = role_name;
    identity.current_role = to_role(role_name);
  };
  if (identity.session_role_name != user_name_) {
    take_role(identity.session_role_name,
              RolePrivileges(catalog, identity.current_role).is_superuser(),
              "session authorization");
  }
  if (const std::string role_name = settings.get_value("role"); role_name != "none") {
    take_role(role_name,
              RolePrivileges(catalog, identity.current_role).is_member_of(to_role(role_name)),
              "role");
  }
  return identity;
}

std::string Authorization::get_current_role_name() {
  const std::optional<std::string>& definer_role = session_.get_routine_scope().role;
  return definer_role ? to_role_name(*definer_role) : get_identity().current_role_name;
}

const std::string& Authorization::get_current_role() {
  const std::optional<std::string>& definer_role = session_.get_routine_scope().role;
  return definer_role ? *definer_role : get_identity().current_role;
}

RolePrivileges Authorization::get_privileges() {
  return {*session_.get_unrecorded_catalog(), get_current_role()};
}

bool Authorization::has_same_privileges(const PlanPrivileges* plan, const Catalog& before,
                                        const Catalog& after) const {
  const auto find_role_in = [this](const Catalog& catalog) -> std::optional<std::string> {
    try {
      return resolve_identity(catalog).current_role;
    } catch (const Error&) {
      return std::nullopt;
    }
  };
  const std::optional<std::string> role = find_role_in(before);
  if (role != find_role_in(after)) return false;
  if (!role || plan == nullptr) return true;
  const auto has_same_owner = [&](const OwnedObject& object) {
    return get_access(before, object).owner == get_access(after, object).owner;
  };
  if (!std::ranges::all_of(plan->owned_objects, has_same_owner)) return false;
  return std::ranges::all_of(plan->required, [&](const RequiredPrivilege& required) {
    const std::string holder = required.role.value_or(*role);
    return RolePrivileges(before, holder).has_privilege(required) ==
           RolePrivileges(after, holder).has_privilege(required);
  });
}

// Returns null unless the plan of `description` was made with the catalog of a snapshot.
const Catalog* Authorization::find_pinned_catalog(const StatementDescription& description) const {
  const Catalog* pinned = session_.get_transaction_catalog().get_pinned().get();
  const bool is_planned = pinned != nullptr && description.names &&
                          description.names->catalog_version == pinned->get_version();
  return is_planned ? pinned : nullptr;
}

const RequiredPrivilege* Authorization::find_missing_privilege(
    const StatementDescription& description) {
  if (!description.privileges) return nullptr;
  PlanPrivileges& plan = *description.privileges;
  const Identity& identity = get_identity();
  if (plan.checked_version != identity.catalog_version ||
      plan.checked_role != identity.current_role) {
    plan.missing = find_missing_in(*session_.get_unrecorded_catalog(), identity.current_role, plan);
    plan.checked_version = identity.catalog_version;
    plan.checked_role = identity.current_role;
  }
  const Catalog* pinned = find_pinned_catalog(description);
  if (plan.missing != nullptr || pinned == nullptr ||
      pinned->get_version() == identity.catalog_version) {
    return plan.missing;
  }
  return find_outdated_privilege(*pinned, *session_.get_unrecorded_catalog(), identity.current_role,
                                 plan);
}

void Authorization::check_plan(const StatementDescription& description) {
  const RequiredPrivilege* missing = find_missing_privilege(description);
  if (missing == nullptr) return;
  const Catalog* pinned = find_pinned_catalog(description);
  if (pinned == nullptr) throw make_requirement_error(*missing);
  throw make_outdated_plan_error(*missing, *pinned, *session_.get_unrecorded_catalog(),
                                 get_current_role(), *description.privileges);
}

void Authorization::recheck_plan(const PlanPrivileges& plan, const std::string& role,
                                 const Catalog& planned, const Catalog& current) {
  if (current.get_version() <= planned.get_version()) return;
  const RequiredPrivilege* missing = find_missing_in(current, role, plan);
  if (missing == nullptr) missing = find_outdated_privilege(planned, current, role, plan);
  if (missing != nullptr) throw make_outdated_plan_error(*missing, planned, current, role, plan);
}

void Authorization::check_superuser(std::string_view action) {
  if (get_privileges().is_superuser()) return;
  Error error(error_code::insufficient_privilege, fmt::format("permission denied for {}", action));
  error.detail =
      fmt::format("User \"{}\" is not an administrator (SUPERUSER).", get_current_role_name());
  throw error;
}

void Authorization::hide_row(Error& error) {
  if (error.is_raised) return;
  const bool is_lock_error = error.is_retryable() || error.code == error_code::lock_not_available;
  if ((!error.code.starts_with("23") && !is_lock_error) || error.table_name.empty()) return;
  // The statement's check_plan() has resolved the identity, and this method must not throw.
  const Catalog& catalog = *session_.get_unrecorded_catalog();
  const RolePrivileges privileges(catalog, identity_ ? identity_->current_role : public_role);
  const std::optional<RequiredPrivilege> required = find_shown_columns(catalog, error);
  if (required ? privileges.has_privilege(*required) : privileges.is_superuser()) return;
  if (!is_lock_error) return error.detail.clear();
  const std::size_t begin = error.message.find(", key ");
  const std::size_t end = error.message.rfind(", at site ");
  if (begin < end && end != std::string::npos) error.message.erase(begin, end - begin);
}

Task<> Authorization::refresh_privileges() {
  co_await check_identity();
  if (get_current_role() != bootstrap_role)
    co_await session_.refresh_catalog_once(/*checks_privileges=*/true);
}

Task<> Authorization::check_setting(std::string name) {
  if (!Settings::needs_superuser(name)) co_return;
  co_await refresh_privileges();
  if (!get_privileges().is_superuser()) throw_setting_not_permitted(name);
}

Task<> Authorization::apply_identity(bool is_local) {
  co_await check_identity();
  // The node's catalog may lack a user who has just logged in.
  if (get_identity().current_role_name != user_name_)
    session_.get_settings().set_superuser_flag(get_privileges().is_superuser(), is_local);
}

Task<> Authorization::check_identity() {
  bool is_refused = false;
  try {
    get_identity();
  } catch (const Error&) {
    is_refused = true;
  }
  if (!is_refused) co_return;
  co_await session_.get_transaction_catalog().refresh(/*checks_privileges=*/true);
  get_identity();
}

}  // namespace interlock::sql
