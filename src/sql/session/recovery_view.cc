#include "sql/session/recovery_view.h"

#include <map>
#include <string>
#include <utility>

#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/recovery/recovery_report.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// A site that has lost its log may lack the reports of earlier recoveries, so this adds those of
// the other sites that answer.
Task<std::vector<Row>> read_recovery_report(Session& session, const VirtualTable& view) {
  co_await session.get_authorization().refresh_privileges();
  if (!session.get_authorization().get_privileges().has_privileges_of(
          predefined_role::read_all_data)) {
    Error error(error_code::insufficient_privilege, "permission denied for view " + view.name);
    error.detail = "It has values of any table, so it needs the privileges of pg_read_all_data.";
    throw std::move(error);
  }
  const kv::TransactionService& transactions = session.get_engine().transactions;
  std::vector<SiteOperations> reads;
  const SiteSet sites = session.get_transaction_catalog().get_site_map().get_catalog_sites();
  for (const SiteId site : sites) {
    reads.emplace_back().push_back(
        {site, make_scan_operation(get_recovery_range(RecoveryRowKind::report_entry))});
  }
  const AutonomousResults results =
      co_await session.get_scheduler().run_autonomous_transactions(std::move(reads));
  if (const auto& own =
          results[(sites & SiteSet::from_count(transactions.get_home_site())).size() - 1];
      !own.has_value())
    throw own.error();
  std::map<std::string, Row> entries;
  for (const auto& result : results) {
    if (!result.has_value()) continue;
    for (const KeyValue& row : decode_scanned_rows(result->front()))
      entries.try_emplace(row.key, decode_report_entry(row));
  }
  std::vector<Row> rows;
  rows.reserve(entries.size());
  for (auto& [key, entry] : entries) rows.push_back(std::move(entry));
  co_return rows;
}

}  // namespace

std::vector<VirtualTableDefinition> define_recovery_views() {
  VirtualTableDefinition view;
  view.name = "interlock_recovery_report";
  view.schema = "pg_catalog";
  view.read = read_recovery_report;
  view.columns = {{"recovery_number", TypeId::bigint},
                  {"entry_number", TypeId::bigint},
                  {"recorded_at", TypeId::timestamptz},
                  {"kind", TypeId::text},
                  {"site", TypeId::integer},
                  {"object_name", TypeId::text},
                  {"recovered_table", TypeId::text},
                  {"detail", TypeId::text}};
  return {std::move(view)};
}

}  // namespace interlock::sql
