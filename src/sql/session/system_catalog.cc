#include "sql/session/system_catalog.h"

#include <utility>

#include "sql/session/session_functions.h"
#include "sql/session/site_views.h"

namespace interlock::sql {
namespace {

class SessionObjects final : public SystemObjects {
 public:
  const SessionFunction* find_function(std::string_view name,
                                       std::size_t argument_count) const override {
    for (const SessionFunction& function : get_session_functions()) {
      if (function.name == name && function.argument_types.size() == argument_count) {
        return &function;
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

 private:
  std::vector<VirtualTableDefinition> tables_ = define_site_views();
};

}  // namespace

PrepareEnvironment make_prepare_environment(std::shared_ptr<const Catalog> catalog) {
  static const SessionObjects system_objects;
  return {std::move(catalog), &system_objects};
}

std::shared_ptr<const Statement> prepare_query(const ParsedStatement& parsed,
                                               std::shared_ptr<const Catalog> catalog,
                                               std::span<const Type> declared_types) {
  return prepare_statement(parsed, make_prepare_environment(std::move(catalog)), declared_types);
}

}  // namespace interlock::sql
