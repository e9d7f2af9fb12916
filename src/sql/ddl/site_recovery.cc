#include "sql/ddl/site_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/row_repair.h"
#include "sql/ddl/sequence_recovery.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// Its row has the term of the last forced recovery after which the site has compared its rows.
std::string make_comparison_key() { return make_recovery_key() + 'r'; }

// Returns the other sites that have `catalog`, or none if any has another. Every site has prepared
// each committed change, so any other one can tell. The check waits for a change that is in doubt.
Task<std::vector<SiteId>> list_confirming_sites(JobContext& context, const Catalog& catalog) {
  std::vector<SiteOperations> checks;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    checks.emplace_back().push_back(
        {site,
         make_check_operation(make_catalog_version_key(), encode_version(catalog.get_version()))});
  }
  const RoundResults results = co_await context.run_transactions(std::move(checks));
  std::vector<SiteId> sites;
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    const Result<OperationResults>& result = results[site - 1];
    if (!result.has_value() && result.error().code == error_code::stale_catalog)
      co_return std::vector<SiteId>();
    if (result.has_value() && site != context.get_home_site()) sites.push_back(site);
  }
  co_return sites;
}

std::vector<Sequence> list_sequences(const Catalog& catalog, SiteId site_count) {
  std::vector<Sequence> sequences;
  for (const auto& [id, sequence] : catalog.get_sequences().get_all())
    sequences.push_back(resolve_site_count(*sequence, site_count));
  return sequences;
}

}  // namespace

Task<> SiteRecovery::advance_recovery() {
  if (is_finished_) co_return;
  is_finished_ = co_await is_recorded(make_comparison_key());
  if (is_finished_) co_return;
  const bool is_serving = co_await is_recorded(make_recovery_key());

  // A catalog without a version has no table that could lose rows.
  const Catalog catalog = co_await context_.read_home_catalog();
  const SiteId home_site = context_.get_home_site();
  SiteId witness = home_site;
  bool is_compared = context_.get_site_count() == 1 || catalog.get_version() == 0;
  if (!is_compared) {
    const std::vector<SiteId> sites = co_await list_confirming_sites(context_, catalog);
    if (sites.empty()) co_return;
    witness = sites.front();
    if (!is_serving && !co_await copy_replicas(catalog, witness)) co_return;
    if (std::cmp_equal(sites.size() + 1, context_.get_site_count().get_value()))
      is_compared = co_await compare_rows(catalog, witness);
  }
  if (is_serving && !is_compared) co_return;

  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  if (!is_serving) {
    Task<> skip = skip_lost_values(*transaction, list_sequences(catalog, context_.get_site_count()),
                                   home_site, witness);
    co_await skip;
    co_await record_term(*transaction, make_recovery_key());
  }
  if (is_compared) co_await record_term(*transaction, make_comparison_key());
  co_await transaction->commit_writes();
  is_finished_ = is_compared;
}

Task<bool> SiteRecovery::is_recorded(std::string key) {
  SiteOperations read;
  read.push_back({context_.get_home_site(), make_get_operation(key)});
  const OperationResults results = co_await context_.run_transaction(std::move(read));
  co_return std::ranges::count(decode_scanned_rows(results.front()), encode_version(term_),
                               &KeyValue::value) != 0;
}

Task<> SiteRecovery::record_term(JobTransaction& transaction, std::string key) {
  const KeyValue record{std::move(key), encode_version(term_)};
  Task<proto::OperationResult> recording =
      transaction.run_operation(context_.get_home_site(), make_put_operation({record}));
  co_await recording;
}

// A lost transaction keeps its writes at other sites. So a row there may lack its entry here or
// have a value of this site's counter, and an entry there may lack its row here.
Task<bool> SiteRecovery::compare_rows(const Catalog& catalog, SiteId other_site) {
  const SiteId home_site = context_.get_home_site();
  bool is_complete = true;
  for (const auto& entry : catalog.get_tables()) {
    const Table& table = *entry.second;
    for (const Index& index : table.indexes) {
      if (!index.is_global()) continue;
      Task<bool> step = run_step(
          get_entry_table_id(index),
          fmt::format(R"(the global key "{}". Drop it and create it again)", index.name), [&] {
            return commit_work([&](JobTransaction& transaction) {
              return repair_entry_table(transaction, catalog, table, index);
            });
          });
      if (!co_await step) is_complete = false;
    }
  }
  for (const Sequence& sequence : list_sequences(catalog, context_.get_site_count())) {
    if (sequence.get_counter_site(home_site) != home_site) continue;
    Task<bool> step = run_step(
        sequence.id, fmt::format(R"(the sequence "{}". Advance it with setval())", sequence.name),
        [&] {
          return commit_work([&](JobTransaction& transaction) {
            return skip_stored_values(transaction, catalog, sequence, home_site, other_site);
          });
        });
    if (!co_await step) is_complete = false;
  }
  co_return is_complete;
}

// A write commits at every copy, so another site has all that this one has lost. None commits until
// this site serves.
Task<bool> SiteRecovery::copy_replicas(const Catalog& catalog, SiteId other_site) {
  for (const auto& entry : catalog.get_tables()) {
    const Table& table = *entry.second;
    if (!table.is_replicated) continue;
    Task<bool> step = run_step(
        table.id, fmt::format(R"(the copy of the replicated table "{}")", table.name),
        [&] { return copy_replica(context_, table, other_site, context_.get_home_site()); });
    if (!co_await step) co_return false;
  }
  co_return true;
}

Task<> SiteRecovery::commit_work(std::function<Task<>(JobTransaction&)> work) {
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  Task<> task = work(*transaction);
  co_await task;
  co_await transaction->commit_writes();
}

Task<bool> SiteRecovery::run_step(std::uint64_t id, std::string description,
                                  std::function<Task<>()> step) {
  if (finished_ids_.contains(id)) co_return true;
  try {
    Task<> work = step();
    co_await work;
  } catch (const Error& error) {
    RepairFailure& failure = failures_[{id, context_.get_home_site()}];
    failure.record_error(error);
    if (!failure.is_final()) co_return false;
    log_event_(fmt::format("could not repair {} ({})", description, failure.message));
  }
  finished_ids_.insert(id);
  co_return true;
}

}  // namespace interlock::sql
