#include "sql/bind/statement_binder.h"

#include "sql/bind/routine_binder.h"
#include "sql/bind/select_binder.h"
#include "sql/bind/write_binder.h"

namespace interlock::sql {

BoundStatement bind_statement(BindContext& context, const Node& node,
                              std::span<const Type> expected_types) {
  context.budget.count_statement();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return bind_query(context, *node.select_stmt, {.expected_types = expected_types});
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return bind_insert(context, *node.insert_stmt);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return bind_update(context, *node.update_stmt);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return bind_delete(context, *node.delete_stmt);
    case PG_QUERY__NODE__NODE_CALL_STMT:
      return bind_procedure_call(context, *node.call_stmt->funccall);
    default:
      throw_unsupported(describe_node(node));
  }
}

}  // namespace interlock::sql
