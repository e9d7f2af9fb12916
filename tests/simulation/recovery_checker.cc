#include "simulation/recovery_checker.h"

#include <algorithm>
#include <span>
#include <utility>

#include "sql/catalog/catalog.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/evaluator.h"
#include "sql/plan/global_key_plan.h"

namespace interlock::simulation {
namespace {

using StoredRows = std::map<std::string, std::string>;

StoredRows read_stored_rows(const Process& process, const kv::KeyRange& range) {
  StoredRows rows;
  process.get_row_store().scan_rows(range, kv::ScanOrder::ascending,
                                    [&](std::string_view key, std::string_view row) {
                                      rows.emplace(key, row);
                                      return true;
                                    });
  return rows;
}

sql::Catalog read_stored_catalog(const Process& process) {
  std::vector<sql::KeyValue> rows;
  for (const auto& [key, row] : read_stored_rows(process, sql::get_catalog_range()))
    rows.push_back({key, row});
  return sql::Catalog(rows);
}

// Returns the tokens in the tables of the site's own catalog whose names start with one of
// `prefixes`.
std::set<std::string> read_stored_tokens(const Process& process, SiteId site,
                                         std::initializer_list<std::string_view> prefixes) {
  std::set<std::string> tokens;
  const sql::Catalog catalog = read_stored_catalog(process);
  for (const auto& [name, table] : catalog.get_tables()) {
    if (std::ranges::none_of(prefixes, [&](auto prefix) { return name.starts_with(prefix); }) ||
        (table->get_only_site(site) != 0 && table->get_only_site(site) != site))
      continue;
    for (const auto& [key, row] :
         read_stored_rows(process, sql::get_key_range(table->get_primary_key().key_space))) {
      const std::size_t start = row.find(token_prefix);
      if (start != std::string::npos)
        tokens.insert(row.substr(start, row.find(';', start) - start));
    }
  }
  return tokens;
}

// By the encoded key: the site of its entry, and those of its rows.
using KeySites = std::map<std::string, std::vector<std::int64_t>>;

class TableCheck {
 public:
  TableCheck(const sql::Catalog& catalog, const sql::Table& table)
      : catalog_(catalog), table_(table) {}

  void check_site(const Process& process, SiteId site) {
    std::map<sql::KeySpace, StoredRows> expected_entries;
    for (const auto& [key, row] : decode_rows(process, table_)) {
      check_constraints(site, row);
      for (const sql::Index& index : std::span(table_.indexes).subspan(1)) {
        if (!expected_entries[index.key_space]
                 .emplace(sql::make_index_entry_key(index, row, key),
                          sql::get_index_entry_value(key))
                 .second)
          throw Violation("violated constraint: site {} has a duplicate in {}", site, index.name);
        if (index.is_global())
          row_sites_[index.key_space][encode_global_key(index, row)].push_back(site.get_value());
      }
    }
    for (const sql::Index& index : std::span(table_.indexes).subspan(1)) {
      if (read_stored_rows(process, sql::get_key_range(index.key_space)) !=
          expected_entries[index.key_space])
        throw Violation("wrong index: the entries of {} at site {} differ from the rows",
                        index.name, site);
      if (!index.is_global()) continue;
      for (const auto& [key, entry] :
           decode_rows(process, *sql::get_entry_table(catalog_, index))) {
        entry_sites_[index.key_space]
                    [sql::encode_key_values(std::span(entry).first(entry.size() - 1))]
                        .push_back(entry.back().get_integer());
      }
    }
  }

  // Call it after check_site() for every site.
  void check_global_keys() {
    for (const sql::Index& index : table_.indexes) {
      if (index.state == sql::IndexState::ready &&
          row_sites_[index.key_space] != entry_sites_[index.key_space])
        throw Violation("wrong global key: the entries of {} differ from the rows", index.name);
    }
  }

 private:
  static std::map<std::string, sql::Row> decode_rows(const Process& process,
                                                     const sql::Table& table) {
    const sql::RowCodec codec(table, std::vector<bool>(table.columns.size(), true));
    std::map<std::string, sql::Row> rows;
    for (const auto& [key, encoded] :
         read_stored_rows(process, sql::get_key_range(table.get_primary_key().key_space)))
      codec.decode_row(key, encoded, rows[key] = sql::Row(table.columns.size()));
    return rows;
  }

  static std::string encode_global_key(const sql::Index& index, const sql::Row& row) {
    return sql::encode_key_values(sql::add_key_site(sql::compute_index_values(index, row), index));
  }

  void check_constraints(SiteId site, const sql::Row& row) {
    for (std::size_t position = 0; position < row.size(); ++position) {
      if (table_.columns[position].is_not_null && row[position].is_null()) {
        throw Violation("violated constraint: site {} has NULL in {}.{}", site, table_.name,
                        table_.columns[position].name);
      }
    }
    for (const sql::CheckConstraint& check : table_.checks) {
      const sql::Value outcome = sql::evaluate_expression(check.condition, {row, {}, environment_});
      if (!outcome.is_null() && !outcome.is_true())
        throw Violation("violated constraint: a row at site {} fails {}", site, check.name);
    }
  }

  const sql::Catalog& catalog_;
  const sql::Table& table_;
  sql::Environment environment_;
  std::map<sql::KeySpace, KeySites> row_sites_;
  std::map<sql::KeySpace, KeySites> entry_sites_;
};

}  // namespace

Task<> RecoveryChecker::observe_tokens(TimePoint end_time) {
  for (; context_.get_time() < end_time; co_await context_.sleep_for(200ms)) {
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      const Node* leader = cluster_.find_leader(site);
      // After a crash, the rows may be ahead of the log that the node has applied.
      if (leader == nullptr || !leader->process->get_status().is_serving) continue;
      observed_tokens_[site].merge(read_stored_tokens(*leader->process, site, {""}));
    }
  }
}

void RecoveryChecker::check_stores(std::optional<SiteId> intact_site) {
  std::map<SiteId, const Process*> leaders;
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site)
    leaders[site] = cluster_.find_leader(site)->process.get();
  const auto check_copies = [&](const kv::KeyRange& range, std::string_view violation) {
    for (const auto& [site, process] : leaders) {
      if (read_stored_rows(*process, range) != read_stored_rows(*leaders.at(1), range))
        throw Violation("{} differs at sites 1 and {}", violation, site);
    }
  };
  check_copies(sql::get_catalog_range(), "diverged schema: the catalog");
  const sql::Catalog catalog = read_stored_catalog(*leaders.at(1));
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->is_replicated) {
      check_copies(sql::get_key_range(table->get_primary_key().key_space),
                   "diverged copy: " + name);
    }
    if (name.starts_with("recovered_") || table->is_internal()) continue;
    TableCheck check(catalog, *table);
    for (const auto& [site, process] : leaders) check.check_site(*process, site);
    check.check_global_keys();
  }
  for (const auto& [site, process] : leaders) {
    std::set<std::string> kept = read_stored_tokens(*process, site, {"fares", "notes"});
    if (site != intact_site) kept.merge(read_stored_tokens(*process, site, {"recovered_"}));
    for (const std::string& token : observed_tokens_[site]) {
      if (!kept.contains(token))
        throw Violation("discarded row: site {} had {}, which is in none of its tables", site,
                        token);
    }
    context_.statistics["kept rows checked"] += observed_tokens_[site].size();
  }
}

Task<std::vector<Row>> RecoveryChecker::query_rows(std::string text) {
  for (;; co_await context_.sleep_for(100ms)) {
    Response response = co_await client_.execute_query(text);
    if (response.is_success()) co_return std::move(response.results.back().rows);
    if (!response.error_code.starts_with("40") && !response.error_code.starts_with("08")) {
      throw Violation("wrong state: \"{}\" received {} {}", text, response.error_code,
                      response.error_message);
    }
  }
}

Task<bool> RecoveryChecker::query_condition(std::string text) {
  const std::vector<Row> rows = co_await query_rows("SELECT " + text);
  co_return rows.at(0).at(0) == "t";
}

Task<bool> RecoveryChecker::is_cluster_idle() {
  for (const auto& [address, node] : cluster_.get_nodes()) {
    if (!node.process || !node.process->get_status().recovery.empty()) co_return false;
  }
  // A site that does not answer has no row in these views.
  Task<bool> is_idle = query_condition(fmt::format(
      "(SELECT count(*) = {} FROM interlock_sites WHERE prepared_transactions = 0) AND NOT EXISTS "
      "(SELECT FROM interlock_jobs WHERE end_time IS NULL) AND NOT EXISTS (SELECT FROM pg_index "
      "WHERE NOT indisvalid AND indexrelid <> 'wagons_code_key'::regclass)",
      scenario_.get_site_count()));
  co_return co_await is_idle;
}

Task<> RecoveryChecker::check_and_restore_constraints() {
  const std::vector<Row> kinds =
      co_await query_rows("SELECT kind, count(*) FROM interlock_recovery_report GROUP BY kind");
  for (const Row& row : kinds) context_.statistics["reported: " + row[0]] += std::stoull(row[1]);
  const auto expect_condition = [&](std::string violation, std::string condition) -> Task<> {
    const bool is_true = co_await query_condition(condition);
    if (!is_true) throw Violation("{}: NOT {}", violation, condition);
  };
  const std::string last_report =
      "SELECT FROM interlock_recovery_report WHERE recovery_number = "
      "(SELECT max(recovery_number) FROM interlock_recovery_report)";
  co_await expect_condition(
      "unfinished report",
      fmt::format("EXISTS ({0}) = EXISTS ({0} AND kind = 'finished')", last_report));
  co_await expect_condition(
      "unreported duplicate",
      fmt::format("NOT EXISTS (SELECT FROM wagons GROUP BY code HAVING count(*) > 1 AND NOT EXISTS "
                  "({} AND detail LIKE 'Key (code)=(' || code || ') has rows%'))",
                  last_report));
  const std::string orphans =
      "loads WHERE NOT EXISTS (SELECT FROM wagons WHERE wagons.code + 0 = loads.code)";
  co_await expect_condition(
      "unreported orphan",
      fmt::format("NOT EXISTS (SELECT FROM {0}) OR (EXISTS ({1} AND kind = 'orphan_row') AND "
                  "(SELECT NOT convalidated FROM pg_constraint WHERE conname = 'loads_code_fkey'))",
                  orphans, last_report));
  for (int code = 1; code <= wagon_code_count; ++code) {
    co_await expect_condition("wrong lookup",
                              fmt::format("(SELECT count(*) FROM wagons WHERE code = {0}) = "
                                          "(SELECT count(*) FROM wagons WHERE code + 0 = {0})",
                                          code));
  }

  co_await query_rows(
      "DELETE FROM wagons WHERE (site, id) IN (SELECT a.site, a.id FROM wagons a JOIN wagons b ON "
      "a.code + 0 = b.code + 0 AND a.site > b.site)");
  co_await query_rows("REINDEX INDEX wagons_code_key");
  co_await query_rows("DELETE FROM " + orphans);
  co_await query_rows("ALTER TABLE loads VALIDATE CONSTRAINT loads_code_fkey");
  co_await query_rows(fmt::format(
      "INSERT INTO wagons SELECT 1, -n, n FROM generate_series(1, {}) n ON CONFLICT DO NOTHING",
      wagon_code_count));
  co_await expect_condition("wrong global key",
                            fmt::format("(SELECT count(*) = {} FROM wagons)", wagon_code_count));
}

}  // namespace interlock::simulation
