#pragma once

#include "sql/catalog/descriptors.h"

namespace interlock::sql {

// Throws Error unless `value` is one that a cast to the type of `column` can return. Readers, keys
// and deltas rely on the kind and scale of a stored value, so a site stores no other, whatever its
// gateway has sent.
void check_column_value(const Table& table, const Column& column, const Value& value);

// False if `value` is a number whose scale differs from the one that `type` declares.
bool has_declared_scale(const Value& value, Type type);

}  // namespace interlock::sql
