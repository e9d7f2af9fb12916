#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/operators/operator.h"
#include "sql/plan/statement_context.h"

// A statement sees the writes of its transaction that precede its start. If one of its reads can
// follow a later write (sql/rewrite/statement_visibility.h), it takes a number when it starts. The
// read has that as its proto::Operation::read_statement_number. Each write has the number of the
// newest such statement that may still read, and its site then keeps the earlier state of the row.
namespace interlock::sql {

class Execution;

// Those of one Execution, by logical::Scan::statement_index.
class NumberedStatements {
 public:
  struct Entry {
    std::uint64_t number = 0;
    std::uint64_t initial_write_count = 0;
    bool may_read = false;
  };

  // For a query without a write. Its number, and those of its routines' statements, also apply to
  // the writes of the session's later statements.
  void begin_cursor(Execution& execution);
  void begin_statement(Execution& execution, std::uint32_t index);
  void end_statement(std::uint32_t index) { statements_[index].may_read = false; }

  // Sets the statement_number and min_read_statement_number of `operations`, which may write.
  void annotate_writes(SiteOperations& operations) const;
  std::uint64_t get_number(std::uint32_t index) const { return statements_.at(index).number; }
  // Returns 0 if the read needs no number. Throws Error.
  std::uint64_t get_read_number(const Execution& execution,
                                std::optional<std::uint32_t> index) const;

  bool has_reader() const;

  // The plan of each late statement has its own indexes. Its `entries` count for writes until they
  // are removed, and swap_entries() makes them the current ones or restores those.
  void add_entries(const std::vector<Entry>& entries) { other_entries_.push_back(&entries); }
  void remove_entries(const std::vector<Entry>& entries) { std::erase(other_entries_, &entries); }
  void swap_entries(std::vector<Entry>& entries) { statements_.swap(entries); }

 private:
  void visit_entries(absl::FunctionRef<void(const Entry&)> visitor) const;

  std::vector<Entry> statements_;
  std::vector<const std::vector<Entry>*> other_entries_;
  bool is_cursor_ = false;
};

// Gives `statement` a new number each time that it starts.
OperatorPointer add_statement_number(OperatorPointer statement, std::uint32_t index);

}  // namespace interlock::sql
