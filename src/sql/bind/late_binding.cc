#include "sql/bind/late_binding.h"

#include <algorithm>
#include <array>

namespace interlock::sql {

bool is_utility_statement(const Node& node) {
  constexpr std::array bound_kinds = {
      PG_QUERY__NODE__NODE_SELECT_STMT,      PG_QUERY__NODE__NODE_INSERT_STMT,
      PG_QUERY__NODE__NODE_UPDATE_STMT,      PG_QUERY__NODE__NODE_DELETE_STMT,
      PG_QUERY__NODE__NODE_MERGE_STMT,       PG_QUERY__NODE__NODE_CALL_STMT,
      PG_QUERY__NODE__NODE_DO_STMT,          PG_QUERY__NODE__NODE_NOTIFY_STMT,
      PG_QUERY__NODE__NODE_VARIABLE_SET_STMT};
  return std::ranges::count(bound_kinds, node.node_case) == 0;
}

LateNeeds find_late_needs(const plpgsql::Statement& statement) {
  LateNeeds needs{.is_late = !statement.dynamic_sql.empty()};
  if (statement.kind == plpgsql::StatementKind::query) {
    const Node* node = needs.is_late ? nullptr : statement.sql[0].value().node;
    needs.is_late = node == nullptr || is_utility_statement(*node);
    needs.may_change_schema =
        needs.is_late && (node == nullptr || node->node_case != PG_QUERY__NODE__NODE_LOCK_STMT);
  }
  for (const auto* statements : {&statement.body, &statement.alternatives}) {
    for (const plpgsql::Statement& nested : *statements) {
      const LateNeeds nested_needs = find_late_needs(nested);
      needs.is_late |= nested_needs.is_late;
      needs.may_change_schema |= nested_needs.may_change_schema;
    }
  }
  return needs;
}

SavedRoutineContext::SavedRoutineContext(const BindContext& context)
    : routine_name_(context.routine_name),
      parameter_types_(context.parameter_types),
      parameter_names_(context.parameter_names),
      first_parameter_(context.first_parameter),
      enclosing_objects_(context.enclosing_objects),
      binder_version_(context.binder_version),
      definer_role_(context.definer_role),
      text_owner_(context.text_owner) {
  if (context.path_frame == session_path_frame) return;
  ScopePredictor& scopes = context.shared->scopes;
  refuse_if(std::ranges::any_of(scopes.get_changes().changes,
                                [](PathFrameId frame) { return frame != session_path_frame; }),
            "EXECUTE after a change of search_path or role in a routine with its own search_path");
  search_path_ = scopes.get_setting(context.path_frame);
}

void SavedRoutineContext::restore_context(BindContext& context) const {
  context.routine_name = routine_name_;
  context.parameter_types = parameter_types_;
  context.parameter_names = parameter_names_;
  context.first_parameter = first_parameter_;
  context.enclosing_objects = enclosing_objects_;
  context.binder_version = binder_version_;
  context.definer_role = context.relation_role = definer_role_;
  context.text_owner = text_owner_;
  if (search_path_) context.set_search_path(*search_path_);
}

}  // namespace interlock::sql
