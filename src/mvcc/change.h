#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "kv/column_mask.h"
#include "kv/operation_executor.h"
#include "mvcc/version_batch.h"

namespace interlock::mvcc {

// Returns all columns, and the row's existence, unless `change` is an update.
kv::ColumnMask get_changed_columns(const Change& change);

// Returns `row` after `change`; nullopt is an absent row. `row` and the result may point into
// `buffer`. The changes of one key may be applied in log order or in timestamp order: only updates
// can differ between those orders, and updates commute. The assignments of a prepare always win.
std::optional<std::string_view> apply_change(const Change& change,
                                             std::optional<std::string_view> row,
                                             const kv::OperationExecutor& executor,
                                             std::string& buffer);

}  // namespace interlock::mvcc
