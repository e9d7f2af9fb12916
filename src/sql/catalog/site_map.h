#pragma once

#include <cstdint>

#include "base/id_set.h"
#include "kv/topology.h"
#include "sql/catalog/descriptors.h"

namespace interlock::sql {

// Which sites store the rows of each table at one epoch of the topology. Immutable.
//
// A step of the topology that changes a result for a table also changes that table's version
// (sql/ddl/site_change.h). So a gateway may use an outdated SiteMap, provided that every outcome
// that it derives for a table, such as "no site has this row", includes an operation on that table.
class SiteMap {
 public:
  explicit SiteMap(kv::Topology topology = {});

  const kv::Topology& get_topology() const { return topology_; }
  // As those of kv::Topology, in constant time.
  SiteSet get_active_sites() const { return active_sites_; }
  SiteSet get_catalog_sites() const { return catalog_sites_; }
  bool is_active(std::int64_t site) const { return contains_value(active_sites_, site); }
  // Returns the modulus of a new sequence or global key. It never includes a site that is being
  // added, because that addition may be canceled.
  SiteId get_modulus() const { return active_sites_.get_max(); }

  // Returns the sites that may store rows of `table`.
  SiteSet get_table_sites(const Table& table) const;
  // Returns the values of the site column of the partitioned `table` for which it may have rows.
  SiteSet get_site_values(const Table& table) const {
    return table.is_internal() ? key_sites_ : active_sites_;
  }
  // Returns the site of the rows of the partitioned `table` whose site column is `value`, or 0.
  SiteId find_partition_site(const Table& table, std::int64_t value) const {
    if (!contains_value(get_site_values(table), value)) return 0;
    const auto site = static_cast<SiteId>(value);
    return active_sites_.contains(site) ? site : topology_.get_serving_site(site);
  }
  // As find_partition_site() for any table, in a session of `home_site`. A NULL selects
  // `home_site`, which reports the NOT NULL violation.
  SiteId find_row_site(const Table& table, const Value& value, SiteId home_site) const {
    if (table.fixed_site != 0) return table.get_only_site(home_site);
    return value.is_null() ? home_site : find_partition_site(table, value.get_integer());
  }

  // Returns the successor of `site` if that is draining, and otherwise 0. Each write to an entry of
  // a global key at `site` must also run there.
  SiteId find_drain_target(SiteId site) const {
    return draining_sites_.contains(site) ? topology_.get_site(site).successor : SiteId{};
  }

 private:
  static bool contains_value(SiteSet sites, std::int64_t value) {
    return value >= 1 && value <= max_site_count && sites.contains(static_cast<SiteId>(value));
  }

  kv::Topology topology_;
  SiteSet active_sites_;
  SiteSet catalog_sites_;
  SiteSet draining_sites_;
  SiteSet key_sites_;
};

}  // namespace interlock::sql
