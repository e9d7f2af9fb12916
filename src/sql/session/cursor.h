#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_budget.h"
#include "base/task.h"
#include "sql/session/pending_statement.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

class Session;

struct CursorOptions {
  bool is_scrollable = false;  // It keeps the rows that it has passed, and so can move backward.
  bool is_holdable = false;    // It outlives its transaction's commit.
  bool pauses_before_rows = false;  // These two are as in StatementDescription.
  bool has_routine_reads = false;
  bool has_locked_rows = false;  // It omits those that the transaction changes before their fetch.
  bool has_statement_number = false;    // It was opened at cluster version 5.
  std::uint64_t first_fetch_count = 0;  // If not 0, the client fetches these rows at once.
  // With which it was planned. Null unless another session's REVOKE can precede one of its calls.
  std::shared_ptr<const Catalog> catalog;
  std::string role;  // That opened it, if it has `catalog`.
};

// What the transaction is about to do. A cursor may have to read all its rows first.
enum class CursorEvent : std::uint8_t { write, schema_change, rename, commit };

// A result that the client reads at its own pace, between other statements. Its statement stays
// suspended after each page, so a cursor usually holds one page. A statement number hides the
// transaction's later writes from it (sql/plan/numbered_statements.h).
//
// The tasks require that no statement is pending. They throw Error, after which the cursor cannot
// be read.
class Cursor {
 public:
  Cursor(Session& session, CursorOptions options);

  // Takes rows of the result. `rest` is the suspended statement, or null after the last rows.
  void add_page(const StatementResult& page, std::unique_ptr<PendingStatement> rest);
  // Takes rows of a statement that runs to its end by itself. Throws Error (53200) if the node
  // lacks the memory, unless `must_succeed`.
  void add_rows(const RowPage& rows, bool must_succeed);
  // Sets the memory of the statement that the next add_page() suspends.
  void set_statement_bytes(std::size_t byte_count) { statement_bytes_ = byte_count; }
  void mark_complete() { is_complete_ = true; }

  bool needs_completion_before(CursorEvent event) const;
  Task<> complete_before(CursorEvent event);
  Task<> run_to_end();
  CursorState get_state() const { return state_; }  // For the statement.
  // The transaction does `event`. Undoing writes counts as a write.
  void record_change(CursorEvent event);
  // Call it for the operations of each round that may write.
  void record_writes(const SiteOperations& operations);
  WriteFootprint take_footprint() { return std::exchange(footprint_, {}); }  // For the statement.
  // Throws the error that follows the rows that it holds, if there is one.
  void report_row_error();

  // Return up to `max_count` rows, which is not 0, after or before the position, and move to the
  // last of them. If there is none, they move past that end of the result.
  Task<RowPage> read_forward(std::uint64_t max_count);
  RowPage read_backward(std::uint64_t max_count);
  // As read_forward(), but only among the rows that it holds.
  RowPage read_buffered_rows(std::uint64_t max_count);
  // The number of the current row, from 1. It is 0 before the first, and 1 more after the last.
  std::uint64_t get_position() const { return position_; }
  bool is_on_row() const { return position_ > 0 && position_ <= get_known_row_count(); }

  bool is_holdable() const { return options_.is_holdable; }
  bool is_closed() const { return is_closed_; }
  void close();

 private:
  std::uint64_t get_known_row_count() const { return dropped_row_count_ + rows_.size(); }
  Task<> fetch_page();
  void reserve_memory(std::size_t row_bytes, bool must_succeed);

  Session& session_;
  CursorOptions options_;
  CursorState state_{.requested_row_count = options_.first_fetch_count};
  std::deque<std::string> rows_;         // Encoded.
  std::uint64_t dropped_row_count_ = 0;  // Those before rows_.
  std::uint64_t position_ = 0;
  std::size_t row_bytes_ = 0;
  std::size_t statement_bytes_ = 0;
  std::shared_ptr<std::size_t> session_bytes_;
  MemoryReservation memory_;
  std::unique_ptr<PendingStatement> statement_;
  std::shared_ptr<const Error> next_row_error_;
  WriteFootprint footprint_;
  TimerQueue::Timer deadline_timer_;
  bool is_complete_ = false;
  bool is_expired_ = false;
  // The rows after this many were computed before a RENAME, although they should see later writes.
  std::uint64_t fetched_count_at_rename_ = UINT64_MAX;
  bool has_outdated_rows_ = false;  // Such a write has happened.
  bool is_closed_ = false;
};

}  // namespace interlock::sql
