#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "sql/catalog/overloads.h"
#include "sql/parse/nodes.h"

// Which of the routines with one name a text means. The functions return null if there is none, and
// throw Error (42725) if there are several.
namespace interlock::sql {

// For `object`, such as f(integer) in DROP FUNCTION.
std::shared_ptr<const Routine> find_named_routine(const Catalog& catalog,
                                                  const PgQuery__ObjectWithArgs& object);
// The same, and throws Error unless the routine is of the `kind` that the statement names.
std::shared_ptr<const Routine> find_named_routine(const Catalog& catalog,
                                                  const PgQuery__ObjectWithArgs& object,
                                                  PgQuery__ObjectType kind);
// For `text`, a regproc or regprocedure whose name is `shared_name`.
std::shared_ptr<const Routine> find_routine_by_text(const Catalog& catalog,
                                                    std::string_view shared_name,
                                                    std::string_view text);
std::shared_ptr<const Routine> find_trigger_function(const Catalog& catalog, NodeList name);

// True if both accept some number of arguments.
bool have_common_arity(const Routine& left, const Routine& right);

// Chooses as PostgreSQL does. `arguments` are the values of `call`, in its order.
std::shared_ptr<const Routine> select_routine(const Overloads& overloads,
                                              const PgQuery__FuncCall& call,
                                              std::span<const Node* const> arguments,
                                              std::span<const TypeId> argument_types);

}  // namespace interlock::sql
