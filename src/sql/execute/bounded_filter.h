#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "kv/access.h"
#include "sql/execute/key_span.h"
#include "sql/execute/reservation_rule.h"

namespace interlock::sql {

// The way to test `available > 0` in a query without reading `available`, which would conflict
// with every booking. A reservation without deltas keeps such conditions true until the transaction
// ends. If it is refused, the query reads the columns after all.
struct BoundedFilter {
  // `conditions` are localized, and the rest of the query uses `used_columns`. Returns nullopt
  // unless bounds can replace the read of a column.
  static std::optional<BoundedFilter> create(const Table& table,
                                             std::span<const Expression> conditions,
                                             kv::ColumnMask used_columns);
  // Each row needs its own reservation, while one lock reads a column of a whole range.
  static bool is_suitable_for(std::span<const KeySpan> spans);

  ReservationRule rule;
  std::vector<Expression> other_conditions;
  kv::Access access;  // Of the read that precedes the reservation.
};

}  // namespace interlock::sql
