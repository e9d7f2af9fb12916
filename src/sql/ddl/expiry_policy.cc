// pg_policy lists a table's ttl_expression as a policy, so that pg_dump keeps it. These commands
// restore that form (journal/row_expiry.md).

#include <utility>

#include "sql/ddl/commands.h"
#include "sql/ddl/mirrored_option.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"

namespace interlock::sql {
namespace {

// Returns the left side of `condition` if that has the form `time <= now()`, and otherwise null.
const Node* find_expiry_time(const Node* condition) {
  if (condition == nullptr || condition->node_case != PG_QUERY__NODE__NODE_A_EXPR) return nullptr;
  const PgQuery__AExpr& comparison = *condition->a_expr;
  const bool is_expiry = comparison.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP &&
                         comparison.n_name == 1 && get_string(*comparison.name[0]) == "<=" &&
                         deparse_expression(*comparison.rexpr) == "now()";
  return is_expiry ? comparison.lexpr : nullptr;
}

}  // namespace

Task<> create_expiry_policy(SchemaContext& context) {
  const PgQuery__CreatePolicyStmt& node = *context.get_node().create_policy_stmt;
  const Node* time = find_expiry_time(node.qual);
  refuse_if(node.policy_name != expiry_option_name || std::string_view(node.cmd_name) != "delete" ||
                node.permissive == 0 || node.with_check != nullptr || time == nullptr ||
                node.n_roles != 1 ||
                node.roles[0]->role_spec->roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC,
            "a policy for row-level security");
  const std::shared_ptr<const Table> table = context.get_bind_context().get_table(*node.table);
  if (table->pending) co_await wait_for_pending_change(context, table);
  TableEditor editor(context, context.get_current_table(table->name));
  if (editor.get_table().expiry) {
    throw_error(error_code::duplicate_object, R"(policy "{}" for table "{}" already exists)",
                expiry_option_name, table->name);
  }
  editor.set_expiry(*time);
  TableEdit edit = editor.take_edit();
  co_await apply_table_edit(context, std::move(edit));
}

Task<> drop_expiry_policy(SchemaContext& context) {
  const NodeList names = get_items(*get_dropped_objects(context).front());
  const std::string table_name =
      context.resolve_name(NameKind::relation, names.first(names.size() - 1));
  const std::shared_ptr<const Table> table = context.get_catalog().find_table(table_name);
  if (table == nullptr)
    co_return report_missing(context, error_code::undefined_table, "relation", table_name);
  const std::string_view name = get_string(*names.back());
  if (name != expiry_option_name || !table->expiry)
    co_return report_missing(context, error_code::undefined_object, "policy", name);
  if (table->pending) co_await wait_for_pending_change(context, table);
  TableEditor editor(context, context.get_current_table(table_name));
  editor.get_table().expiry.reset();
  TableEdit edit = editor.take_edit();
  co_await apply_table_edit(context, std::move(edit));
}

}  // namespace interlock::sql
