#pragma once

#include <string_view>

namespace interlock::kv {

// The hint of error 54000 for a transaction that is too large.
inline constexpr std::string_view size_limit_hint =
    "Split the work into several transactions. Sent alone and outside a transaction block, most "
    "forms of ALTER TABLE have no such limit. Neither have CREATE TABLE AS, COPY or INSERT ... "
    "SELECT into an empty table, and UPDATE, DELETE and INSERT ... SELECT after SET "
    "interlock.dml_mode = "
    "'partitioned'.";

}  // namespace interlock::kv
