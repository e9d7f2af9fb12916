#include "sql/catalog/site_map.h"

#include <utility>

#include "kv/topology.h"

namespace interlock::sql {

SiteMap::SiteMap(SiteId founding_site_count) : founding_site_count_(founding_site_count) {
  sites_.fill(SiteSet::from_count(founding_site_count));
}

SiteMap::SiteMap(const kv::Topology& topology)
    : sites_{topology.get_sites(kv::SiteState::copying, kv::SiteState::draining),
             topology.get_sites(kv::SiteState::active, kv::SiteState::draining),
             topology.get_sites(kv::SiteState::active, kv::SiteState::active),
             topology.get_sites(kv::SiteState::active, kv::SiteState::active)},
      founding_site_count_(topology.get_founding_site_count()) {
  for (const SiteId site : topology.get_sites(kv::SiteState::draining, kv::SiteState::retired)) {
    const kv::Topology::Site& removed = topology.get_site(site);
    successors_[site] = static_cast<std::uint8_t>(removed.successor.get_value());
    if (removed.state == kv::SiteState::draining &&
        removed.removal_mode != kv::RemovalMode::move_keys)
      sites_[static_cast<std::size_t>(SiteRole::own_keys)].insert(site);
  }
}

SiteSet SiteMap::get_table_sites(const Table& table) const {
  if (table.is_replicated) return get_catalog_sites();
  return table.fixed_site != 0 ? SiteSet{table.fixed_site} : get_sites(SiteRole::rows);
}

SiteId SiteMap::find_only_site() const {
  return get_catalog_sites().size() == 1 ? get_catalog_sites().get_min() : SiteId{};
}

SiteId SiteMap::get_serving_site(SiteId number) const {
  while (number != 0 && !get_sites(SiteRole::rows).contains(number)) number = successors_[number];
  return number;
}

void SiteReads::add_read(SiteRole role, SiteSet examined, SiteSet members) {
  const auto index = static_cast<std::size_t>(role);
  members_[index] = members_[index] | (examined & members);
  non_members_[index] = non_members_[index] | (examined - members);
}

void SiteReads::merge(const SiteReads& other) {
  for (std::size_t index = 0; index < site_role_count; ++index) {
    members_[index] = members_[index] | other.members_[index];
    non_members_[index] = non_members_[index] | other.non_members_[index];
  }
}

bool SiteReads::holds_in(const SiteMap& map) const {
  for (std::size_t index = 0; index < site_role_count; ++index) {
    const SiteSet sites = map.get_sites(static_cast<SiteRole>(index));
    if (!(members_[index] - sites).empty() || !(non_members_[index] & sites).empty()) return false;
  }
  return true;
}

bool SiteReader::has_site(SiteRole role, std::int64_t number) const {
  if (number < 1 || number > max_site_count) return false;
  const auto site = static_cast<SiteId>(number);
  reads_.add_read(role, {site}, map_.get_sites(role));
  return map_.get_sites(role).contains(site);
}

SiteSet SiteReader::list_sites(SiteRole role) const {
  reads_.add_read(role, SiteSet::from_count(max_site_count), map_.get_sites(role));
  return map_.get_sites(role);
}

SiteSet SiteReader::list_table_sites(const Table& table) const {
  if (table.is_replicated) return list_sites(SiteRole::catalog);
  return table.fixed_site != 0 ? SiteSet{table.fixed_site} : list_sites(SiteRole::rows);
}

SiteId SiteReader::find_only_site() const {
  list_sites(SiteRole::catalog);
  return map_.find_only_site();
}

SiteId SiteReader::find_partition_site(const Table& table, std::int64_t number) const {
  if (has_site(SiteRole::rows, number)) return static_cast<SiteId>(number);
  if (!table.is_internal() || number < 1 || number > max_site_count) return 0;
  const SiteId site = map_.get_serving_site(static_cast<SiteId>(number));
  return has_site(SiteRole::rows, site) ? site : SiteId{};
}

SiteReads SiteReader::take_reads() { return std::exchange(reads_, {}); }

}  // namespace interlock::sql
