#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/bind/bind_context.h"

// Before cluster version 4, defaults and the headers of routines were stored without their
// creator's search path. These functions return their bindings if every path that finds their names
// gives the same ones. Otherwise they return nullopt, and each caller's path decides, as it did
// then.
namespace interlock::sql {

std::optional<NameBindings> infer_default_bindings(const Catalog& catalog, const Column& column);
std::optional<RoutineHeader> infer_header(const BindContext& context, const Routine& routine);

// Returns `routine` with the header and the body's bindings that an earlier release did not store,
// as far as its names still resolve. It has no header if its body is invalid.
Routine infer_routine_bindings(BindContext context, Routine routine);
// Returns the complete bindings of `view`, or nullopt if its query is invalid.
std::optional<NameBindings> infer_view_bindings(BindContext context, const View& view);

// Returns a description of each definition in `catalog` whose bindings cannot be inferred.
std::vector<std::string> list_unresolved_definitions(const Catalog& catalog,
                                                     const SystemObjects& system_objects);

}  // namespace interlock::sql
