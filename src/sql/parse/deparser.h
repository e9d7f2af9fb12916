#pragma once

#include <string>

#include "sql/parse/nodes.h"

namespace interlock::sql {

// Returns SQL text that parses to the tree `expression`. Throws Error (0A000) instead of returning
// text with another tree.
std::string deparse_expression(const Node& expression);

// True if no adjacent operator can take a part of the text of `node`.
bool is_atomic_expression(const Node& node);

// Returns bytes that are equal for two trees exactly if they differ in nothing but locations.
std::string encode_tree(const ProtobufCMessage& root);

}  // namespace interlock::sql
