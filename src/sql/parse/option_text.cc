#include "sql/parse/option_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

std::string get_constant_text(const PgQuery__AConst& constant) {
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return std::to_string(constant.ival->ival);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return constant.fval->fval;
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return constant.boolval->boolval ? "on" : "off";
    case PG_QUERY__A__CONST__VAL_SVAL:
      return constant.sval->sval;
    default:
      throw Error(error_code::syntax_error, "an option's value must be a number or a string");
  }
}

}  // namespace

std::string get_assigned_text(const PgQuery__VariableSetStmt& statement) {
  // SET TIME ZONE INTERVAL '+02:00' counts eastward, and a POSIX offset westward.
  if (statement.n_args == 1 && statement.args[0]->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
    const std::string offset = get_option_text(*statement.args[0]->type_cast->arg);
    return (offset.starts_with('-') ? "UTC+" : "UTC-") +
           offset.substr(offset.find_first_of("+-") == 0 ? 1 : 0);
  }
  std::vector<std::string> words;
  for (const Node* argument : NodeList(statement.args, statement.n_args))
    words.push_back(get_option_text(*argument));
  if (std::string_view(statement.name) == "search_path")
    std::ranges::transform(words, words.begin(), quote_identifier);
  return fmt::to_string(fmt::join(words, ", "));
}

std::string get_option_text(const PgQuery__Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return get_constant_text(*node.a_const);
    case PG_QUERY__NODE__NODE_STRING:
      return node.string->sval;
    case PG_QUERY__NODE__NODE_INTEGER:
      return std::to_string(node.integer->ival);
    case PG_QUERY__NODE__NODE_BOOLEAN:
      return node.boolean->boolval ? "on" : "off";
    default:
      throw Error(error_code::feature_not_supported,
                  "an option's value must be a word, a number or a string");
  }
}

}  // namespace interlock::sql
