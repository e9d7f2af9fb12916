#include "sql/session/statement_numbers.h"

#include <algorithm>

namespace interlock::sql {

std::shared_ptr<const std::uint64_t> StatementNumbers::allocate_number(bool is_cursor) {
  auto number = std::make_shared<const std::uint64_t>(++last_number_);
  if (!is_cursor) return number;
  std::erase_if(cursor_numbers_, [](const auto& cursor) { return cursor.expired(); });
  cursor_numbers_.push_back(number);
  return number;
}

void StatementNumbers::annotate_writes(SiteOperations& operations,
                                       const std::uint64_t* first_number) {
  std::erase_if(cursor_numbers_, [](const auto& cursor) { return cursor.expired(); });
  has_numbered_writes_ |= first_number != nullptr || !cursor_numbers_.empty();
  if (!has_numbered_writes_) return;
  const bool has_cursor = !cursor_numbers_.empty();
  const std::uint64_t oldest_cursor = has_cursor ? *cursor_numbers_.front().lock() : UINT64_MAX;
  const std::uint64_t newest_cursor = has_cursor ? *cursor_numbers_.back().lock() : 0;
  for (SiteOperation& added : operations) {
    kv::Operation& operation = added.operation;
    // The statement's Execution has annotated only the operations that it has submitted itself.
    std::uint64_t min_number = operation.min_read_statement_number;
    if (min_number == 0) min_number = first_number != nullptr ? *first_number : last_number_ + 1;
    operation.min_read_statement_number = std::min(min_number, oldest_cursor);
    operation.statement_number = std::max(operation.statement_number, newest_cursor);
  }
}

}  // namespace interlock::sql
