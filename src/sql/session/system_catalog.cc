#include "sql/session/system_catalog.h"

#include <map>
#include <mutex>
#include <utility>

#include "sql/catalog/name_reads.h"
#include "sql/session/activity_views.h"
#include "sql/session/advisory_locks.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/job_views.h"
#include "sql/session/placement_view.h"
#include "sql/session/privilege_functions.h"
#include "sql/session/recovery_view.h"
#include "sql/session/role_tables.h"
#include "sql/session/sequence_functions.h"
#include "sql/session/session_functions.h"
#include "sql/session/settings_view.h"
#include "sql/session/site_views.h"
#include "sql/session/size_functions.h"
#include "sql/session/topology_functions.h"

namespace interlock::sql {
namespace {

// Plans point to definitions, so a variant lives as long as the process. Thread-safe.
template <typename Definition>
const Definition* get_variant(const Definition& definition, const RoutineScope& scope) {
  if (scope == RoutineScope()) return &definition;
  static std::mutex mutex;
  static std::map<std::pair<const Definition*, RoutineScope>, Definition> variants;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = variants.try_emplace({&definition, scope}, definition);
  if (is_new) entry->second.scope = scope;
  return &entry->second;
}

class SessionObjects final : public SystemObjects {
 public:
  SessionObjects() : tables_(define_site_views()) {
    for (const auto define_tables :
         {define_role_tables, define_activity_views, define_size_views, define_recovery_views,
          define_catalog_tables, define_topology_views, define_placement_views,
          define_settings_views}) {
      for (VirtualTableDefinition& table : define_tables()) tables_.push_back(std::move(table));
    }
  }

  const SessionFunction* find_function(std::string_view name,
                                       std::size_t argument_count) const override {
    for (const auto functions :
         {get_session_functions(), get_sequence_functions(), get_catalog_functions(),
          get_advisory_lock_functions(), get_privilege_functions(), get_activity_functions(),
          get_size_functions(), get_job_functions(), get_topology_functions()}) {
      for (const SessionFunction& function : functions) {
        if (function.name == name && function.argument_types.size() == argument_count) {
          return &function;
        }
      }
    }
    return nullptr;
  }

  const VirtualTable* find_table(std::string_view schema, std::string_view name) const override {
    for (const VirtualTableDefinition& table : tables_) {
      if (table.name == name && table.schema == (schema.empty() ? "pg_catalog" : schema)) {
        return &table;
      }
    }
    return nullptr;
  }

  const SessionFunction* bind_scope(const SessionFunction& function,
                                    const RoutineScope& scope) const override {
    return get_variant(static_cast<const SessionFunctionDefinition&>(function), scope);
  }

  const VirtualTable* bind_scope(const VirtualTable& table,
                                 const RoutineScope& scope) const override {
    return get_variant(static_cast<const VirtualTableDefinition&>(table), scope);
  }

 private:
  std::vector<VirtualTableDefinition> tables_;
};

}  // namespace

PrepareEnvironment make_prepare_environment(std::shared_ptr<const Catalog> catalog) {
  static const SessionObjects system_objects;
  return {std::move(catalog), &system_objects};
}

PrepareEnvironment make_query_environment(std::shared_ptr<const Catalog> catalog) {
  PrepareEnvironment environment = make_prepare_environment(std::move(catalog));
  environment.names = std::make_shared<PlanNames>(environment.catalog->get_version());
  return environment;
}

}  // namespace interlock::sql
