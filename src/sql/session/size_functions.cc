#include "sql/session/size_functions.h"

#include <absl/container/flat_hash_map.h>

#include <string>
#include <utility>

#include "kv/site_calls.h"
#include "sql/catalog/keys.h"
#include "sql/parse/relation_name.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"
#include "sql/session/site_views.h"

namespace interlock::sql {

struct ClusterSizes {
  struct Size {
    std::int64_t row_count = 0;
    std::int64_t byte_count = 0;
  };

  std::int64_t sum_bytes(std::span<const Index> indexes,
                         std::optional<std::size_t> site_index = {}) const {
    std::int64_t byte_count = 0;
    for (const Index& index : indexes) {
      for (std::size_t position = 0; position < sites.size(); ++position) {
        if (!site_index || site_index == position)
          byte_count += sizes.at(index.key_space)[position].byte_count;
      }
    }
    return byte_count;
  }

  std::shared_ptr<const Catalog> catalog;
  std::vector<std::int64_t> sites;                         // Those that answered.
  absl::flat_hash_map<KeySpace, std::vector<Size>> sizes;  // In the order of `sites`.
};

namespace {

// A query usually asks for the size of every table, so one round trip fetches all.
Task<std::shared_ptr<const ClusterSizes>> get_cluster_sizes(Session& session) {
  if (const auto& cached = session.get_statement_memo().sizes) co_return cached;
  co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  auto result = std::make_shared<ClusterSizes>();
  result->catalog = session.get_unrecorded_catalog();
  std::vector<KeySpace> key_spaces;
  proto::SiteCall call;
  call.set_name(std::string(kv::site_call::estimate_sizes));
  for (const auto& table : result->catalog->list_cluster_tables()) {
    for (const Index& index : table->indexes) {
      kv::KeyRange range = get_index_range(key_spaces.emplace_back(index.key_space));
      call.add_arguments(std::move(range.begin));
      call.add_arguments(std::move(range.end));
    }
  }
  const std::vector<proto::TextTable> tables = co_await call_all_sites(session, std::move(call));
  for (const proto::TextTable& table : tables) {
    for (int index = 0; index < table.rows_size(); ++index) {
      const proto::TextRow& row = table.rows(index);
      if (index == 0) result->sites.push_back(std::stoll(row.values(0)));
      result->sizes[key_spaces.at(index)].push_back(
          {std::stoll(row.values(1)), std::stoll(row.values(2))});
    }
  }
  co_return session.get_statement_memo().sizes = std::move(result);
}

// The argument is the name or the oid of a relation. The primary key holds a table's rows, so it
// counts as the table.
template <bool counts_rows, bool counts_indexes>
Task<Value> get_relation_size(Session& session, Row arguments) {
  const Value& argument = arguments[0];
  const bool is_name = argument.get_kind() == ValueKind::string;
  if (!is_name && argument.get_kind() != ValueKind::integer) co_return Value();
  const std::shared_ptr<const ClusterSizes> sizes = co_await get_cluster_sizes(session);
  if (is_name) {
    TransactionCatalog& reads = session.get_transaction_catalog();
    reads.record_relation(argument.get_string());
    if (reads.has_prepared_change()) co_await reads.validate_reads();
  }
  const Catalog& catalog = is_name ? *session.get_unrecorded_catalog() : *session.get_catalog();
  std::string name = is_name ? catalog.resolve_text(NameKind::relation, argument.get_string()) : "";
  if (const CatalogObject* object =
          is_name ? nullptr : get_catalog_snapshot(session).find_object(argument.get_integer()))
    name = catalog.make_new_name(object->name);
  for (const auto& [table_name, table] : sizes->catalog->get_tables()) {
    const std::span<const Index> indexes = table->indexes;
    if (table_name == name) {
      co_return Value((counts_rows ? sizes->sum_bytes(indexes.first(1)) : 0) +
                      (counts_indexes ? sizes->sum_bytes(indexes.subspan(1)) : 0));
    }
    for (const Index& index : indexes) {
      if (table->is_internal() || sizes->catalog->make_sibling_name(table_name, index.name) != name)
        continue;
      co_return Value(counts_rows && &index != indexes.data() ? sizes->sum_bytes({&index, 1}) : 0);
    }
  }
  if (!is_name || find_owned_relation(*sizes->catalog, name)) co_return Value(0);
  throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
}

Task<Value> get_database_size(Session& session, Row arguments) {
  if (arguments[0].is_null()) co_return Value();
  const std::shared_ptr<const ClusterSizes> sizes = co_await get_cluster_sizes(session);
  session.get_transaction_catalog().record_whole_catalog();
  const std::string& initial_name = session.get_engine().database_name;
  const bool is_name = arguments[0].get_kind() == ValueKind::string;
  if (!is_name && arguments[0].get_kind() != ValueKind::integer) co_return Value();
  const std::optional<Database> database =
      is_name ? find_database(*sizes->catalog, initial_name, arguments[0].get_string())
              : find_database(*sizes->catalog, initial_name,
                              get_database_id(arguments[0].get_integer()));
  if (!database && is_name) throw_undefined_database(arguments[0].get_string());
  if (!database) co_return Value();
  co_await session.get_authorization().refresh_privileges();
  if (const RolePrivileges privileges = session.get_authorization().get_privileges();
      !privileges.has_privileges_of(predefined_role::read_all_stats))
    privileges.check_privilege({identify_database(*database), privilege::connect});
  std::int64_t byte_count = 0;
  for (const auto& table : sizes->catalog->list_cluster_tables()) {
    if (table->database_id == database->id) byte_count += sizes->sum_bytes(table->indexes);
  }
  co_return Value(byte_count);
}

Task<std::vector<Row>> read_table_sizes(Session& session, const VirtualTable&) {
  const std::shared_ptr<const ClusterSizes> sizes = co_await get_cluster_sizes(session);
  session.get_transaction_catalog().record_whole_catalog();
  std::vector<Row> rows;
  for (std::size_t index = 0; index < sizes->sites.size(); ++index) {
    for (const auto& [name, table] : sizes->catalog->get_tables()) {
      const ClusterSizes::Size size = sizes->sizes.at(table->get_primary_key().key_space)[index];
      rows.push_back(make_row(sizes->sites[index], name, size.row_count, size.byte_count,
                              sizes->sum_bytes(std::span(table->indexes).subspan(1), index)));
    }
  }
  co_return rows;
}

}  // namespace

std::span<const SessionFunctionDefinition> get_size_functions() {
  using enum TypeId;
  static const std::vector<SessionFunctionDefinition> functions = {
      {{"pg_database_size", {any}, bigint, true}, get_database_size},
      {{"pg_indexes_size", {any}, bigint, true}, get_relation_size<false, true>},
      {{"pg_relation_size", {any}, bigint, true}, get_relation_size<true, false>},
      {{"pg_table_size", {any}, bigint, true}, get_relation_size<true, false>},
      {{"pg_total_relation_size", {any}, bigint, true}, get_relation_size<true, true>},
  };
  return functions;
}

std::vector<VirtualTableDefinition> define_size_views() {
  using enum TypeId;
  // clang-format off
  return {{{"interlock_table_sizes",
            {{"site", integer}, {"table_name", text}, {"row_count", bigint},
             {"table_bytes", bigint}, {"index_bytes", bigint}}},
           "pg_catalog", read_table_sizes}};
  // clang-format on
}

}  // namespace interlock::sql
