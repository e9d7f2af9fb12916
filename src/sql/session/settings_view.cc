#include "sql/session/settings_view.h"

#include <string>
#include <string_view>

#include "sql/session/row_builder.h"
#include "sql/session/session.h"
#include "sql/session/setting_definitions.h"

namespace interlock::sql {
namespace {

Row describe_setting(const SettingDefinition& definition, std::string_view value) {
  const SettingType type = get_setting_type(definition);
  const bool is_duration = type == SettingType::duration;
  // Unlike SHOW, the view has a number in its `unit`.
  const std::optional<Duration> duration = is_duration ? parse_duration(value) : std::nullopt;
  return make_row(definition.name, duration ? std::to_string(*duration / 1ms) : std::string(value),
                  make_field_if(is_duration, "ms"), "",
                  definition.normalize != nullptr ? "user" : "internal",
                  type == SettingType::boolean ? "bool"
                  : type == SettingType::text  ? "string"
                                               : "integer");
}

Task<std::vector<Row>> read_settings(Session& session, const VirtualTable&) {
  std::vector<Row> rows;
  for (const SettingDefinition& definition : get_setting_definitions())
    rows.push_back(describe_setting(definition, session.get_settings().get_value(definition.name)));
  co_return rows;
}

}  // namespace

std::vector<VirtualTableDefinition> define_settings_views() {
  using enum TypeId;
  // clang-format off
  return {{{"pg_settings",
            {{"name", text}, {"setting", text}, {"unit", text}, {"short_desc", text},
             {"context", text}, {"vartype", text}}},
           "pg_catalog", read_settings}};
  // clang-format on
}

}  // namespace interlock::sql
