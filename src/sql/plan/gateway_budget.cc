#include "sql/plan/gateway_budget.h"

#include "sql/parse/nodes.h"

namespace interlock::sql {

std::size_t estimate_row_bytes(std::span<const Value> row) {
  // A decimal digit takes less than half a byte.
  constexpr std::size_t wide_numeric_bytes = Numeric::max_digit_count / 2;
  std::size_t byte_count = sizeof(Row) + row.size_bytes();
  for (const Value& value : row) {
    if (value.get_kind() == ValueKind::string) byte_count += value.get_string().size();
    if (value.get_kind() == ValueKind::numeric && !value.get_numeric().get_coefficient()) {
      byte_count += wide_numeric_bytes;
    }
  }
  return byte_count;
}

void GatewayBudget::add_bytes(std::size_t byte_count) {
  byte_count_ += byte_count;
  if (byte_count_ <= max_byte_count) return;
  throw_error(error_code::program_limit_exceeded,
              "the statement's joins, series and other intermediate rows exceed {} MiB",
              max_byte_count >> 20);
}

}  // namespace interlock::sql
