#pragma once

#include <functional>
#include <vector>

#include "sql/bind/bind_context.h"
#include "sql/bind/routine_signature.h"
#include "sql/parse/parser.h"

namespace interlock::sql {

// Converts the outputs of a SQL routine's last statement to the routine's result columns.
using ResultConverter = std::function<void(BindContext&, const Signature&, BoundQuery&)>;

// Makes the logical::Call `node` run the SQL `statements` as late ones (sql/bind/late_binding.h).
// Throws Error.
void bind_late_sql_body(BindContext& context, const Signature& signature,
                        const std::vector<ParsedStatement>& statements,
                        const ResultConverter& convert_results, LogicalNode& node);

}  // namespace interlock::sql
