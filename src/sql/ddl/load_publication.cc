#include "sql/ddl/load_publication.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "kv/transaction_service.h"
#include "sql/catalog/pending_change.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/staging_table.h"
#include "sql/execute/range_split.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

class LoadPublication {
 public:
  LoadPublication(SchemaContext& context, StagedLoad& load, LoadMode mode)
      : context_(context), load_(load), mode_(mode), planned_(*load.get_insert().target) {}

  Task<> publish_rows() {
    StatementContext& session = context_.get_session();
    const std::shared_ptr<const Table> staging =
        context_.get_catalog().find_table_by_id(load_.get_staging_table().id);
    // The job has rolled back, and the load is about to learn the reason.
    if (!staging) throw make_load_conflict_error(planned_, "The load has lost its job.");
    if (session.get_site_map() != load_.get_site_map())
      throw_conflict("The sites of the cluster have changed.");
    const Table target = find_target();
    context_.is_load = mode_ != LoadMode::create;
    CatalogChange change = make_publication_change(context_, target, *staging);
    SiteOperations operations = co_await context_.build_change_operations(change);
    co_await load_.validate_watches(session, context_.get_catalog());
    bool has_rows = false;
    if (mode_ == LoadMode::insert) has_rows = co_await lock_rows(target);
    if (has_rows) {
      co_await copy_rows(target, *staging);
      change = {};
      drop_staging_table(context_, *staging, change);
      operations = co_await context_.build_change_operations(change);
    }
    operations.push_back(load_.make_success_operation());
    co_await session.run_operations(std::move(operations), Continuation::more_rounds);
    context_.set_catalog(context_.get_catalog().apply_change(change));
  }

 private:
  [[noreturn]] void throw_conflict(std::string_view reason) {
    Error error = make_load_conflict_error(planned_, reason);
    load_.fail_load(error);
    throw std::move(error);
  }

  // Returns the definition that the rows get.
  Table find_target() {
    const Catalog& catalog = context_.get_catalog();
    if (mode_ == LoadMode::create) {
      const PgQuery__RangeVar& relation = *context_.get_node().create_table_as_stmt->into->rel;
      if (context_.make_relation_name(relation) != planned_.name ||
          context_.has_relation(planned_.name)) {
        throw_conflict("Its name was taken meanwhile.");
      }
      return planned_;
    }
    const std::shared_ptr<const Table> stored = catalog.find_table_by_id(planned_.id);
    // A TRUNCATE may have restarted the sequences whose values the rows have.
    const std::shared_ptr<const Table> first =
        load_.get_start_catalog().find_table_by_id(planned_.id);
    if (!stored || !first || !has_same_definition(*stored, planned_) ||
        stored->get_original_key_space() != first->get_original_key_space())
      throw_conflict("The table was changed meanwhile.");
    Table target = *stored;
    target.original_key_space = stored->get_original_key_space();
    if (mode_ == LoadMode::insert) return target;
    RolePrivileges(catalog, context_.get_role())
        .check_privilege({identify_object(target), privilege::truncate});
    std::vector<std::shared_ptr<const Table>> truncated_tables = {stored};
    add_referencing_tables(context_, truncated_tables, /*cascades=*/false);
    target.original_key_space = {};
    return target;
  }

  // Returns whether `table` has a row.
  Task<bool> lock_rows(const Table& table) {
    StatementContext& session = context_.get_session();
    SiteOperations scans;
    for (const SiteSpan& span : get_row_spans(table, session.get_site_map())) {
      scans.push_back({span.site, make_scan_operation({span.span.begin, span.span.end})});
      scans.back().operation.page_bytes = 1;
    }
    const OperationResults results =
        co_await session.run_operations(std::move(scans), Continuation::more_rounds);
    co_return std::ranges::any_of(results, [](const auto& scan) { return !scan.data().empty(); });
  }

  // A statement that fits into one transaction must not fail because another has loaded rows too.
  Task<> copy_rows(Table target, const Table& staging) {
    const std::size_t site_count =
        target.fixed_site != 0 ? 1
                               : context_.get_session().get_site_map().get_catalog_sites().size();
    if (load_.get_byte_count() > kv::max_transaction_bytes * site_count)
      throw_conflict("The table is no longer empty.");
    std::vector<std::uint32_t> positions;
    for (std::uint32_t position = 0; position < target.columns.size(); ++position) {
      const Column& column = target.columns[position];
      if (!column.is_hidden && !column.generated_value) positions.push_back(position);
    }
    target.triggers.clear();  // They have fired.
    CatalogChange change;
    change.put_table(target);
    const std::shared_ptr<const Catalog> catalog =
        reveal_staging_table(context_.get_catalog().apply_change(change), staging);
    const std::string columns = format_column_names(target, positions);
    std::vector<std::string> tables = {target.name, make_shadow_name(staging.id, false)};
    std::string text =
        fmt::format("INSERT INTO {} {} OVERRIDING SYSTEM VALUE SELECT {} FROM public.{}",
                    catalog->format_qualified_name(target.name),
                    columns.empty() ? "" : "(" + columns + ")", columns, tables[1]);
    Task<StatementResult> insert = context_.run_query(std::move(text), std::move(tables), catalog);
    co_await insert;
  }

  SchemaContext& context_;
  StagedLoad& load_;
  const LoadMode mode_;
  const Table& planned_;
};

}  // namespace

bool is_loadable_table(const Table& table) {
  return !table.pending && !table.is_temporary() &&
         std::ranges::all_of(table.indexes,
                             [](const Index& index) { return index.state == IndexState::ready; });
}

Task<bool> is_table_empty(JobContext& context, const Table& table, SiteMap sites) {
  const proto::Operation split = make_range_split_operation(
      get_key_range(table.get_primary_key().key_space), {1, kv::max_transaction_bytes, 1});
  SiteOperations operations;
  for (const SiteId site : sites.get_catalog_sites()) operations.push_back({site, split});
  const OperationResults results = co_await context.run_transaction(std::move(operations));
  co_return std::ranges::all_of(results, [](const proto::OperationResult& result) {
    return decode_range_split(result).row_count == 0;
  });
}

Task<> publish_load(SchemaContext& context, StagedLoad& load, LoadMode mode) {
  LoadPublication publication(context, load, mode);
  co_await publication.publish_rows();
}

}  // namespace interlock::sql
