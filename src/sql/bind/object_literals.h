#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/system_objects.h"
#include "sql/bind/text_references.h"
#include "sql/catalog/catalog.h"
#include "sql/parse/nodes.h"
#include "sql/parse/parser.h"

// An *object literal* is a string that names a relation, routine or type, as in nextval('s') or
// 't'::regclass. In stored text it means the object that it named at definition, as in PostgreSQL.
// Every function throws Error.
namespace interlock::sql {

// Adds to `bindings` the objects that the literals in `node` name. With `is_new`, the text is
// being defined: an unknown relation is an error, and pg_temp is searched. `is_definer` is true
// within a SECURITY DEFINER routine.
void record_object_literals(const Node& node, const Catalog& catalog, NameBindings& bindings,
                            bool is_new, bool is_definer = false);

// Called where the binder converts the string constant `literal` to `type`, such as regclass.
void use_object_literal(const BindContext& context, Type type, Expression& literal);

using ReferenceCollector = absl::FunctionRef<TextReferences(const BindContext&, const Node&)>;

// The other functions find object literals without binding the text. So this returns the statement
// `text` of a new definition with a cast for each literal that only its use converts, as the
// argument of a routine. `context` has just bound the text for `role`.
std::string add_object_casts(const BindContext& context, const std::string& role, std::string text,
                             ReferenceCollector collect_text_references);

// Returns `parsed`, a single statement, with `format_name(kind, stored_name)` in each object
// literal.
ParsedStatement rewrite_object_literals(
    ParsedStatement parsed, const Catalog& catalog, const NameBindings& bindings,
    absl::FunctionRef<std::string(NameKind, std::string_view)> format_name);

// Parses the stored statement `text`, with a current, qualified name in each object literal.
ParsedStatement parse_bound_text(std::string_view text, const Catalog& catalog,
                                 const NameBindings& bindings);

// True if the first argument of the built-in function `name` names a relation.
bool takes_relation_name(std::string_view name);
// True for regclass(text), to_regtype(text), their variants for arrays, and the like.
bool is_name_lookup(const SessionFunction& function);
// Returns the schemas with which the text, or array of texts, `argument` of such a `function`
// qualifies its names.
std::vector<std::string> list_named_schemas(const SessionFunction& function, const Value& argument);

}  // namespace interlock::sql
