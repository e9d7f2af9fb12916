#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sql/ddl/table_editor.h"
#include "sql/execute/program.h"

// The operations that validate a table's existing rows and fill its new indexes.
namespace interlock::sql {

struct SiteSpan {
  SiteId site = 0;
  KeySpan span;
  bool is_chunk = false;  // It had about one chunk of rows when it was split off.
};

// Returns the span of all rows at each site that has rows of `table`.
std::vector<SiteSpan> get_row_spans(const Table& table, const SiteMap& sites);

// Returns the position of the index `key_space` in `table`, or the number of its indexes.
std::uint32_t find_index_position(const Table& table, KeySpace key_space);

// Returns operations whose results have a row if one violates `validation`.
SiteOperations build_validation_operations(const std::shared_ptr<const Table>& table,
                                           const RowValidation& validation, const SiteMap& sites,
                                           Environment& environment);
// Throws `validation.error` if `results` have a row.
void check_validation_results(const RowValidation& validation,
                              std::span<const proto::OperationResult> results);

Program make_backfill_program(const std::shared_ptr<const Table>& table, KeySpace key_space);
// Appends what the backfill of `spans` that returned `results` has left.
void append_remainders(std::span<const SiteSpan> spans, const OperationResults& results,
                       std::vector<SiteSpan>& remainders);

}  // namespace interlock::sql
