#include "sql/ddl/loss_evidence.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/serialization.h"
#include "kv/forced_recovery.h"
#include "kv/site_calls.h"
#include "proto/lineage.pb.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

Task<std::vector<proto::SiteLineage>> read_lineages(RepairContext& context) {
  std::vector<proto::SiteLineage> lineages(context.get_site_count().get_value());
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    proto::SiteCall call;
    call.set_site(site);
    call.set_name(std::string(kv::site_call::read_lineage));
    Task<proto::TextTable> answer = context.call_site(std::move(call));
    const proto::TextTable table = co_await answer;
    if (!parse_message(table.rows(0).values(0), lineages[site - 1]))
      throw_error(error_code::protocol_violation, "the lineage of site {} is malformed", site);
  }
  co_return lineages;
}

// True if the log of the site of `lineage` lacks `known`, a position of that site.
bool has_lost_position(const proto::SiteLineage& lineage, const proto::SitePosition& known) {
  return known.term() != 0 && std::ranges::any_of(lineage.term_starts(), [&](const auto& start) {
           return kv::lacks_position(start, known);
         });
}

}  // namespace

std::string make_comparison_key() { return make_recovery_key() + 'r'; }

Task<std::vector<SiteId>> list_complete_sites(RepairContext& context, bool has_evidence) {
  std::vector<proto::SiteLineage> lineages(context.get_site_count().get_value());
  if (has_evidence) lineages = co_await read_lineages(context);
  std::vector<SiteId> sites;
  for (int index = 0; std::cmp_less(index, lineages.size()); ++index) {
    const auto shows_loss = [&](const proto::SiteLineage& other) {
      return index < other.recovered_sites_size() &&
             has_lost_position(lineages[index], other.recovered_sites(index));
    };
    if (std::ranges::none_of(lineages, shows_loss)) sites.emplace_back(index + 1);
  }
  if (sites.empty()) co_return co_await list_complete_sites(context, /*has_evidence=*/false);
  co_return sites;
}

std::vector<SiteId> LossEvidence::list_other_sites(SiteId site_count) const {
  std::vector<SiteId> sites;
  for (SiteId site = 1; site <= site_count; ++site) {
    if (std::ranges::count(truncated_sites, site) == 0) sites.push_back(site);
  }
  return sites.empty() ? truncated_sites : sites;
}

Task<LossEvidence> read_loss_evidence(RepairContext& context) {
  LossEvidence evidence;
  const std::vector<proto::SiteLineage> lineages = co_await read_lineages(context);
  const kv::KeyRange range{make_comparison_key(), make_comparison_key() + '\0'};
  const std::vector<std::vector<KeyValue>> site_rows = co_await context.scan_each_site(range);
  for (SiteId site = 1; site <= context.get_site_count(); ++site) {
    const proto::SiteLineage& lineage = lineages[site - 1];
    const std::uint64_t term = lineage.repair_term();
    if (term == 0 || term == kv::unknown_recovery_term ||
        std::ranges::count(site_rows[site - 1], encode_version(term), &KeyValue::value) != 0)
      continue;
    const auto shows_loss = [&](const proto::SiteLineage& other) {
      return has_lost_position(lineage, kv::get_pre_recovery_position(other, site, term));
    };
    if (std::ranges::any_of(lineages, shows_loss)) evidence.truncated_sites.push_back(site);
  }
  co_return evidence;
}

}  // namespace interlock::sql
