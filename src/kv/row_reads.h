#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kv/row_store.h"
#include "kv/work_meter.h"

// Reads that snapshots and the implementations of TransactionView share.
namespace interlock::kv {

// The work of reading a row that is not cached.
inline constexpr Work row_read_work = std::chrono::microseconds(10);

// Scans `rows` under an *overlay*: keys of `range`, in `order`, whose rows come from elsewhere.
// `peek_key()` returns the overlay's next key, or nullopt. `visit_key(stored_row)` visits and
// consumes that key; `stored_row` is its row in `rows`, or nullopt. `visit_row` is the RowVisitor
// of all other keys. Either returns false to end the scan.
void scan_with_overlay(const RowReader& rows, const KeyRange& range, ScanOrder order,
                       const auto& peek_key, const auto& visit_key, const auto& visit_row) {
  bool should_continue = true;
  rows.scan_rows(range, order, [&](std::string_view key, std::string_view row) {
    while (const std::optional<std::string_view> overlay_key = peek_key()) {
      const int comparison = overlay_key->compare(key);
      if (order == ScanOrder::ascending ? comparison > 0 : comparison < 0) break;
      should_continue = visit_key(comparison == 0 ? std::optional(row) : std::nullopt);
      if (comparison == 0 || !should_continue) return should_continue;
    }
    should_continue = visit_row(key, row);
    return should_continue;
  });
  while (should_continue && peek_key()) should_continue = visit_key(std::nullopt);
}

// Removes the keys that follow `key`, in `order`, from `range`.
void remove_later_keys(KeyRange& range, std::string_view key, ScanOrder order);

// Returns a RowVisitor that calls `visitor`. If that ends the scan, it removes the keys that the
// scan has not reached from `visited`, which starts as the scanned range.
inline auto track_visited_range(RowVisitor visitor, ScanOrder order, KeyRange& visited) {
  return [visitor, order, &visited](std::string_view key, std::string_view row) {
    if (visitor(key, row)) return true;
    remove_later_keys(visited, key, order);
    return false;
  };
}

// Returns the key after `row_count` rows of `range`, or its end if there are no more.
std::string find_key_after_rows(const RowReader& rows, const KeyRange& range,
                                std::uint64_t row_count);

}  // namespace interlock::kv
