#include "sql/recovery/orphaned_transactions.h"

#include <fmt/format.h>

#include <string>
#include <utility>

#include "kv/site_calls.h"

namespace interlock::sql {
namespace {

// Returns the first row of the answer.
Task<proto::TextRow> call_for_row(SiteCaller call_site, proto::SiteCall call, SiteId site) {
  call.set_site(site);
  Task<proto::TextTable> answer = call_site(std::move(call));
  const proto::TextTable table = co_await answer;
  co_return table.rows_size() == 0 ? proto::TextRow() : table.rows(0);
}

}  // namespace

Task<bool> resolve_orphaned_transactions(SiteCaller call_site, const kv::Topology& topology,
                                         SiteId fenced_site) {
  const SiteSet sites = list_step_sites(topology, topology) - SiteSet{fenced_site};
  if (fenced_site == 0 && topology.get_sites().size() == topology.sites.size()) co_return true;
  proto::SiteCall listing;
  listing.add_arguments(std::to_string(topology.epoch));
  listing.add_arguments(fmt::to_string(fenced_site));
  proto::SiteCall decision = listing;
  listing.set_name(std::string(kv::site_call::list_orphaned_commits));
  decision.set_name(std::string(kv::site_call::decide_orphaned_transactions));
  bool has_orphan = false;
  for (const SiteId site : sites) {
    Task<proto::TextRow> call = call_for_row(call_site, listing, site);
    const proto::TextRow row = co_await call;
    if (row.values().empty()) co_return false;
    has_orphan = has_orphan || row.values(0) != "0";
    decision.add_arguments(row.values(1));
  }
  for (const SiteId site : has_orphan ? sites : SiteSet()) {
    Task<proto::TextRow> call = call_for_row(call_site, decision, site);
    const proto::TextRow row = co_await call;
    if (row.values().empty()) co_return false;
  }
  co_return true;
}

}  // namespace interlock::sql
