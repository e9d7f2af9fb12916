#include "sql/session/placement_view.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "sql/session/cluster_sessions.h"
#include "sql/session/row_builder.h"
#include "sql/session/session.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

// The entries of a global key count as their table's.
absl::btree_map<std::uint64_t, const Table*> index_tables_by_key_space(const Catalog& catalog) {
  absl::btree_map<std::uint64_t, const Table*> tables;
  for (const auto& [name, table] : catalog.get_tables()) {
    const Table* owner =
        table->is_internal() ? catalog.find_table(table->indexed_table_name).get() : table.get();
    if (owner == nullptr) continue;
    for (const Index& index : table->indexes)
      tables[static_cast<std::uint64_t>(index.key_space)] = owner;
  }
  return tables;
}

void describe_placement(const Catalog& catalog, const Table& table, proto::TableRoundTrips& row) {
  row.set_table_id(table.id);
  row.set_table_name(catalog.format_qualified_name(table.name));
  row.set_fixed_site(table.fixed_site);
  row.set_is_mirrored(table.is_mirrored);
  row.set_is_replicated(table.is_replicated);
}

std::span<const std::uint64_t> get_counts(const proto::TableRoundTrips& row) {
  return {row.counts().data(), static_cast<std::size_t>(row.counts_size())};
}

// A node of another release may have fewer or more causes.
void add_cause_counts(std::span<const std::uint64_t> counts, proto::TableRoundTrips& sum) {
  sum.mutable_counts()->Resize(kv::round_trip_cause_names.size(), 0);
  for (int index = 0; index < std::min<int>(std::ssize(counts), sum.counts_size()); ++index)
    sum.set_counts(index, sum.counts(index) + counts[index]);
}

std::string format_placement(const proto::TableRoundTrips& row) {
  if (row.is_replicated()) return "replicated";
  return (row.fixed_site() != 0 ? fmt::format("site {}", row.fixed_site()) : "site_column") +
         (row.is_mirrored() ? ", mirrored" : "");
}

std::string recommend_statement(const proto::TableRoundTrips& row) {
  using enum kv::RoundTripCause;
  const auto get_count = [&](kv::RoundTripCause cause) {
    return row.counts(static_cast<int>(cause));
  };
  if (row.is_replicated()) return {};
  if (!row.is_mirrored()) {
    if (get_count(not_mirrored) + get_count(read) + get_count(speculation_off) == 0) return {};
    return fmt::format("ALTER TABLE {} SET (mirrored = true)", row.table_name());
  }
  // A node also takes a round trip to learn that a read precedes a write, so a few prove nothing.
  constexpr std::uint64_t min_count = 100;
  if (std::max(get_count(speculation_off), get_count(read)) < min_count) return {};
  return get_count(speculation_off) > get_count(read) ? "SET interlock.speculation = on"
                                                      : "SET interlock.max_staleness = '1s'";
}

Task<std::vector<Row>> read_placement(Session& session, const VirtualTable&) {
  co_await session.get_transaction_catalog().refresh(/*checks_privileges=*/false);
  proto::SessionRequest request;
  request.set_omits_idle_sessions(true);
  request.set_includes_tables(true);
  proto::SessionReport report = co_await survey_sessions(session, request);
  // Another thread's catalog may be older than this session's.
  const std::shared_ptr<const Catalog> catalog = session.get_unrecorded_catalog();
  proto::SessionReport current;
  for (proto::TableRoundTrips& row : *report.mutable_tables()) {
    const std::shared_ptr<const Table> table = catalog->find_table_by_id(row.table_id());
    if (!table || table->database_id != catalog->get_database_id() ||
        table->is_mirrored != row.is_mirrored())
      continue;
    describe_placement(*catalog, *table, row);
    *current.add_tables() = std::move(row);
  }
  std::vector<Row> rows;
  for (const PlacementAdvice& advice : list_placement_advice(current)) {
    rows.push_back(make_row(advice.table_name, advice.placement, advice.round_trip_count,
                            parse_text(advice.causes, TypeId::jsonb, session.get_environment()),
                            make_field_if(!advice.recommendation.empty(), advice.recommendation)));
  }
  co_return rows;
}

}  // namespace

void append_table_round_trips(Engine& engine, proto::SessionReport& report) {
  const std::vector<kv::KeySpaceRoundTrips> entries = engine.transactions.list_round_trips();
  const std::shared_ptr<const Catalog> catalog = engine.catalog_cache.get_catalog();
  if (entries.empty() || !catalog) return;
  absl::btree_map<std::uint64_t, const Table*> tables;
  for (const DatabaseId database : catalog->list_database_ids())
    tables.merge(index_tables_by_key_space(catalog->select_database(database)));
  absl::btree_map<std::uint64_t, proto::TableRoundTrips*> rows;
  for (const kv::KeySpaceRoundTrips& entry : entries) {
    absl::btree_set<std::uint64_t> counted_table_ids;
    for (const std::uint64_t key_space : entry.key_spaces) {
      const auto found = tables.find(key_space);
      if (found == tables.end() || !counted_table_ids.insert(found->second->id).second) continue;
      proto::TableRoundTrips*& row = rows[found->second->id];
      if (row == nullptr) {
        row = report.add_tables();
        const DatabaseId database = found->second->database_id;
        describe_placement(catalog->select_database(database), *found->second, *row);
        row->set_table_name(format_cluster_name(database, row->table_name()));
      }
      add_cause_counts(entry.counts, *row);
    }
  }
}

std::vector<PlacementAdvice> list_placement_advice(const proto::SessionReport& report) {
  absl::btree_map<std::uint64_t, proto::TableRoundTrips> sums;
  for (const proto::TableRoundTrips& row : report.tables()) {
    const auto [sum, is_new] = sums.try_emplace(row.table_id(), row);
    if (is_new) sum->second.clear_counts();
    add_cause_counts(get_counts(row), sum->second);
  }
  std::vector<PlacementAdvice> advice;
  advice.reserve(sums.size());
  for (const auto& [table_id, sum] : sums) {
    advice.push_back({.table_name = sum.table_name(),
                      .placement = format_placement(sum),
                      .round_trip_count = std::reduce(sum.counts().begin(), sum.counts().end()),
                      .causes = kv::format_round_trip_causes(get_counts(sum)),
                      .recommendation = recommend_statement(sum)});
  }
  std::ranges::stable_sort(advice, std::greater(), &PlacementAdvice::round_trip_count);
  return advice;
}

std::vector<VirtualTableDefinition> define_placement_views() {
  using enum TypeId;
  return {{{"interlock_placement",
            {{"table_name", text},
             {"placement", text},
             {"round_trips", bigint},
             {"round_trip_causes", jsonb},
             {"recommendation", text}}},
           "pg_catalog",
           read_placement}};
}

}  // namespace interlock::sql
