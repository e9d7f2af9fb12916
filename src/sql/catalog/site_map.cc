#include "sql/catalog/site_map.h"

#include <utility>

namespace interlock::sql {

SiteMap::SiteMap(kv::Topology topology)
    : topology_(std::move(topology)),
      active_sites_(topology_.get_active_sites()),
      catalog_sites_(topology_.get_catalog_sites()),
      draining_sites_(topology_.get_sites(kv::SiteState::draining, kv::SiteState::draining)),
      key_sites_(topology_.get_sites(kv::SiteState::active, kv::SiteState::retired)) {}

SiteSet SiteMap::get_table_sites(const Table& table) const {
  if (table.is_replicated) return catalog_sites_;
  if (table.fixed_site != 0) return {table.fixed_site};
  return table.is_internal() ? active_sites_ | draining_sites_ : active_sites_;
}

}  // namespace interlock::sql
