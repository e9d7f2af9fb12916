#include "sql/recovery/recovery_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "base/serialization.h"
#include "kv/forced_recovery.h"
#include "kv/lost_site_fence.h"
#include "kv/site_calls.h"
#include "kv/topology.h"
#include "proto/lineage.pb.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/recovery/known_topology.h"

namespace interlock::sql {
namespace {

using Lineages = std::map<SiteId, proto::SiteLineage>;

kv::KeyRange get_site_recovery_range() {
  return get_recovery_range(RecoveryRowKind::epoch, RecoveryRowKind::status);
}

SiteRecoveryRows decode_recovery_rows(const std::vector<KeyValue>& rows) {
  const auto find_row = [&](RecoveryRowKind kind) {
    const auto found = std::ranges::find(rows, make_recovery_key(kind), &KeyValue::key);
    return found == rows.end() ? "" : found->value;
  };
  return {find_row(RecoveryRowKind::epoch), find_row(RecoveryRowKind::recorded_term),
          find_row(RecoveryRowKind::completed_term), find_row(RecoveryRowKind::status)};
}

std::uint64_t get_epoch_number(std::string_view epoch) {
  return load_big_endian(epoch.substr(0, sizeof(std::uint64_t)));
}

KeyValue make_epoch_row(JobContext& context, std::uint64_t number) {
  return {make_recovery_key(RecoveryRowKind::epoch),
          encode_version(number) + encode_version(context.get_environment().draw_random_bits())};
}

Task<proto::SiteLineage> read_lineage(LeaderJobContext& context, SiteId site) {
  proto::SiteCall call;
  call.set_site(site);
  call.set_name(std::string(kv::site_call::read_lineage));
  Task<proto::TextTable> answer = context.call_site(std::move(call));
  const proto::TextTable table = co_await answer;
  proto::SiteLineage lineage;
  if (!parse_message(table.rows(0).values(0), lineage))
    throw_error(error_code::protocol_violation, "the lineage of site {} is malformed", site);
  co_return lineage;
}

Task<Lineages> read_lineages(RecoveryStep& step) {
  Lineages lineages;
  for (const SiteId site : step.list_sites()) {
    proto::SiteLineage lineage = co_await read_lineage(step.get_context(), site);
    lineages[site] = std::move(lineage);
  }
  co_return lineages;
}

// Returns a site that has heard of a log entry which `site` lost in its forced recovery of `term`.
std::optional<SiteId> find_loss_witness(const Lineages& lineages, SiteId site, std::uint64_t term) {
  for (const auto& [witness, lineage] : lineages) {
    const proto::SitePosition known = kv::get_pre_recovery_position(lineage, site, term);
    if (known.term() != 0 &&
        std::ranges::any_of(lineages.at(site).term_starts(), [&](const proto::SitePosition& start) {
          return kv::lacks_position(start, known);
        }))
      return witness;
  }
  return std::nullopt;
}

std::string describe_loss(SiteId site, std::uint64_t term, std::optional<SiteId> witness) {
  if (term == kv::unknown_recovery_term) {
    return fmt::format("site {} was restored from the backup of a release that records no loss",
                       site);
  }
  return witness ? fmt::format("site {} has lost log entries of which site {} had heard (term={})",
                               site, *witness, term)
                 : fmt::format(
                       "site {} may have lost the end of its log, although no site has recorded a "
                       "later position of it (term={})",
                       site, term);
}

}  // namespace

KeyValue make_next_epoch_row(JobContext& context, std::string_view epoch) {
  return make_epoch_row(context, get_epoch_number(epoch) + 1);
}

Task<RecoveryTopology> read_newest_topology(LeaderJobContext& context) {
  Task<proto::Topology> read =
      read_known_topology(make_site_caller(context), context.get_home_site());
  const proto::Topology known = co_await read;
  const kv::Topology topology = kv::decode_topology(known);
  const SiteSet known_sites = SiteMap(topology).get_catalog_sites();
  const proto::SiteLineage lineage = co_await read_lineage(context, context.get_home_site());
  const SiteSet sites = (known_sites & topology.get_sites()) - kv::get_fenced_lost_sites(lineage);
  const auto site_rows =
      co_await context.scan_each_site(sites, get_catalog_range(CatalogRowKind::topology));
  // Rows of a restored backup's source precede all that this cluster has written.
  const auto get_rank = [&](const std::vector<KeyValue>& rows) {
    const proto::Topology stored = kv::parse_topology(rows.empty() ? "" : rows.front().value);
    return std::pair(rows.empty() ? std::nullopt : find_own_epoch(stored, known), stored.epoch());
  };
  Catalog catalog(std::ranges::max(site_rows, {}, get_rank));
  if (context.get_site_map(catalog).get_catalog_sites() != known_sites)
    throw Error(error_code::serialization_failure, "the sites have changed");
  co_return RecoveryTopology{std::move(catalog), known_sites - sites};
}

Task<SiteRecoveryRows> read_home_recovery_rows(JobContext& context) {
  SiteOperations read;
  read.push_back(
      {context.get_home_site(), make_unlocked_scan_operation(get_site_recovery_range())});
  const OperationResults results = co_await context.run_transaction(std::move(read));
  co_return decode_recovery_rows(decode_scanned_rows(results.front()));
}

Task<std::map<SiteId, SiteRecoveryRows>> read_all_recovery_rows(JobContext& context,
                                                                SiteSet sites) {
  const kv::KeyRange range = get_site_recovery_range();

  const std::vector<std::vector<KeyValue>> site_rows =
      co_await context.scan_each_site(sites, range);
  std::map<SiteId, SiteRecoveryRows> rows;
  for (std::size_t index = 0; const SiteId site : sites)
    rows[site] = decode_recovery_rows(site_rows[index++]);
  co_return rows;
}

proto::Operation make_loss_record_operation(JobContext& context, const SiteRecoveryRows& rows,
                                            std::uint64_t term) {
  return make_put_operation(
      {make_epoch_row(context, get_epoch_number(rows.epoch)),
       {make_recovery_key(RecoveryRowKind::recorded_term), encode_version(term)}});
}

Task<> start_recovery(RecoveryStep& step, const std::map<SiteId, SiteRecoveryRows>& rows) {
  const Lineages lineages = co_await read_lineages(step);
  proto::RecoveryProgress& progress = step.get_progress();
  progress.Clear();
  // A site logs a commit no earlier than the positions of the other sites' prepares. So one that
  // has lost nothing of which another has heard has every surviving write to all sites.
  enum class LogState { intact, without_known_loss, truncated };
  std::map<LogState, std::vector<SiteId>> sites_by_state;
  std::uint64_t epoch_number = 0;
  for (const auto& [site, site_rows] : rows) {
    epoch_number = std::max(epoch_number, get_epoch_number(site_rows.epoch));
    step.add_operation(
        site, make_check_operation(make_recovery_key(RecoveryRowKind::epoch), site_rows.epoch));
    step.add_operation(site,
                       make_check_operation(make_recovery_key(RecoveryRowKind::completed_term),
                                            site_rows.completed_term));
    // A site that is being added may lack rows of replicated tables.
    const bool may_be_source = step.get_context()
                                   .get_site_map(step.get_catalog())
                                   .get_sites(SiteRole::rows)
                                   .contains(site);
    if (!site_rows.is_recovering()) {
      if (may_be_source) sites_by_state[LogState::intact].push_back(site);
      continue;
    }
    const std::uint64_t term = load_big_endian(site_rows.recorded_term);
    proto::RecoveryProgress::RecoveringSite& recovering = *progress.add_recovering_sites();
    recovering.set_site(site);
    recovering.set_term(term);
    const std::optional<SiteId> witness = find_loss_witness(lineages, site, term);
    if (may_be_source)
      sites_by_state[witness ? LogState::truncated : LogState::without_known_loss].push_back(site);
    step.add_report_entry(
        {.kind = ReportKind::lost_log, .site = site, .detail = describe_loss(site, term, witness)});
  }
  for (const SiteId site : sites_by_state.begin()->second) progress.add_source_sites(site);
  const KeyValue epoch = make_epoch_row(step.get_context(), epoch_number + 1);
  step.add_put_at_all_sites({epoch});
  progress.set_epoch(epoch.value);
  progress.set_phase(proto::RecoveryProgress::CATALOG);
}

}  // namespace interlock::sql
