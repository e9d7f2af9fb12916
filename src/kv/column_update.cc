#include "kv/column_update.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "kv/varint.h"

namespace interlock::kv {

using Kind = ColumnChange::Kind;

void append_column_change(std::string& update, const ColumnChange& change) {
  append_varint(update, std::uint64_t{change.column} << 2 | static_cast<std::uint8_t>(change.kind));
  if (change.kind != Kind::add) return append_field(update, change.value);
  const std::uint64_t doubled = static_cast<std::uint64_t>(change.delta) << 1;
  append_varint(update, change.delta < 0 ? ~doubled : doubled);
}

void visit_column_changes(std::string_view update,
                          absl::FunctionRef<void(const ColumnChange&)> visitor) {
  while (!update.empty()) {
    const std::uint64_t tag = consume_varint(update);
    ColumnChange change{static_cast<Kind>(tag & 3), static_cast<std::uint32_t>(tag >> 2)};
    if (change.kind > Kind::fill || tag >> 2 > UINT16_MAX) {
      throw Error(error_code::data_corrupted, "column update has tag=" + std::to_string(tag));
    }
    if (change.kind == Kind::add) {
      const std::uint64_t zigzag = consume_varint(update);
      change.delta = static_cast<std::int64_t>(zigzag >> 1 ^ -(zigzag & 1));
    } else {
      change.value = consume_field(update);
    }
    visitor(change);
  }
}

ChangedColumns get_changed_columns(std::string_view update) {
  ChangedColumns columns;
  visit_column_changes(update, [&](const ColumnChange& change) {
    if (change.kind == Kind::assign) columns.assigned |= ColumnMask::from_column(change.column);
    if (change.kind == Kind::add) columns.added |= ColumnMask::from_column(change.column);
  });
  return columns;
}

std::string merge_updates(std::string_view earlier, std::string_view later) {
  absl::InlinedVector<ColumnChange, 8> changes;
  visit_column_changes(earlier, [&](const ColumnChange& change) { changes.push_back(change); });
  visit_column_changes(later, [&](const ColumnChange& change) {
    const auto is_replaced = [&](const ColumnChange& other) {
      return other.column == change.column &&
             (other.kind == change.kind ||
              (change.kind == Kind::assign && other.kind == Kind::add));
    };
    auto* const replaced = std::ranges::find_if(changes, is_replaced);
    if (replaced == changes.end() || change.kind == Kind::assign) {
      changes.erase(std::remove_if(replaced, changes.end(), is_replaced), changes.end());
      changes.push_back(change);
    } else {
      // The column's new value fits 64 bits, so a sum of deltas that wraps still yields it.
      __builtin_add_overflow(replaced->delta, change.delta, &replaced->delta);
    }
  });
  std::string merged;
  for (const ColumnChange& change : changes) append_column_change(merged, change);
  return merged;
}

}  // namespace interlock::kv
