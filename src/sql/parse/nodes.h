#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/format.h>
#include <pg_query/pg_query.pb-c.h>

#include <memory_resource>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "sql/parse/relation_name.h"

// Helpers for libpg_query's parse trees.
namespace interlock::sql {

using Node = PgQuery__Node;
using NodeList = std::span<Node* const>;

// Throws 0A000, naming `construct`.
[[noreturn]] void throw_unsupported(std::string_view construct);
inline void refuse_if(bool is_present, std::string_view construct) {
  if (is_present) throw_unsupported(construct);
}

// An absent string field is an empty string.
inline bool is_set(const char* text) { return *text != '\0'; }

// `node` must be a List.
inline NodeList get_items(const Node& node) { return {node.list->items, node.list->n_items}; }
// `node` must be a String.
inline std::string_view get_string(const Node& node) { return node.string->sval; }
std::vector<std::string_view> get_strings(NodeList nodes);

// Returns the last part of a possibly qualified name. Throws Error unless its schema is public or
// pg_catalog.
std::string_view get_object_name(NodeList qualified_name);
// These throw Error for a name that has a database.
QualifiedName get_qualified_name(NodeList names);
QualifiedName get_qualified_name(const PgQuery__RangeVar& relation);

// `bytes` must be a valid message. The result lives in `arena`.
ProtobufCMessage& unpack_message(const ProtobufCMessageDescriptor& descriptor,
                                 std::string_view bytes, std::pmr::memory_resource& arena);
// Visits `message` and all the messages inside it.
void visit_messages(const ProtobufCMessage& message,
                    absl::FunctionRef<void(const ProtobufCMessage&)> visitor);

// Returns the byte offset of `node` in its query, or -1.
int get_location(const Node& node);
// Returns a name for error messages, such as "CREATE TRIGGER" or "array expression".
std::string describe_node(const Node& node);

}  // namespace interlock::sql
