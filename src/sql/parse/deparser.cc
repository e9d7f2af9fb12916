#include "sql/parse/deparser.h"

#include <pg_query.h>

#include <cstdint>
#include <cstring>
#include <deque>
#include <memory_resource>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

std::string pack_message(const ProtobufCMessage& message) {
  std::string bytes(protobuf_c_message_get_packed_size(&message), '\0');
  protobuf_c_message_pack(&message, reinterpret_cast<std::uint8_t*>(bytes.data()));
  return bytes;
}

ProtobufCMessage& copy_message(const ProtobufCMessage& message, std::pmr::memory_resource& arena) {
  return unpack_message(*message.descriptor, pack_message(message), arena);
}

// Such as TRIM(BOTH FROM x) or x AT TIME ZONE y.
bool has_sql_syntax(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
         node.func_call->funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX;
}

// With its schema, the deparser prints the type bpchar as char, which means char(1), and a plain
// call of overlay() in the standard's syntax. A built-in name needs no schema.
void remove_misprinted_schema(const Node& node) {
  const auto remove_schema = [](Node**& names, std::size_t& count, std::string_view name) {
    if (count != 2 || get_string(*names[0]) != "pg_catalog" || get_string(*names[1]) != name)
      return;
    ++names;
    --count;
  };
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST && node.type_cast->type_name->n_typmods == 0)
    remove_schema(node.type_cast->type_name->names, node.type_cast->type_name->n_names, "bpchar");
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && !has_sql_syntax(node))
    remove_schema(node.func_call->funcname, node.func_call->n_funcname, "overlay");
}

// Appends the children of `parent` that need parentheses.
void collect_operands(const Node& parent, std::vector<Node*>& operands) {
  const auto add_operands = [&](NodeList nodes) {
    for (Node* node : nodes) {
      if (node != nullptr && !is_atomic_expression(*node)) operands.push_back(node);
    }
  };
  switch (parent.node_case) {
    case PG_QUERY__NODE__NODE_A_EXPR: {
      Node* right = parent.a_expr->rexpr;
      add_operands({&parent.a_expr->lexpr, 1});
      if (right->node_case == PG_QUERY__NODE__NODE_LIST) return add_operands(get_items(*right));
      if (parent.a_expr->kind == PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR)
        return add_operands({right->func_call->args, right->func_call->n_args});
      return add_operands({&right, 1});
    }
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      if (parent.a_indirection->arg->node_case != PG_QUERY__NODE__NODE_COLUMN_REF)
        operands.push_back(parent.a_indirection->arg);
      return;
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return add_operands({parent.bool_expr->args, parent.bool_expr->n_args});
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return add_operands({&parent.boolean_test->arg, 1});
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return add_operands({&parent.collate_clause->arg, 1});
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return add_operands({&parent.null_test->arg, 1});
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return add_operands({&parent.sub_link->testexpr, 1});
    case PG_QUERY__NODE__NODE_TYPE_CAST: {
      // The deparser has special forms for literals of these types, which lose array bounds.
      const PgQuery__TypeName& type = *parent.type_cast->type_name;
      const std::string_view name = get_string(*type.names[type.n_names - 1]);
      if (name == "bool" || name == "bpchar") return operands.push_back(parent.type_cast->arg);
      return add_operands({&parent.type_cast->arg, 1});
    }
    default:
      if (has_sql_syntax(parent)) add_operands({parent.func_call->args, parent.func_call->n_args});
  }
}

// Replaces a node with a row constructor that has it as its only field. The deparser prints that as
// "(field)", which the grammar reads as the field itself.
class Parentheses {
 public:
  explicit Parentheses(Node& node) : operand_(node) {
    row_.row_format = PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST;
    row_.n_args = 1;
    row_.args = &fields_;
    node.node_case = PG_QUERY__NODE__NODE_ROW_EXPR;
    node.row_expr = &row_;
  }
  Parentheses(const Parentheses&) = delete;
  Parentheses& operator=(const Parentheses&) = delete;

 private:
  Node operand_;
  Node* fields_ = &operand_;
  PgQuery__RowExpr row_ = PG_QUERY__ROW_EXPR__INIT;
};

std::string run_deparser(Node& expression) {
  // libpg_query deparses only statements, so wrap the expression in "SELECT".
  PgQuery__ResTarget target = PG_QUERY__RES_TARGET__INIT;
  target.val = &expression;
  Node target_node = PG_QUERY__NODE__INIT;
  target_node.node_case = PG_QUERY__NODE__NODE_RES_TARGET;
  target_node.res_target = &target;
  Node* targets = &target_node;

  PgQuery__SelectStmt select = PG_QUERY__SELECT_STMT__INIT;
  select.op = PG_QUERY__SET_OPERATION__SETOP_NONE;
  select.limit_option = PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_DEFAULT;
  select.n_target_list = 1;
  select.target_list = &targets;
  Node select_node = PG_QUERY__NODE__INIT;
  select_node.node_case = PG_QUERY__NODE__NODE_SELECT_STMT;
  select_node.select_stmt = &select;

  PgQuery__RawStmt raw = PG_QUERY__RAW_STMT__INIT;
  raw.stmt = &select_node;
  PgQuery__RawStmt* statements = &raw;
  PgQuery__ParseResult root = PG_QUERY__PARSE_RESULT__INIT;
  root.version = PG_VERSION_NUM;
  root.n_stmts = 1;
  root.stmts = &statements;

  std::string bytes = pack_message(root.base);
  const PgQueryDeparseResult result = pg_query_deparse_protobuf({bytes.size(), bytes.data()});
  std::string text = result.error == nullptr ? result.query : "";
  pg_query_free_deparse_result(result);
  return text.erase(0, std::string_view("SELECT ").size());
}

bool is_text_of_tree(const std::string& text, const std::string& expected_tree) {
  try {
    return !text.empty() && encode_tree(parse_stored_text(text).node->base) == expected_tree;
  } catch (const Error& error) {
    if (error.code != error_code::syntax_error) throw;
    return false;
  }
}

}  // namespace

bool is_atomic_expression(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      if (node.a_const->val_case == PG_QUERY__A__CONST__VAL_IVAL)
        return node.a_const->ival->ival >= 0;
      return node.a_const->val_case != PG_QUERY__A__CONST__VAL_FVAL ||
             *node.a_const->fval->fval != '-';
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return !has_sql_syntax(node);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return node.sub_link->testexpr == nullptr;
    case PG_QUERY__NODE__NODE_A_EXPR:
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return false;
    default:
      return true;
  }
}

// libpg_query's deparser omits most of the parentheses that precedence requires.
std::string deparse_expression(const Node& expression) {
  std::pmr::monotonic_buffer_resource arena;
  Node& copy = reinterpret_cast<Node&>(copy_message(expression.base, arena));
  std::vector<Node*> operands;
  visit_messages(copy.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__node__descriptor) return;
    const auto& node = reinterpret_cast<const Node&>(message);
    remove_misprinted_schema(node);
    collect_operands(node, operands);
  });
  const std::string expected_tree = encode_tree(copy.base);
  std::deque<Parentheses> parentheses;
  for (Node* operand : operands) parentheses.emplace_back(*operand);
  std::string text = run_deparser(copy);
  refuse_if(!is_text_of_tree(text, expected_tree),
            "an expression that changes when it is converted to text");
  return text;
}

std::string encode_tree(const ProtobufCMessage& root) {
  std::pmr::monotonic_buffer_resource arena;
  const ProtobufCMessage& copy = copy_message(root, arena);
  visit_messages(copy, [](const ProtobufCMessage& message) {
    if (const ProtobufCFieldDescriptor* field =
            protobuf_c_message_descriptor_get_field_by_name(message.descriptor, "location")) {
      auto* bytes = reinterpret_cast<char*>(const_cast<ProtobufCMessage*>(&message));
      std::memset(bytes + field->offset, 0, sizeof(std::int32_t));
    }
  });
  return pack_message(copy);
}

}  // namespace interlock::sql
