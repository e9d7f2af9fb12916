#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "sql/catalog/catalog.h"
#include "sql/types/value.h"

// The rows of interlock_recovery_report. Every site stores all of them.
namespace interlock::sql {

// The report lists this many duplicates of one key, and orphans of one foreign key.
inline constexpr std::uint64_t max_reported_violation_count = 100;

enum class ReportKind : std::uint8_t {
  lost_log,
  lost_schema_change,
  saved_rows,
  replicated_copy,
  duplicate_key,
  invalid_key,
  sequence_skipped,
  sequence_suspended,
  serving,
  orphan_row,
  invalid_foreign_key,
  finished,
};

struct ReportEntry {
  ReportKind kind{};
  SiteId site = 0;  // 0 if the entry is about no single site.
  std::string object_name;
  std::string recovered_table;
  std::string detail;  // A sentence that needs no other field.
};

// True if the detail has values of a table's rows, which the log must not have.
bool has_row_values(ReportKind kind);

KeyValue encode_report_entry(std::string_view epoch, std::uint64_t entry_number, std::int64_t time,
                             const ReportEntry& entry);
// Returns the columns of the view. Throws Error.
Row decode_report_entry(const KeyValue& row);

}  // namespace interlock::sql
