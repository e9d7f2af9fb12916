#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Issues a session's statement numbers (sql/plan/numbered_statements.h), and tells the sites which
// earlier states of the rows its cursors need.
class StatementNumbers {
 public:
  // A cursor may read for as long as the result exists.
  std::shared_ptr<const std::uint64_t> allocate_number(bool is_cursor);

  // Call it for each round of a statement that writes. `first_number` is the first that this
  // statement has allocated, or null.
  void annotate_writes(SiteOperations& operations, const std::uint64_t* first_number);
  // The attempt has ended, so its sites keep no states.
  void reset_sites() { has_numbered_writes_ = false; }

 private:
  std::uint64_t last_number_ = 0;
  std::vector<std::weak_ptr<const std::uint64_t>> cursor_numbers_;  // In ascending order.
  bool has_numbered_writes_ = false;
};

}  // namespace interlock::sql
