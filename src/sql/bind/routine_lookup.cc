#include "sql/bind/routine_lookup.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "sql/bind/routine_signature.h"
#include "sql/expression/builtin_function.h"
#include "sql/parse/parser.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

// The name of a type uses none.
class NoSystemObjects final : public SystemObjects {
 public:
  const SessionFunction* find_function(std::string_view, std::size_t) const override {
    return nullptr;
  }
  const VirtualTable* find_table(std::string_view, std::string_view) const override {
    return nullptr;
  }
};

[[noreturn]] void throw_ambiguous_routine(const Routine& routine) {
  Error error(error_code::ambiguous_function,
              fmt::format("function name \"{}\" is not unique", get_shared_name(routine.name)));
  error.hint = "Give the types of its arguments.";
  throw std::move(error);
}

}  // namespace

std::shared_ptr<const Routine> find_named_routine(const Catalog& catalog,
                                                  const PgQuery__ObjectWithArgs& object) {
  Overloads overloads = list_overloads(
      catalog, catalog.resolve_name(NameKind::routine,
                                    get_qualified_name({object.objname, object.n_objname})));
  const NoSystemObjects system_objects;
  BindBudget budget;
  const BindContext context{catalog, system_objects, budget};
  const auto has_type = [&](const Node* argument, const RoutineParameter& parameter) {
    return bind_parameter_type(context, *argument->type_name).id == parameter.type.id;
  };
  std::erase_if(overloads, [&](const auto& routine) {
    return object.args_unspecified == 0 &&
           !std::ranges::equal(NodeList(object.objargs, object.n_objargs), routine->parameters,
                               has_type);
  });
  if (overloads.size() > 1) throw_ambiguous_routine(*overloads.front());
  return overloads.empty() ? nullptr : overloads.front();
}

std::shared_ptr<const Routine> find_named_routine(const Catalog& catalog,
                                                  const PgQuery__ObjectWithArgs& object,
                                                  PgQuery__ObjectType kind) {
  std::shared_ptr<const Routine> routine = find_named_routine(catalog, object);
  if (routine && kind != PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE &&
      (kind == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE) != routine->is_procedure) {
    throw_error(error_code::wrong_object_type, "{} is a {}", routine->name,
                routine->is_procedure ? "procedure" : "function");
  }
  return routine;
}

std::shared_ptr<const Routine> find_routine_by_text(const Catalog& catalog,
                                                    std::string_view shared_name,
                                                    std::string_view text) {
  const Overloads overloads = list_overloads(catalog, shared_name);
  if (overloads.size() < 2) return overloads.empty() ? nullptr : overloads.front();
  // Only a routine's name and types can follow these words.
  const std::vector<ParsedStatement> parsed = parse_query(fmt::format("DROP ROUTINE {}", text));
  const PgQuery__DropStmt& statement = *parsed.front().node->drop_stmt;
  if (parsed.size() != 1 || statement.n_objects != 1)
    throw_error(error_code::syntax_error, "invalid name of a routine \"{}\"", text);
  return find_named_routine(catalog, *statement.objects[0]->object_with_args);
}

std::shared_ptr<const Routine> find_trigger_function(const Catalog& catalog, NodeList name) {
  for (const auto& routine :
       list_overloads(catalog, catalog.resolve_name(NameKind::routine, get_qualified_name(name)))) {
    if (routine->parameters.empty()) return routine;
  }
  return nullptr;
}

bool have_common_arity(const Routine& left, const Routine& right) {
  const auto count_required = [](const Routine& routine) {
    const ParsedStatement parsed = parse_query(routine.definition).front();
    const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
    return std::ssize(routine.parameters) -
           std::ranges::count_if(
               NodeList(node.parameters, node.n_parameters),
               [](const Node* item) { return item->function_parameter->defexpr != nullptr; });
  };
  return count_required(left) <= std::ssize(right.parameters) &&
         count_required(right) <= std::ssize(left.parameters);
}

std::shared_ptr<const Routine> select_routine(const Overloads& overloads,
                                              const PgQuery__FuncCall& call,
                                              std::span<const Node* const> arguments,
                                              std::span<const TypeId> argument_types) {
  Overloads routines;
  std::vector<BuiltinFunction> candidates;
  for (const auto& routine : overloads) {
    const std::optional<MatchedArguments> matched = match_arguments(*routine, call);
    if (!matched) continue;
    std::vector<TypeId> types;
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      const auto input = std::ranges::find(matched->inputs, arguments[index]);
      const TypeId type = input == matched->inputs.end()
                              ? TypeId::any  // It is an OUT argument of a procedure.
                              : routine->parameters[input - matched->inputs.begin()].type.id;
      if (type == TypeId::any || can_cast(argument_types[index], type, CastContext::implicit))
        types.push_back(type);
    }
    if (types.size() != arguments.size()) continue;
    routines.push_back(routine);
    candidates.push_back({routine->name, std::move(types)});
  }
  if (routines.size() < 2) return routines.empty() ? nullptr : routines.front();
  const std::vector<const BuiltinFunction*> best = select_overloads(candidates, argument_types);
  if (best.size() != 1 || std::ranges::count(candidates, best.front()->parameter_types,
                                             &BuiltinFunction::parameter_types) != 1)
    throw_ambiguous_routine(*routines.front());
  return routines[best.front() - candidates.data()];
}

}  // namespace interlock::sql
