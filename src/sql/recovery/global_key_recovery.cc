#include <fmt/format.h>

#include <optional>
#include <string>

#include "sql/catalog/global_keys.h"
#include "sql/recovery/global_key_page.h"
#include "sql/recovery/phases.h"

namespace interlock::sql {
namespace {

void report_invalid_key(RecoveryStep& step, const GlobalKey& key, std::string_view cause) {
  step.add_report_entry(
      {.kind = ReportKind::invalid_key,
       .object_name = key.index->name,
       .detail = fmt::format(R"(the global key "{}" of table "{}" is invalid, because {}. Delete )"
                             "the wrong rows, then run REINDEX INDEX",
                             key.index->name, key.table->name, cause)});
}

}  // namespace

Task<bool> recover_global_keys(RecoveryStep& step, std::uint32_t key_count) {
  proto::RecoveryCursor& cursor = step.get_cursor();
  const std::optional<GlobalKey> key = find_next_global_key(step.get_catalog(), cursor.object_id());
  if (!key) co_return true;
  cursor.set_object_id(get_entry_table_id(*key->index));
  DuplicateKeys duplicates = co_await rebuild_entry_page(step, *key, key_count);
  std::uint64_t reported_count = cursor.violation_count();
  for (std::string& description : duplicates.descriptions) {
    if (++reported_count > max_reported_violation_count) break;
    step.add_report_entry({.kind = ReportKind::duplicate_key,
                           .object_name = key->index->name,
                           .detail = std::move(description)});
  }
  cursor.set_violation_count(cursor.violation_count() + duplicates.count);
  // In the page's own transaction, because deleting one of the rows erases the entry of both.
  if (duplicates.count != 0) set_key_state(step, *key, IndexState::invalid);
  if (!cursor.key().empty()) co_return false;

  if (cursor.violation_count() == 0) {
    set_key_state(step, *key, IndexState::ready);
  } else {
    report_invalid_key(step, *key,
                       fmt::format("it has duplicates (value_count={})", cursor.violation_count()));
  }
  step.finish_object(cursor.object_id());
  co_return false;
}

void invalidate_failed_key(RecoveryStep& step, const Error& error) {
  const std::optional<GlobalKey> key =
      find_next_global_key(step.get_catalog(), step.get_cursor().object_id());
  if (!key) return;
  set_key_state(step, *key, IndexState::invalid);
  report_invalid_key(step, *key, fmt::format("its rebuild failed ({})", error.message));
  step.finish_object(get_entry_table_id(*key->index));
}

bool invalidate_next_key(RecoveryStep& step) {
  const std::optional<GlobalKey> key =
      find_next_global_key(step.get_catalog(), step.get_cursor().object_id());
  if (!key) return true;
  set_key_state(step, *key, IndexState::invalid);
  step.finish_object(get_entry_table_id(*key->index));
  return false;
}

}  // namespace interlock::sql
