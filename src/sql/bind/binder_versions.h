#pragma once

#include <string>
#include <string_view>

#include "sql/bind/bind_context.h"

// The typing rules that depend on BindContext::binder_version, and the casts that give text of an
// earlier version the same meaning under the latest. A location is a byte offset in the text.
namespace interlock::sql {

// Records that the plan needs cluster version 5. Throws Error (0A000) in a definition that the
// nodes of an earlier version may bind. `feature` is a string literal.
void require_version_5(const BindContext& context, std::string_view feature);

// Returns the `feature` for a type that had no earlier form, or an empty string.
std::string_view find_version_5_feature(Type type);
// True if `name` is a function or type of pg_catalog that was not built in under BinderVersion::v0.
// Text of that version calls a user's routine of that name as it did then.
bool is_version_5_name(std::string_view name);
// Records what the type of a parameter needs.
void use_parameter_type(const BindContext& context, Type type);

// Returns what the name of the built-in `type` at `location` means.
Type use_named_type(const BindContext& context, Type type, int location);

// Returns `result`, the value of the call at `location` of a session function or of a routine that
// returns void, with the type that it has in the text of `context`.
Expression use_call_result(const BindContext& context, Expression result, int location);

// Returns `source`, a routine's body in the form AS '...' under BinderVersion::v0, with casts of
// current_user and its like to text, and with int8 for the type xid. A void result gets no cast:
// where its type matters, the body fails with an error. A call of a superuser's routine that `path`
// finds gets its schema if it is_version_5_name().
std::string add_version_0_casts(std::string_view source, bool is_plpgsql, const Catalog& catalog,
                                const SearchPath& path);

}  // namespace interlock::sql
