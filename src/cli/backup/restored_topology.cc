#include "cli/backup/restored_topology.h"

#include <fmt/ranges.h>

#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "cli/backup/backup_directory.h"
#include "kv/topology_change.h"

namespace interlock::cli {
namespace {

std::string describe_site_state(SiteId id, const kv::Topology::Site& site) {
  if (site.state == kv::SiteState::active) return fmt::to_string(id);
  if (site.state == kv::SiteState::retired)
    return fmt::format("{} (retired, successor={})", id, site.successor);
  return fmt::format("{} ({}, removal_mode={}, successor={})", id, kv::get_state_name(site.state),
                     static_cast<int>(site.removal_mode), site.successor);
}

// Equal texts mean that the same sites store each row and each entry of a global key. It omits the
// last sites if they are joining, or their addition was canceled.
std::string describe_site_states(const kv::Topology& topology) {
  std::vector<std::string> sites;
  SiteId last_id = topology.sites.size();
  for (; last_id > topology.get_founding_site_count(); last_id = last_id - 1) {
    const kv::Topology::Site& site = topology.get_site(last_id);
    const bool is_canceled =
        site.state == kv::SiteState::retired && site.removal_mode == kv::RemovalMode::require_empty;
    if (site.state != kv::SiteState::joining && !is_canceled) break;
  }
  for (const SiteId id : SiteSet::from_count(last_id))
    sites.push_back(describe_site_state(id, topology.get_site(id)));
  return fmt::format("{}", fmt::join(sites, ", "));
}

[[noreturn]] void throw_site_mismatch(const std::string& message) {
  Error error(error_code::invalid_parameter_value, message);
  error.hint = "A new cluster file for a backup comes from `interlock init --backup`.";
  throw std::move(error);
}

void check_site_count(const kv::Topology& source, std::size_t site_count) {
  if (source.get_data_sites().size() == site_count) return;
  throw_site_mismatch(fmt::format("the backup has {} sites, but the cluster has {}",
                                  source.get_data_sites().size(), site_count));
}

}  // namespace

kv::Topology make_restored_topology(const kv::Topology& source, kv::Topology layout) {
  check_site_count(source, layout.sites.size());
  if (source.has_founding_sites()) return layout;
  // A joining site has no data yet.
  kv::Topology topology = source;
  for (const SiteId id : source.get_sites() - source.get_data_sites())
    topology = kv::abandon_site(std::move(topology), id);
  ++topology.epoch;
  topology.survival = layout.survival;
  for (std::size_t index = 0; const SiteId id : source.get_data_sites()) {
    kv::Topology::Site& site = layout.sites[index++];
    const kv::Topology::Site& original = source.get_site(id);
    site.state = original.state;
    site.is_added = original.is_added;
    site.successor = original.successor;
    site.removal_mode = original.removal_mode;
    topology.get_site(id) = std::move(site);
  }
  return topology;
}

void check_backup_sites(const std::filesystem::path& backup_directory,
                        const kv::Topology& configured) {
  const kv::Topology source = read_backup_topology(backup_directory);
  check_site_count(source, configured.get_data_sites().size());
  if (describe_site_states(source) == describe_site_states(configured) &&
      source.get_founding_site_count() == configured.get_founding_site_count())
    return;
  throw_site_mismatch(
      fmt::format("the backup has sites {} of {} founding ones, but the cluster has sites {} of {}",
                  describe_site_states(source), source.get_founding_site_count(),
                  describe_site_states(configured), configured.get_founding_site_count()));
}

void check_replayed_sites(const kv::RowReader& rows, const kv::Topology& configured) {
  std::string row;
  if (!rows.read_row(kv::topology_key, row)) return;
  const std::string sites = describe_site_states(kv::decode_topology(kv::parse_topology(row)));
  if (sites == describe_site_states(configured)) return;
  Error error(error_code::feature_not_supported,
              fmt::format("the sites changed between the backup and --to-time, from {} to {}",
                          describe_site_states(configured), sites));
  error.hint = "Use a backup from after that change, or a time before it.";
  throw std::move(error);
}

}  // namespace interlock::cli
