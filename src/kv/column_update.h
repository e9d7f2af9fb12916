#pragma once

#include <absl/functional/function_ref.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "kv/column_mask.h"

// An *update* is what one transaction does to some columns of an existing row: a string of
// ColumnChanges, which apply in order. OperationExecutor::apply_update() interprets it.
namespace interlock::kv {

// Orders commits. Of the assignments to one column, the one with the highest stamp wins.
struct CommitStamp {
  // For a transaction's own uncommitted update, which wins over every commit and records no stamp.
  static const CommitStamp uncommitted;

  auto operator<=>(const CommitStamp&) const = default;

  LogicalTime timestamp = 0;
  TransactionId id{};
};

inline constexpr CommitStamp CommitStamp::uncommitted{UINT64_MAX};

struct ColumnChange {
  // The values are part of the disk format.
  enum class Kind : std::uint8_t {
    assign = 0,
    add = 1,
    // Supplies the value of a column that was added after the row was written. It changes nothing.
    fill = 2,
  };

  Kind kind = Kind::assign;
  std::uint32_t column = 0;
  std::string_view value;  // For assign and fill, as it is encoded in a row.
  std::int64_t delta = 0;  // For add.
};

void append_column_change(std::string& update, const ColumnChange& change);
// The values point into `update`. Throws Error if it is malformed.
void visit_column_changes(std::string_view update,
                          absl::FunctionRef<void(const ColumnChange&)> visitor);

struct ChangedColumns {
  ColumnMask get_all() const { return assigned | added; }

  ColumnMask assigned;
  ColumnMask added;
};
ChangedColumns get_changed_columns(std::string_view update);

// Returns one update with the effect of `earlier` followed by `later`. It omits the changes that
// `later` overwrites and sums the deltas, so repeated updates of a row do not accumulate.
std::string merge_updates(std::string_view earlier, std::string_view later);

}  // namespace interlock::kv
