#include "sql/session/cursor.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// Bounds what one read copies, and what the client's stream then buffers.
constexpr std::size_t max_read_bytes = std::size_t{256} << 10;

// For the touched pages of a suspended statement's stack.
constexpr std::size_t stack_bytes = std::size_t{64} << 10;
// A session's cursors may always have this much, whatever those of other sessions hold.
constexpr std::size_t guaranteed_session_bytes = std::size_t{1} << 20;

std::size_t estimate_buffer_bytes(const RowPage& rows) {
  return rows.get_bytes().size() + rows.size() * sizeof(std::string);
}

}  // namespace

Cursor::Cursor(Session& session, CursorOptions options)
    : session_(session),
      options_(std::move(options)),
      session_bytes_(session.get_cursor_bytes()),
      memory_(session.get_engine().environment.get_query_resources().get_cursor_memory(),
              session_bytes_.get()) {}

void Cursor::add_page(const StatementResult& page, std::unique_ptr<PendingStatement> rest) {
  statement_bytes_ = rest ? statement_bytes_ + stack_bytes : 0;
  add_rows(page.rows, false);
  next_row_error_ = page.next_row_error;
  statement_ = std::move(rest);
  is_complete_ = statement_ == nullptr;
  deadline_timer_ = {};
  if (is_complete_) return;
  // An idle client must not keep a sort's memory after its transaction has been aborted.
  deadline_timer_ =
      session_.get_engine().timers.start_timer(session_.get_scheduler().get_deadline(), [this] {
        is_expired_ = true;
        statement_.reset();
        statement_bytes_ = 0;
        reserve_memory(row_bytes_, true);
      });
}

// A session must leave a quarter of its own amount free, so the one that holds most fails first.
void Cursor::reserve_memory(std::size_t row_bytes, bool must_succeed) {
  const MemoryBudget& budget =
      session_.get_engine().environment.get_query_resources().get_cursor_memory();
  const std::size_t size = row_bytes + statement_bytes_;
  const std::size_t session_bytes = *session_bytes_ + size - memory_.get_size();
  const std::size_t node_bytes = budget.get_used_bytes() + size - memory_.get_size();
  if (!must_succeed && size > memory_.get_size() && session_bytes > guaranteed_session_bytes &&
      node_bytes + session_bytes / 4 > budget.get_limit()) {
    Error error(error_code::out_of_memory,
                fmt::format("out of memory: the cursors of this session need {} MiB, and all "
                            "cursors of the node share {} MiB",
                            session_bytes >> 20, budget.get_limit() >> 20));
    error.hint =
        "Close cursors, or raise node.query_memory_mib. A cursor holds all its rows if it is "
        "SCROLL or WITH HOLD, or once its transaction changes the schema.";
    throw error;
  }
  memory_.resize(size);
  row_bytes_ = row_bytes;
}

void Cursor::add_rows(const RowPage& rows, bool must_succeed) {
  reserve_memory(row_bytes_ + estimate_buffer_bytes(rows), must_succeed);
  for (std::string_view unread = rows.get_bytes(); !unread.empty();) {
    rows_.emplace_back(consume_encoded_row(unread));
  }
}

Task<> Cursor::fetch_page() {
  if (is_expired_) throw session_.get_scheduler().make_deadline_error();
  if (!statement_) {
    throw Error(error_code::object_not_in_prerequisite_state,
                "a cursor that has failed cannot be run");
  }
  deadline_timer_ = {};
  std::unique_ptr<PendingStatement> statement = std::move(statement_);
  // Its calls run now, so a REVOKE since it was opened applies to them.
  if (options_.catalog) {
    co_await session_.prepare_catalog();
    if (session_.get_engine().catalog_cache.has_prepared_access_change())
      co_await session_.get_authorization().refresh_privileges();
    session_.get_authorization().recheck_plan(
        *statement->get_description().privileges, options_.role, *options_.catalog,
        *session_.apply_search_path(session_.get_transaction_catalog().get_cached()));
  }
  session_.get_scheduler().resume_statement(std::move(statement));
  co_await session_.flush_results();
}

Task<> Cursor::run_to_end() {
  state_.requested_row_count = UINT64_MAX;
  while (!is_complete_) co_await fetch_page();
}

Task<> Cursor::complete_before(CursorEvent event) {
  if (event == CursorEvent::rename && options_.pauses_before_rows)
    fetched_count_at_rename_ = get_known_row_count();
  return run_to_end();
}

void Cursor::record_change(CursorEvent event) {
  ++state_.change_count;
  has_outdated_rows_ |= (event == CursorEvent::write || event == CursorEvent::schema_change) &&
                        fetched_count_at_rename_ < get_known_row_count();
}

// Only the calls of a cursor with `pauses_before_rows` show when its rows are computed.
bool Cursor::needs_completion_before(CursorEvent event) const {
  if (event == CursorEvent::commit) return options_.is_holdable && (statement_ || next_row_error_);
  if (!statement_) return false;
  // The plans of its routines would be stale. Any other change of their tables is refused.
  if (options_.pauses_before_rows)
    return event == CursorEvent::rename && (options_.has_routine_reads || options_.has_locked_rows);
  return event != CursorEvent::write || options_.has_routine_reads ||
         !options_.has_statement_number;
}

void Cursor::record_writes(const SiteOperations& operations) {
  if (!options_.has_locked_rows || !statement_) return;
  for (const SiteOperation& added : operations) footprint_.add_operation(added.operation);
}

void Cursor::report_row_error() {
  if (!next_row_error_) return;
  is_complete_ = false;  // So fetch_page() refuses any further read.
  throw Error(*std::exchange(next_row_error_, nullptr));
}

Task<RowPage> Cursor::read_forward(std::uint64_t max_count) {
  session_.get_scheduler().check_not_canceled();
  if (has_outdated_rows_ && position_ < get_known_row_count() &&
      position_ + std::min<std::uint64_t>(max_count, rows_.size()) > fetched_count_at_rename_) {
    Error error(
        error_code::feature_not_supported,
        "a cursor that locks rows, or whose VOLATILE function reads a table, cannot be fetched "
        "after both a RENAME that affects its tables and a write");
    error.hint = "Fetch all rows before the RENAME, or declare the cursor after it.";
    throw error;
  }
  state_.requested_row_count = max_count;
  while (position_ >= get_known_row_count() && !is_complete_) co_await fetch_page();
  if (position_ >= get_known_row_count()) report_row_error();
  co_return read_buffered_rows(max_count);
}

RowPage Cursor::read_buffered_rows(std::uint64_t max_count) {
  RowPage rows;
  while (position_ < get_known_row_count() && rows.size() < max_count &&
         rows.get_bytes().size() < max_read_bytes) {
    rows.add_encoded_rows(rows_[position_ - dropped_row_count_], 1);
    if (!options_.is_scrollable) {
      rows_.pop_front();
      ++dropped_row_count_;
    }
    ++position_;
  }
  if (!options_.is_scrollable) reserve_memory(row_bytes_ - estimate_buffer_bytes(rows), true);
  if (rows.empty() && is_complete_) position_ = get_known_row_count() + 1;
  return rows;
}

RowPage Cursor::read_backward(std::uint64_t max_count) {
  if (!options_.is_scrollable) {
    Error error(error_code::object_not_in_prerequisite_state, "cursor can only scan forward");
    error.hint = "Declare it with SCROLL option to enable backward scan.";
    throw error;
  }
  RowPage rows;
  while (position_ > 1 && rows.size() < max_count && rows.get_bytes().size() < max_read_bytes) {
    --position_;
    rows.add_encoded_rows(rows_[position_ - 1], 1);
  }
  if (rows.empty()) position_ = 0;
  return rows;
}

void Cursor::close() {
  is_closed_ = true;
  deadline_timer_ = {};
  statement_.reset();
  next_row_error_.reset();
  rows_.clear();
  row_bytes_ = statement_bytes_ = 0;
  memory_.resize(0);
}

}  // namespace interlock::sql
