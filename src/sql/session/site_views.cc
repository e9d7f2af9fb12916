#include "sql/session/site_views.h"

#include <fmt/format.h>

#include <utility>

#include "base/future.h"
#include "kv/site_calls.h"
#include "kv/text_table.h"
#include "sql/session/job_views.h"
#include "sql/session/session.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// Without these rows, a check of all rows would find a cluster protected whose site is down.
void add_silent_sites(Session& session, std::vector<proto::TextTable>& tables) {
  SiteSet silent_sites = session.get_engine().transactions.get_connected_sites();
  for (const proto::TextTable& table : tables)
    silent_sites.erase(std::stoul(table.rows(0).values(0)));
  for (const SiteId site : silent_sites)
    kv::add_text_row(tables.emplace_back(), site, "", "f", "", "", "it does not answer");
}

Task<std::vector<Row>> read_site_view(Session& session, const VirtualTable& view) {
  proto::SiteCall call;
  call.set_name(view.name);
  std::vector<proto::TextTable> tables = co_await call_all_sites(session, std::move(call));
  if (view.name == kv::site_call::read_survival) add_silent_sites(session, tables);
  std::vector<Row> rows;
  std::vector<std::uint64_t> table_ids;
  for (const proto::TextTable& table : tables) {
    for (const proto::TextRow& text_row : table.rows()) {
      table_ids.push_back(text_row.table_id());
      // A site that runs another version may send fewer or more columns.
      Row& row = rows.emplace_back(view.columns.size());
      for (int index = 0; index < std::min<int>(text_row.values_size(), row.size()); ++index) {
        const std::string& text = text_row.values(index);
        if (text.empty()) continue;
        row[index] = parse_text(text, view.columns[index].type, session.get_environment());
      }
    }
  }
  co_await hide_keys(session, view, table_ids, rows);
  localize_table_names(session, view, rows);
  if (view.name == "interlock_jobs") co_await hide_other_users_jobs(session, view, rows);
  co_return rows;
}

}  // namespace

absl::flat_hash_map<std::uint64_t, const Table*> index_tables_by_id(const Catalog& catalog) {
  absl::flat_hash_map<std::uint64_t, const Table*> tables;
  for (const auto& [name, table] : catalog.get_tables()) tables[table->id] = table.get();
  return tables;
}

Task<> hide_keys(Session& session, const VirtualTable& view,
                 std::span<const std::uint64_t> table_ids, std::vector<Row>& rows) {
  const auto find_column = [&](std::string_view name) -> std::size_t {
    return std::ranges::find(view.columns, name, &ResultColumn::name) - view.columns.begin();
  };
  const std::size_t key_index = std::min(find_column("key"), find_column("rows"));
  if (key_index == view.columns.size() || rows.empty()) co_return;
  co_await session.get_authorization().refresh_privileges();
  const RolePrivileges privileges = session.get_authorization().get_privileges();
  if (privileges.has_privileges_of(predefined_role::read_all_stats) ||
      privileges.has_privileges_of(predefined_role::read_all_data))
    co_return;
  const auto tables = index_tables_by_id(*session.get_unrecorded_catalog());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto table = tables.find(table_ids[index]);
    if (table == tables.end() ||
        (privileges.get_privileges(identify_object(*table->second)) & privilege::select) == 0)
      rows[index][key_index] = Value();
  }
}

void localize_table_names(Session& session, const VirtualTable& view, std::vector<Row>& rows) {
  const std::size_t index =
      std::ranges::find(view.columns, "table_name", &ResultColumn::name) - view.columns.begin();
  if (session.get_database().id == initial_database || index == view.columns.size()) return;
  const Catalog initial = session.get_unrecorded_catalog()->select_database(initial_database);
  const std::string own_prefix = format_cluster_name(session.get_database().id, "");
  for (Row& row : rows) {
    if (row[index].is_null()) continue;
    const std::string name = row[index].get_string();
    if (name.starts_with(own_prefix)) {
      row[index] = Value(name.substr(own_prefix.size()));
    } else if (initial.find_table(name)) {
      row[index] = Value(fmt::format("{}/{}", get_database_oid(initial_database), name));
    }
  }
}

Task<proto::TextTable> call_site(Session& session, proto::SiteCall call) {
  Future<Result<proto::TextTable>> answer;
  session.get_engine().transactions.call_site(std::move(call), answer.get_resolver());
  Result<proto::TextTable> result = co_await session.get_scheduler().wait_for_event(answer);
  if (!result.has_value()) throw result.error();
  co_return std::move(*result);
}

Task<std::vector<proto::TextTable>> call_all_sites(Session& session, proto::SiteCall call) {
  kv::TransactionService& transactions = session.get_engine().transactions;
  const SiteSet sites = transactions.get_connected_sites();
  std::vector<Future<Result<proto::TextTable>>> answers(sites.get_max());
  for (const SiteId site : sites) {
    call.set_site(site);
    transactions.call_site(call, answers[site - 1].get_resolver());
  }
  std::vector<proto::TextTable> tables;
  for (const SiteId site : sites) {
    Result<proto::TextTable> result =
        co_await session.get_scheduler().wait_for_event(answers[site - 1]);
    if (result.has_value()) {
      tables.push_back(std::move(*result));
    } else {
      session.send_notice(NoticeLevel::warning,
                          Error(error_code::warning, fmt::format("site {} was skipped: {}", site,
                                                                 result.error().message)));
    }
  }
  co_return tables;
}

std::vector<VirtualTableDefinition> define_site_views() {
  std::vector<VirtualTableDefinition> tables;
  for (const kv::SystemView& view : kv::get_system_views()) {
    VirtualTableDefinition& table = tables.emplace_back();
    table.name = view.name;
    table.schema = "pg_catalog";
    table.read = read_site_view;
    for (const kv::ViewColumn& column : view.columns) {
      table.columns.push_back({std::string(column.name), *find_type_by_name(column.type_name)});
    }
  }
  return tables;
}

}  // namespace interlock::sql
