#include "sql/catalog/generated_name.h"

#include <fmt/format.h>

#include <cstddef>

namespace interlock::sql {

std::string join_name(std::string_view table_name, std::string_view column_names,
                      std::string_view suffix) {
  constexpr std::size_t max_identifier_size = 63;
  const std::string_view separator = column_names.empty() ? "" : "_";
  std::size_t table_size = table_name.size();
  std::size_t columns_size = column_names.size();
  while (table_size + separator.size() + columns_size + 1 + suffix.size() > max_identifier_size)
    --(table_size > columns_size ? table_size : columns_size);
  const auto truncate = [](std::string_view text, std::size_t size) {
    while (size < text.size() && (text[size] & 0xc0) == 0x80) --size;  // Inside a character.
    return text.substr(0, size);
  };
  return fmt::format("{}{}{}_{}", truncate(table_name, table_size), separator,
                     truncate(column_names, columns_size), suffix);
}

}  // namespace interlock::sql
