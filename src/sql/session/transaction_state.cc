#include "sql/session/transaction_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "sql/session/notifications.h"
#include "sql/session/session_load.h"

namespace interlock::sql {
namespace {

// Some drivers set a savepoint before each statement, and release none.
constexpr std::size_t max_savepoint_count = 100'000;
constexpr std::size_t max_settings_snapshot_count = 1000;

}  // namespace

bool TransactionState::open_transaction() { return !std::exchange(is_open_, true); }

void TransactionState::open_block() {
  status_ = TransactionStatus::in_block;
  scheduler_.start_deadline();
}

void TransactionState::roll_back() {
  scheduler_.abort();
  end_transaction(false);
}

void TransactionState::chain_transaction(bool is_committed) {
  end_transaction(is_committed);
  is_open_ = true;
  statement_count_ = 1;
}

void TransactionState::fail(const Error& error) {
  // A savepoint follows the load, so its rows stay published.
  if (load_ && savepoints_.empty()) load_->end_load(error);
  truncation_.reset();
  if (status_ == TransactionStatus::idle || scheduler_.is_outcome_unknown()) {
    scheduler_.abort();
    return end_transaction(false);
  }
  status_ = TransactionStatus::failed;
  catalog_.end_attempt();
  catalog_.record_failure(error);
  if (savepoints_.empty()) {
    scheduler_.abort();
    advisory_locks_.release_locks(true);
    schema_guard_.release_lock();
    catalog_.end_transaction();
    discard_temporary_changes();
    const TransactionModes modes = settings_.get_transaction_modes();  // For AND CHAIN.
    settings_.end_transaction(false);
    settings_.set_transaction_modes(modes);
  } else {
    scheduler_.suspend_attempt(error);
    advisory_locks_.roll_back_to_savepoint(savepoints_.back().number);
    settings_.restore_snapshot(savepoints_.back().settings);
  }
}

void TransactionState::restart_attempt() {
  scheduler_.restart();
  catalog_.end_attempt();
  catalog_.discard_undelivered_reads();
  discard_catalogs();
  discard_temporary_changes();
}

void TransactionState::replace_attempt() {
  scheduler_.replace_attempt();
  schema_guard_.release_lock();
  catalog_.end_attempt();
  catalog_.end_batch();  // The load's own changes of the catalog must not outdate its errors.
  catalog_.discard_undelivered_reads();
  discard_catalogs();
  discard_temporary_changes();
}

void TransactionState::discard_catalogs() {
  catalog_.set_changed(nullptr);
  for (Savepoint& savepoint : savepoints_) savepoint.catalog.reset();
}

void TransactionState::discard_temporary_changes() {
  temporary_schema_.end_transaction(false);
  for (Savepoint& savepoint : savepoints_)
    savepoint.temporary_objects = temporary_schema_.get_objects();
}

void TransactionState::end_transaction(bool is_committed) {
  temporary_schema_.end_transaction(is_committed);
  settings_.end_transaction(is_committed);
  scheduler_.release_savepoints();
  close_cursors(0, is_committed);
  status_ = TransactionStatus::idle;
  is_open_ = false;
  statement_count_ = 0;
  ++number_;
  savepoints_.clear();
  deferred_checks_.clear();
  if (notifications_) notifications_->end_transaction(is_committed);
  truncation_.reset();
  load_.reset();
  schema_guard_.end_transaction(is_committed);
  advisory_locks_.release_locks(true);
  catalog_.end_transaction();
}

bool TransactionState::is_long_read() const {
  return settings_.get_transaction_modes().is_deferrable ||
         settings_.get_transaction_timeout() > kv::transaction_timeout;
}

void TransactionState::add_savepoint(std::string_view name) {
  if (savepoints_.size() == max_savepoint_count) {
    throw_error(error_code::program_limit_exceeded, "a transaction can have at most {} savepoints",
                max_savepoint_count);
  }
  std::shared_ptr<const Settings::Snapshot> settings = settings_.take_snapshot();
  std::size_t snapshot_count = 1;
  if (!savepoints_.empty()) {
    const Savepoint& previous = savepoints_.back();
    snapshot_count = previous.settings_snapshot_count + (previous.settings != settings ? 1 : 0);
  }
  if (snapshot_count > max_settings_snapshot_count) {
    throw_error(error_code::program_limit_exceeded,
                "a transaction can have at most {} savepoints with different settings",
                max_settings_snapshot_count);
  }
  savepoints_.push_back({std::string(name), scheduler_.add_savepoint(), statement_count_,
                         settings_.get_transaction_modes(), std::move(settings), snapshot_count,
                         catalog_.get_changed(), temporary_schema_.get_objects()});
  settings_.forbid_read_write_mode();
}

std::vector<TransactionState::Savepoint>::iterator TransactionState::find_savepoint(
    std::string_view name) {
  const auto match =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (match == savepoints_.rend()) {
    throw_error(error_code::invalid_savepoint_specification, "savepoint \"{}\" does not exist",
                name);
  }
  return std::prev(match.base());
}

// As in PostgreSQL, other settings outlive the savepoint, but the transaction's modes do not.
void TransactionState::release_savepoint(std::string_view name) {
  const auto savepoint = find_savepoint(name);
  settings_.set_transaction_modes(savepoint->modes);
  savepoints_.erase(savepoint, savepoints_.end());
  if (savepoints_.empty()) scheduler_.release_savepoints();
}

std::uint64_t TransactionState::roll_back_to_savepoint(std::string_view name) {
  const auto savepoint = find_savepoint(name);
  scheduler_.roll_back_to_savepoint(savepoint->number);
  close_cursors(savepoint->statement_count, false);
  record_change(CursorEvent::write);
  deferred_checks_.restore_modes(savepoint->statement_count);
  savepoints_.erase(std::next(savepoint), savepoints_.end());
  if (!scheduler_.has_schema_lock()) discard_catalogs();
  catalog_.set_changed(savepoint->catalog);
  temporary_schema_.restore_objects(savepoint->temporary_objects);
  settings_.restore_snapshot(savepoint->settings);
  open_block();
  return savepoint->statement_count;
}

void TransactionState::check_cursor_tables(const Catalog& earlier_catalog,
                                           const Catalog& catalog) const {
  for (const OpenCursor& open : cursors_) {
    const std::shared_ptr<Cursor> cursor = open.cursor.lock();
    if (!cursor || cursor->is_closed() || is_cursor_closed_(*cursor)) continue;
    for (const auto& [name, earlier] : earlier_catalog.get_tables()) {
      if (std::ranges::count(open.table_ids, earlier->id) == 0) continue;
      if (!catalog_.get_changed() && !earlier->is_temporary()) continue;
      const auto current = catalog.find_table(name);
      if (current && current->version == earlier->version) continue;
      throw_error(error_code::object_in_use,
                  "cannot change \"{}\" because it is being used by active queries in this session",
                  earlier->name);
    }
  }
}

void TransactionState::add_cursor(const std::shared_ptr<Cursor>& cursor,
                                  std::uint64_t statement_number,
                                  std::vector<std::uint64_t> table_ids,
                                  std::shared_ptr<const Catalog> catalog) {
  std::erase_if(cursors_, [](const OpenCursor& open) { return open.cursor.expired(); });
  cursors_.insert(
      std::ranges::upper_bound(cursors_, statement_number, {}, &OpenCursor::statement_number),
      {cursor, statement_number, std::move(table_ids), std::move(catalog)});
}

std::shared_ptr<Cursor> TransactionState::find_incomplete_cursor(
    CursorEvent event, std::string_view renamed_relation) {
  for (const OpenCursor& open : cursors_) {
    std::shared_ptr<Cursor> cursor = open.cursor.lock();
    if (!cursor || is_cursor_closed_(*cursor) || !cursor->needs_completion_before(event)) continue;
    // A relation of another schema, or with a longer name, only completes more cursors.
    const auto is_renamed = [&](std::uint64_t table_id) {
      const std::shared_ptr<const Table> table = open.catalog->find_table_by_id(table_id);
      return !table || table->name.ends_with(renamed_relation) ||
             table->indexed_table_name.ends_with(renamed_relation) ||
             std::ranges::any_of(table->indexes, [&](const Index& index) {
               return index.name.ends_with(renamed_relation);
             });
    };
    if (renamed_relation.empty() || std::ranges::any_of(open.table_ids, is_renamed)) return cursor;
  }
  return nullptr;
}

void TransactionState::record_change(CursorEvent event) {
  for (const OpenCursor& open : cursors_) {
    if (const std::shared_ptr<Cursor> cursor = open.cursor.lock()) cursor->record_change(event);
  }
}

void TransactionState::record_cursor_writes(const SiteOperations& operations) {
  for (const OpenCursor& open : cursors_) {
    if (const std::shared_ptr<Cursor> cursor = open.cursor.lock())
      cursor->record_writes(operations);
  }
}

void TransactionState::close_cursors(std::uint64_t kept_statement_count, bool is_committed) {
  for (; !cursors_.empty() && cursors_.back().statement_number > kept_statement_count;
       cursors_.pop_back()) {
    const std::shared_ptr<Cursor> cursor = cursors_.back().cursor.lock();
    if (cursor && !(is_committed && cursor->is_holdable())) cursor->close();
  }
}

// ROLLBACK TO leaves the catalog locked, and a reload would then wait for this transaction.
void TransactionState::begin_schema_change(const std::shared_ptr<const Catalog>& catalog) {
  catalog_.begin_change();
  for (Savepoint& savepoint : savepoints_ | std::views::reverse) {
    if (savepoint.catalog) break;
    savepoint.catalog = catalog;
  }
}

}  // namespace interlock::sql
