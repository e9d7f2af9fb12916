#pragma once

#include <string>
#include <string_view>

namespace interlock::sql {

// Migrations name generated constraints and sequences, so this shortens as PostgreSQL does: the
// longer of the first two parts loses a byte until the result fits an identifier.
std::string join_name(std::string_view table_name, std::string_view column_names,
                      std::string_view suffix);

}  // namespace interlock::sql
