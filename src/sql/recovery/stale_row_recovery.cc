#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "kv/write_batch.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/equivalence.h"
#include "sql/expression/evaluator.h"
#include "sql/recovery/index_entries.h"
#include "sql/recovery/phases.h"
#include "sql/recovery/recovered_tables.h"

namespace interlock::sql {
namespace {

// Rows are seldom smaller. A page takes one operation for each of its rows and new unique indexes.
constexpr std::size_t stale_page_bytes_per_row = 25;

bool has_dropped_column(const Table& stale, const Table& table) {
  return !std::ranges::equal(stale.columns, table.columns | std::views::take(stale.columns.size()),
                             {}, &Column::is_hidden, &Column::is_hidden);
}

bool is_new_not_null(const Table& stale, const Table& table, std::size_t position) {
  return table.columns[position].is_not_null &&
         (position >= stale.columns.size() || !stale.columns[position].is_not_null);
}

bool is_new_check(const Table& stale, const CheckConstraint& check) {
  return !check.is_not_valid && std::ranges::none_of(stale.checks, [&](const CheckConstraint& old) {
    return !old.is_not_valid && are_equal_expressions(old.condition, check.condition);
  });
}

bool is_drained_site(RecoveryStep& step, SiteId site, const Table& table) {
  return is_drained(step.get_context().get_site_map(step.get_catalog()), site, table);
}

// One page of the rows that a site wrote under the definition `stale`.
class StalePage {
 public:
  StalePage(RecoveryStep& step, SiteId site, const Table& stale, const Table& table)
      : step_(step), site_(site), stale_(stale), table_(table) {}

  Task<> recover_rows(std::vector<KeyValue> stored_rows) {
    std::vector<CheckedRow> rows;
    rows.reserve(stored_rows.size());
    IndexEntryBuilder builder(table_);
    for (const KeyValue& stored_row : stored_rows) rows.push_back(check_row(builder, stored_row));
    co_await read_unique_entries(rows);

    const bool saves_all = has_dropped_column(stale_, table_);
    const bool may_keep_rows = !is_drained_site(step_, site_, table_);
    std::string writes;
    std::vector<KeyValue> saved_rows;
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const CheckedRow& row = rows[index];
      const bool is_kept = may_keep_rows && row.is_valid &&
                           std::ranges::none_of(row.entries, [&](const Entry& entry) {
                             return belongs_to_other_row(entry);
                           });
      is_kept ? add_entries(row, writes) : erase_row(stored_rows[index].key, row, writes);
      if (saves_all || !is_kept) saved_rows.push_back(std::move(stored_rows[index]));
    }
    if (!writes.empty()) step_.add_operation(site_, make_replication_operation(writes));
    save_rows(step_, stale_, site_, std::move(saved_rows));
  }

 private:
  struct Entry {
    const Index* index = nullptr;
    KeyValue row;
    bool is_missing = false;                    // As may_lack_entries().
    std::vector<kv::KeyRange> conflict_ranges;  // For one entry of a missing exclusion constraint.
  };

  struct CheckedRow {
    bool is_valid = true;  // Apart from duplicates.
    std::vector<Entry> entries;
  };

  CheckedRow check_row(IndexEntryBuilder& builder, const KeyValue& stored_row) {
    const Row& values = builder.decode_row(stored_row);
    CheckedRow row{.is_valid = satisfies_new_constraints(values)};
    for (const Index& index : std::span(table_.indexes).subspan(1)) {
      const bool is_missing = may_lack_entries(stale_, index);
      Result<std::vector<KeyValue>> entries = builder.build_entries(index);
      if (!entries.has_value()) {
        row.is_valid = row.is_valid && !is_missing;
        continue;
      }
      for (KeyValue& entry : *entries)
        row.entries.push_back({&index, std::move(entry), is_missing});
      if (is_missing && !entries->empty())
        row.entries.back().conflict_ranges = list_conflict_ranges(index, values);
    }
    return row;
  }

  bool satisfies_new_constraints(const Row& row) {
    for (std::size_t position = 0; position < row.size(); ++position) {
      if (row[position].is_null() && is_new_not_null(stale_, table_, position)) return false;
    }
    try {
      return std::ranges::all_of(table_.checks, [&](const CheckConstraint& check) {
        if (!is_new_check(stale_, check)) return true;
        const Value outcome =
            evaluate_expression(check.condition, {row, {}, step_.get_context().get_environment()});
        return outcome.is_null() || outcome.is_true();
      });
    } catch (const Error& error) {
      if (error.code == error_code::out_of_memory) throw;
      return false;
    }
  }

  // Only the entries of an index that is new, or being built, can be absent or another row's.
  Task<> read_unique_entries(const std::vector<CheckedRow>& rows) {
    SiteOperations reads;
    for (const CheckedRow& row : rows) {
      for (const Entry& entry : row.entries) {
        for (const kv::KeyRange& range : entry.conflict_ranges) {
          reads.push_back({site_, make_scan_operation(range)});
        }
        if (entry.index->rejects_rows() &&
            (entry.is_missing || entry.index->state == IndexState::building))
          reads.push_back({site_, make_get_operation(entry.row.key)});
      }
    }
    const OperationResults results = co_await step_.run_operations(std::move(reads));
    for (const proto::OperationResult& result : results) {
      for (auto& [key, value] : decode_scanned_rows(result)) unique_entries_[key] = value;
    }
  }

  bool has_other_value(const Entry& entry) const {
    const auto found = unique_entries_.find(entry.row.key);
    return found != unique_entries_.end() && found->second != entry.row.value;
  }

  // A duplicate in an index that is being built makes that build fail instead.
  bool belongs_to_other_row(const Entry& entry) const {
    const auto has_other_row = [&](const kv::KeyRange& range) {
      return std::any_of(unique_entries_.lower_bound(range.begin),
                         unique_entries_.lower_bound(range.end),
                         [&](const auto& other) { return other.second != entry.row.value; });
    };
    return entry.is_missing &&
           (has_other_value(entry) || std::ranges::any_of(entry.conflict_ranges, has_other_row));
  }

  void add_entries(const CheckedRow& row, std::string& writes) {
    for (const Entry& entry : row.entries) {
      if (!entry.is_missing) continue;
      kv::append_write(writes, {kv::WriteKind::put, entry.row.key, entry.row.value});
      if (entry.index->rejects_rows()) unique_entries_[entry.row.key] = entry.row.value;
    }
  }

  void erase_row(const std::string& key, const CheckedRow& row, std::string& writes) {
    kv::append_write(writes, {kv::WriteKind::erase, key, {}});
    for (const Entry& entry : row.entries) {
      if (has_other_value(entry)) continue;
      kv::append_write(writes, {kv::WriteKind::erase, entry.row.key, {}});
      unique_entries_.erase(entry.row.key);
    }
    step_.get_cursor().set_violation_count(step_.get_cursor().violation_count() + 1);
  }

  RecoveryStep& step_;
  const SiteId site_;
  const Table& stale_;
  const Table& table_;
  std::map<std::string, std::string> unique_entries_;  // With the page's own writes.
};

void report_stale_rows(RecoveryStep& step, SiteId site, const Table& stale, const Table& table) {
  const std::string name = find_recovered_table_name(step, site);
  const auto add_entry = [&](std::string detail) {
    step.add_report_entry({ReportKind::saved_rows, site, table.name, name, std::move(detail)});
  };
  if (is_drained_site(step, site, table) && !name.empty()) {
    return add_entry(
        fmt::format(R"(site {} is being retired, and lost the move or deletion of its )"
                    R"(rows of table "{}". They are in {})",
                    site, table.name, name));
  }
  if (has_dropped_column(stale, table) && !name.empty()) {
    add_entry(fmt::format(R"(site {} lost a DROP COLUMN of table "{}". {} has a copy of its )"
                          "earlier rows",
                          site, table.name, name));
  }
  if (const std::uint64_t row_count = step.get_cursor().violation_count(); row_count != 0) {
    add_entry(fmt::format(R"(rows of table "{}" at site {} violated a constraint that the site )"
                          "had lost, and were moved to {} (row_count={})",
                          table.name, site, name, row_count));
  }
}

}  // namespace

bool may_lack_entries(const Table& stale, const Index& index) {
  const auto own = std::ranges::find(stale.indexes, index.key_space, &Index::key_space);
  return index.state != IndexState::building &&
         (own == stale.indexes.end() || own->state == IndexState::building);
}

bool is_drained(const SiteMap& sites, SiteId site, const Table& table) {
  return table.fixed_site == 0 &&
         (sites.get_sites(SiteRole::rows) - sites.get_sites(SiteRole::own_keys)).contains(site);
}

bool needs_row_recovery(const Table& stale, const Table& table) {
  return has_dropped_column(stale, table) ||
         std::ranges::any_of(table.indexes,
                             [&](const Index& index) { return may_lack_entries(stale, index); }) ||
         std::ranges::any_of(
             std::views::iota(std::size_t{0}, table.columns.size()),
             [&](std::size_t position) { return is_new_not_null(stale, table, position); }) ||
         std::ranges::any_of(table.checks, [&](const CheckConstraint& check) {
           return is_new_check(stale, check);
         });
}

Task<bool> recover_stale_rows(RecoveryStep& step, std::uint32_t row_count) {
  proto::RecoveryCursor& cursor = step.get_cursor();
  const std::vector<SiteId> sites =
      cursor.site() == 0 ? step.list_sites() : std::vector<SiteId>{cursor.site()};
  SiteOperations searches;
  for (const SiteId site : sites) {
    searches.push_back(
        {site, make_scan_operation(get_recovery_range(RecoveryRowKind::stale_table))});
    searches.back().operation.page_bytes = 1;
  }
  const OperationResults results = co_await step.run_operations(std::move(searches));
  const auto found = std::ranges::find_if(
      results, [](const proto::OperationResult& result) { return !result.data().empty(); });
  if (found == results.end()) {
    // Only a loss at the cursor's site can remove its row, and then this step does not commit.
    co_return true;
  }
  const SiteId site = sites[found - results.begin()];
  const KeyValue stale_row = decode_scanned_rows(*found).front();
  const Table stale = decode_table(stale_row.value);
  std::string erasure;
  kv::append_write(erasure, {kv::WriteKind::erase, stale_row.key, {}});
  // Clients can drop or rewrite the table only if no site is recovering.
  const std::shared_ptr<const Table> table = step.get_catalog().find_table_by_id(stale.id);
  if (!table || table->get_primary_key().key_space != stale.get_primary_key().key_space) {
    step.add_operation(site, make_replication_operation(erasure));
    cursor.Clear();
    co_return false;
  }
  step.add_table_check(site, *table);

  kv::KeyRange range = get_key_range(table->get_primary_key().key_space);
  range.begin = std::max(range.begin, cursor.key());
  SiteOperations scan;
  scan.push_back({site, make_scan_operation(range)});
  scan.back().operation.page_bytes = stale_page_bytes_per_row * row_count;
  const OperationResults pages = co_await step.run_operations(std::move(scan));
  StalePage page(step, site, stale, *table);
  co_await page.recover_rows(decode_scanned_rows(pages.front()));
  cursor.set_site(site);
  cursor.set_key(pages.front().resume_key());
  if (!cursor.key().empty()) co_return false;

  report_stale_rows(step, site, stale, *table);
  step.add_operation(site, make_replication_operation(erasure));
  cursor.Clear();
  co_return false;
}

}  // namespace interlock::sql
