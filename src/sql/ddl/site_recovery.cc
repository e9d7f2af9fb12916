#include "sql/ddl/site_recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "kv/forced_recovery.h"
#include "kv/transaction_service.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/entry_repair.h"
#include "sql/ddl/loss_evidence.h"
#include "sql/ddl/row_repair.h"
#include "sql/ddl/sequence_recovery.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr std::uint32_t max_unpaged_conflict_count = 3;
constexpr std::uint64_t sequences_step_id = 0;  // No table or key space has it.

// Its row has SiteRecovery::divergent_tables_.
std::string make_divergence_key() { return make_recovery_key() + 'd'; }

std::string get_key_prefix(const Table& table) {
  return get_key_range(table.get_primary_key().key_space).begin;
}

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
  const bool is_forced = term_ != kv::unknown_recovery_term;
  std::vector<SiteId> witnesses;  // Whose setval() calls this site repeats.
  bool is_compared = context_.get_site_count() == 1 || catalog.get_version() == 0;
  if (!is_compared) {
    const std::vector<SiteId> sites = co_await list_confirming_sites(context_, catalog);
    if (sites.empty()) co_return;
    is_compared = !is_forced;
    if (is_forced) {
      const bool has_all_sites =
          std::cmp_equal(sites.size() + 1, context_.get_site_count().get_value());
      const std::vector<Source> sources = co_await list_sources(sites);
      LossEvidence evidence;
      if (has_all_sites && context_.get_cluster_version() >= ClusterVersion::v4)
        evidence = co_await read_loss_evidence(context_);
      // The first site to finish becomes the others' source, so it must not keep an older setval().
      // It may, if it has served while the sites with the newer one were unreachable.
      if (has_all_sites &&
          (is_serving || (!sources.empty() && !evidence.truncated_sites.empty()))) {
        witnesses = evidence.list_other_sites(context_.get_site_count());
      } else if (!sources.empty()) {
        witnesses.push_back(sources.front().site);
      } else if (has_all_sites && !catalog.get_sequences().get_all().empty()) {
        witnesses = co_await list_complete_sites(
            context_, context_.get_cluster_version() >= ClusterVersion::v4);
      } else {
        witnesses = sites;
        witnesses.push_back(home_site);
      }
      bool are_origins_compared = true;
      if (is_serving && has_all_sites) {
        Task<bool> step = run_step(
            sequences_step_id, "the setval() calls of the sites that were unreachable",
            [&] { return repeat_setval_calls(catalog, witnesses); }, /*is_required=*/true);
        are_origins_compared = co_await step;
      }
      if (!is_serving && !co_await repair_replicas(catalog, sources, has_all_sites)) co_return;
      is_compared = co_await compare_global_keys(catalog, sites, has_all_sites);
      is_compared = is_compared && are_origins_compared;
    }
  }
  if (is_serving && !is_compared) co_return;

  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  std::vector<std::string> suspended_names;
  if (!is_serving && is_forced) {
    Task<std::vector<std::string>> skip =
        skip_lost_values(*transaction, list_sequences(catalog, context_.get_site_count()),
                         home_site, witnesses, SkippedCounters::all);
    suspended_names = co_await skip;
    const KeyValue divergence{make_divergence_key(), divergent_tables_};
    Task<proto::OperationResult> recording =
        transaction->run_operation(home_site, make_put_operation({divergence}));
    co_await recording;
  }
  if (is_forced) co_await update_suspensions(*transaction, catalog, is_compared);
  if (!is_serving) co_await record_term(*transaction, make_recovery_key());
  if (is_compared) co_await record_term(*transaction, make_comparison_key());
  co_await transaction->commit_writes();
  is_finished_ = is_compared;
  log_suspended_sequences(suspended_names);
}

Task<> SiteRecovery::repeat_setval_calls(const Catalog& catalog,
                                         const std::vector<SiteId>& witnesses) {
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  Task<std::vector<std::string>> skip =
      skip_lost_values(*transaction, list_sequences(catalog, context_.get_site_count()),
                       context_.get_home_site(), witnesses, SkippedCounters::with_new_origin);
  const std::vector<std::string> suspended_names = co_await skip;
  co_await transaction->commit_writes();
  log_suspended_sequences(suspended_names);
}

void SiteRecovery::log_suspended_sequences(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    log_event_(fmt::format(
        R"(the sequence "{}" has too few values to skip those that site {} may have lost. It )"
        "hands out none there until setval()",
        name, context_.get_home_site()));
  }
}

// A site that awaits its own repair may have lost what this one has, so nothing is copied from it.
Task<std::vector<SiteRecovery::Source>> SiteRecovery::list_sources(
    const std::vector<SiteId>& sites) {
  proto::Operation read =
      make_unlocked_scan_operation({make_divergence_key(), make_divergence_key() + '\0'});
  read.set_refuses_waits(true);
  std::vector<SiteOperations> reads;
  for (const SiteId site : sites) reads.emplace_back().push_back({site, read});
  const RoundResults results = co_await context_.run_transactions(std::move(reads));
  std::vector<Source> sources;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const Result<OperationResults>& result = results[index];
    if (result.has_value()) {
      const std::vector<KeyValue> rows = decode_scanned_rows(result->front());
      sources.push_back({sites[index], rows.empty() ? "" : rows.front().value});
    } else if (result.error().code != error_code::lock_not_available) {
      throw result.error();
    }
  }
  co_return sources;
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

// A lost transaction keeps its writes at other sites. So a row there may lack its entry here, and
// an entry there may differ from the rows here. Without all sites, only the latter can be repaired.
Task<bool> SiteRecovery::compare_global_keys(const Catalog& catalog,
                                             const std::vector<SiteId>& other_sites,
                                             bool has_all_sites) {
  bool is_complete = has_all_sites;
  for (const auto& entry : catalog.get_tables()) {
    const Table& table = *entry.second;
    for (const Index& index : table.indexes) {
      if (!index.is_global()) continue;
      const Table& entries = *get_entry_table(catalog, index);
      if (has_all_sites) {
        if (!co_await compare_global_key(catalog, table, index)) is_complete = false;
        continue;
      }
      const auto repair = [&](JobTransaction& transaction) {
        return repair_entries_of_site(transaction, catalog, table, index, context_.get_home_site(),
                                      other_sites);
      };
      Task<bool> step =
          run_step(static_cast<std::uint64_t>(entries.get_primary_key().key_space),
                   fmt::format(R"(the global key "{}" without all sites)", index.name),
                   [&] { return commit_work(repair); });
      co_await step;
    }
  }
  co_return is_complete;
}

// One transaction needs the fewest rounds. But it may exceed its deadline or its size limit, or
// conflict with the clients each time, so pages of adaptive size follow.
Task<bool> SiteRecovery::compare_global_key(const Catalog& catalog, const Table& table,
                                            const Index& index) {
  const std::uint64_t id = get_entry_table_id(index);
  if (finished_ids_.contains(id)) co_return true;
  KeyComparison& comparison = key_comparisons_[id];
  try {
    if (!comparison.is_paged) {
      Task<> repair = commit_work([&](JobTransaction& transaction) {
        return repair_entry_table(transaction, catalog, table, index);
      });
      co_await repair;
    } else {
      do {
        const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
        Task<std::string> repair = repair_entry_page(*transaction, catalog, table, index,
                                                     comparison.last_key, comparison.key_count);
        std::string last_key = co_await repair;
        co_await transaction->commit_writes();
        comparison = {
            .is_paged = true,
            .last_key = std::move(last_key),
            .key_count = std::min(2 * comparison.key_count, KeyComparison::max_key_count)};
      } while (!comparison.last_key.empty());
    }
  } catch (const Error& error) {
    const bool is_conflict =
        is_transient_failure(error) && error.message != kv::make_deadline_error().message;
    if (!comparison.is_paged) {
      if (!is_conflict || ++comparison.failure_count == max_unpaged_conflict_count)
        comparison = {.is_paged = true};
      co_return false;
    }
    comparison.key_count = std::max(comparison.key_count / 4, std::uint32_t{1});
    if (is_conflict || ++comparison.failure_count < RepairFailure::max_count) co_return false;
    log_event_(
        fmt::format(R"(could not repair the global key "{}". Drop it and create it again ({}))",
                    index.name, error.message));
  }
  finished_ids_.insert(id);
  co_return true;
}

// Suspends the entries of the keys that are not compared yet. A comparison resumes them. So does
// its final failure, because a key that is too large to compare cannot be created again either.
Task<> SiteRecovery::update_suspensions(JobTransaction& transaction, const Catalog& catalog,
                                        bool is_compared) {
  if (context_.get_cluster_version() < ClusterVersion::v4) co_return;
  for (const auto& entry : catalog.get_tables()) {
    const Table& entries = *entry.second;
    if (!entries.is_internal()) continue;
    const bool is_suspended = !is_compared && !finished_ids_.contains(entries.id);
    co_await set_entries_suspended(transaction, entries, context_.get_home_site(), is_suspended);
  }
}

// A write commits at every copy, so a source has all that this site has lost. None commits until
// this site serves.
Task<bool> SiteRecovery::repair_replicas(const Catalog& catalog, const std::vector<Source>& sources,
                                         bool has_all_sites) {
  std::vector<SiteId> complete_sites;
  for (const auto& entry : catalog.get_tables()) {
    const Table& table = *entry.second;
    if (!table.is_replicated) continue;
    const auto source = std::ranges::find_if(sources, [&](const Source& candidate) {
      return candidate.divergent_tables.find(get_key_prefix(table)) == std::string::npos;
    });
    if (source == sources.end() && !has_all_sites) co_return false;
    if (source == sources.end() && complete_sites.empty()) {
      complete_sites = co_await list_complete_sites(
          context_, sources.empty() && context_.get_cluster_version() >= ClusterVersion::v4);
    }
    Task<bool> step = run_step(
        table.id, fmt::format(R"(the copy of the replicated table "{}")", table.name),
        [&] {
          return source == sources.end()
                     ? repair_replica(table, complete_sites)
                     : copy_replica(context_, table, source->site, context_.get_home_site(),
                                    SourceState::repaired);
        },
        /*is_required=*/true);
    if (!co_await step) co_return false;
  }
  co_return true;
}

// If the copies of `complete_sites` differ, any may be the only one with a write, so all stay.
Task<> SiteRecovery::repair_replica(const Table& table, const std::vector<SiteId>& complete_sites) {
  const SiteId home_site = context_.get_home_site();
  if (std::ranges::count(complete_sites, home_site) == 0) {
    co_await copy_replica(context_, table, complete_sites.front(), home_site);
    co_return;
  }
  for (const SiteId site : complete_sites) {
    if (site == home_site) continue;
    if (co_await have_equal_replicas(context_, table, home_site, site)) continue;
    divergent_tables_ += get_key_prefix(table);
    log_event_(fmt::format(
        R"(the copies of the replicated table "{}" differ at sites {} and {}, and every site had a )"
        "forced recovery. Save the rows of each site, then truncate the table and fill it again",
        table.name, home_site, site));
    co_return;
  }
}

Task<> SiteRecovery::commit_work(std::function<Task<>(JobTransaction&)> work) {
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  Task<> task = work(*transaction);
  co_await task;
  co_await transaction->commit_writes();
}

Task<bool> SiteRecovery::run_step(std::uint64_t id, std::string description,
                                  std::function<Task<>()> step, bool is_required) {
  if (finished_ids_.contains(id)) co_return true;
  try {
    Task<> work = step();
    co_await work;
  } catch (const Error& error) {
    if (is_required && is_transient_failure(error)) co_return false;
    RepairFailure& failure = failures_[{id, context_.get_home_site()}];
    failure.record_error(error);
    if (!failure.is_final()) co_return false;
    log_event_(fmt::format("could not repair {} ({})", description, failure.message));
  }
  finished_ids_.insert(id);
  co_return true;
}

}  // namespace interlock::sql
