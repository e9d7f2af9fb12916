#include "sql/session/result_padding.h"

#include <algorithm>
#include <cstddef>
#include <string_view>

#include "sql/types/formatted_size.h"
#include "sql/types/range.h"

namespace interlock::sql {
namespace {

// Returns a bound on the formatted size of a value, for a `type` that is_padded().
std::size_t measure_padded_bytes(const Value& value, Type type) {
  constexpr std::size_t delimiter_bytes = 5;
  if (value.is_null()) return delimiter_bytes;
  if (type.id == TypeId::numeric) {
    constexpr std::size_t binary_header_bytes = 16;
    const Numeric& number = value.get_numeric();
    const int integer_digit_count =
        number.is_finite() && !number.is_zero() ? number.get_exponent() : 0;
    return binary_header_bytes + std::max(integer_digit_count, 0) + number.get_scale();
  }
  if (type.id == TypeId::numrange) {
    if (is_empty_range(value)) return 2 * delimiter_bytes;
    const auto measure_bound = [](const Cut& cut) {
      return measure_padded_bytes(cut.value != nullptr ? *cut.value : Value(), TypeId::numeric);
    };
    const auto [lower, upper] = RangeCuts(value);
    return delimiter_bytes + measure_bound(lower) + measure_bound(upper);
  }
  if (type.is_enum()) return delimiter_bytes + 2 * get_enum_type(type.id)->get_label(value).size();
  if (value.get_kind() != ValueKind::array) {
    return delimiter_bytes + 2 * value.get_string().size() +
           std::max<std::size_t>(value.get_padding(),
                                 type.has_modifier() ? type.get_max_length() : 0);
  }
  std::size_t byte_count = 0;
  for (const Value& element : value.get_array().elements)
    byte_count += measure_padded_bytes(element, type.get_element());
  return byte_count;
}

bool is_padded(Type type) {
  return type.id == TypeId::character || (type.is_array() && has_expanding_elements(type));
}

}  // namespace

bool may_have_large_padding(std::span<const ResultColumn> columns) {
  constexpr std::size_t max_small_padding = std::size_t{4} << 20;
  std::size_t padding = 0;
  for (const auto& [name, type] : columns) {
    if (!is_padded(type)) continue;
    if (type.is_array() || !type.has_modifier()) return true;
    padding += type.get_max_length();
  }
  return padding > max_small_padding;
}

void check_result_padding(std::span<const ResultColumn> columns, const RowPage& rows) {
  if (!may_have_large_padding(columns)) return;
  Row row;
  for (std::string_view unread = rows.get_bytes(); !unread.empty();) {
    consume_row(unread, row);
    std::size_t byte_count = 0;
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (is_padded(columns[index].type))
        byte_count += measure_padded_bytes(row[index], columns[index].type);
    }
    check_formatted_size(byte_count);
  }
}

}  // namespace interlock::sql
