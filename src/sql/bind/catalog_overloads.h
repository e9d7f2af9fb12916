#pragma once

#include <span>
#include <string_view>

#include "base/error.h"
#include "sql/parse/nodes.h"
#include "sql/types/type.h"

// The functions and types of PostgreSQL's pg_catalog, which compete with a routine for a call
// without a schema. The built-in functions cannot stand in for them: they have fewer and wider
// overloads, so a routine would be the better match where PostgreSQL has an exact one.
namespace interlock::sql {

// True if pg_catalog has a function or type `name`.
bool is_catalog_name(std::string_view name);

// False if pg_catalog cannot take `call` of `name`, whatever the types of its arguments.
bool may_be_catalog_call(std::string_view name, const PgQuery__FuncCall& call);

// True if `call` of `name` is a cast, or matches a function of pg_catalog at least as well as a
// routine that converts the `argument_types` to `parameter_types`. Both are in the order of the
// call. Without `parameter_types`, it is true if pg_catalog accepts the arguments.
bool is_catalog_call(std::string_view name, const PgQuery__FuncCall& call,
                     std::span<const TypeId> argument_types,
                     std::span<const TypeId> parameter_types);

// Throws 0A000 for a function `name` that PostgreSQL has and Interlock lacks.
[[noreturn]] void throw_unimplemented_function(std::string_view name);
// True for that error and for 42883. A new routine can resolve either.
bool is_missing_function_error(const Error& error);

}  // namespace interlock::sql
