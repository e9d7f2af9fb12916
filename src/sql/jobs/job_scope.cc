#include "sql/jobs/job_scope.h"

#include <optional>
#include <utility>

#include "proto/online_change.pb.h"
#include "sql/catalog/role_privileges.h"
#include "sql/catalog/search_path.h"
#include "sql/jobs/job_context.h"

namespace interlock::sql {
namespace {

// `search_path` is a value of that setting.
PrepareEnvironment make_job_scope(const LeaderJobContext& context,
                                  const SystemObjects& system_objects,
                                  const std::shared_ptr<const Catalog>& catalog,
                                  const std::string& role, std::string_view search_path) {
  const std::string administrator_name = context.get_administrator_name();
  const RoleSchemas schemas{role == bootstrap_role ? administrator_name : role, administrator_name};
  // A job's catalogs can differ although their versions are equal, so they share no cache.
  return {.catalog = SearchPathCache().apply_search_path(catalog, search_path, schemas),
          .system_objects = &system_objects,
          .role = role};
}

void check_job_identity(const Catalog& catalog, const proto::JobIdentity& identity) {
  const std::shared_ptr<const User> user = find_role(catalog, identity.user());
  if (!user || user->id != identity.user_id()) {
    throw_error(error_code::insufficient_privilege, "user \"{}\", who started the job, was dropped",
                identity.user());
  }
  if (identity.session_role() != identity.user() && !user->is_administrator)
    throw Error(error_code::insufficient_privilege,
                "permission denied to set session authorization");
  if (!RolePrivileges(catalog, identity.session_role()).is_member_of(identity.current_role()))
    throw_error(error_code::insufficient_privilege, "permission denied to set role \"{}\"",
                identity.current_role());
}

}  // namespace

void record_job_scope(StatementContext& session, const std::string& role, const Catalog& catalog,
                      proto::JobStatement& statement) {
  statement.set_role(role);
  for (const std::string& schema : catalog.get_search_path()) statement.add_search_path(schema);
  const SessionIdentity identity = session.get_session_identity();
  proto::JobIdentity& stored = *statement.mutable_identity();
  stored.set_user(identity.user);
  stored.set_user_id(identity.user_id);
  stored.set_session_role(identity.session_role);
  stored.set_current_role(identity.current_role);
}

PrepareEnvironment restore_job_scope(const LeaderJobContext& context,
                                     const SystemObjects& system_objects,
                                     const std::shared_ptr<const Catalog>& catalog,
                                     const proto::JobStatement& statement) {
  if (statement.has_identity()) check_job_identity(*catalog, statement.identity());
  PrepareEnvironment scope = make_job_scope(context, system_objects, catalog, statement.role(), "");
  // The path stays as it was. If a REVOKE removed a schema, a name could mean another table.
  Catalog resolved = *scope.catalog;
  resolved.set_search_path({statement.search_path().begin(), statement.search_path().end()});
  scope.catalog = std::make_shared<const Catalog>(std::move(resolved));
  return scope;
}

PrepareEnvironment make_role_scope(const LeaderJobContext& context,
                                   const SystemObjects& system_objects,
                                   const std::shared_ptr<const Catalog>& catalog,
                                   const std::string& role) {
  std::string search_path(default_search_path);
  if (const std::shared_ptr<const User> user = find_role(*catalog, role)) {
    for (const auto database :
         {std::optional<DatabaseId>(), std::optional(catalog->get_database_id())}) {
      for (const RoleSetting& setting : user->settings) {
        if (setting.name == "search_path" && setting.database_id == database)
          search_path = setting.value;
      }
    }
  }
  return make_job_scope(context, system_objects, catalog, role, search_path);
}

}  // namespace interlock::sql
