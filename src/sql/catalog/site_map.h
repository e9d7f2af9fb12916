#pragma once

#include <array>
#include <cstdint>

#include "base/id_set.h"
#include "sql/catalog/descriptors.h"

namespace interlock::kv {
struct Topology;
}  // namespace interlock::kv

namespace interlock::sql {

// The sets of sites that SQL depends on. Each is a subset of the previous one.
enum class SiteRole : std::uint8_t {
  catalog,  // It has a copy of the catalog and the replicated tables, which each write must reach.
  rows,     // It may have rows of its own.
  // It alone has its entries of global keys. Otherwise each write of one must also run at its
  // successor, which has a subset of them.
  own_keys,
  inserts,  // It accepts new rows.
};

inline constexpr std::size_t site_role_count = 4;

// The sites of one version of the catalog.
class SiteMap {
 public:
  // The map of a cluster whose sites have never changed.
  explicit SiteMap(SiteId founding_site_count);
  explicit SiteMap(const kv::Topology& topology);

  SiteSet get_sites(SiteRole role) const { return sites_[static_cast<std::size_t>(role)]; }
  SiteSet get_catalog_sites() const { return get_sites(SiteRole::catalog); }
  // Returns the sites that may store rows of `table`.
  SiteSet get_table_sites(const Table& table) const;
  // Returns 0 unless the cluster has one site.
  SiteId find_only_site() const;
  SiteId get_schema_lock_site() const { return get_sites(SiteRole::inserts).get_min(); }

  // Global key entries and advisory locks are assigned to site numbers by formulas that never
  // change. Returns the site that has those of `number`: that site, or once it has no rows, its
  // successor. Returns 0 for a site that is being added.
  SiteId get_serving_site(SiteId number) const;
  SiteId get_successor(SiteId site) const { return successors_[site]; }
  // Returns the modulus for a new formula.
  SiteId get_modulus() const { return get_sites(SiteRole::inserts).get_max(); }
  SiteId get_founding_site_count() const { return founding_site_count_; }

  bool operator==(const SiteMap&) const = default;

 private:
  std::array<SiteSet, site_role_count> sites_;
  std::array<std::uint8_t, max_site_count + 1> successors_{};  // By SiteId.
  SiteId founding_site_count_;
};

// What a transaction has learned about the sites: an entry of its catalog read set.
class SiteReads {
 public:
  bool is_empty() const { return *this == SiteReads(); }
  // Of `examined`, exactly `members` have `role`.
  void add_read(SiteRole role, SiteSet examined, SiteSet members);
  void merge(const SiteReads& other);
  bool holds_in(const SiteMap& map) const;

  bool operator==(const SiteReads&) const = default;

 private:
  std::array<SiteSet, site_role_count> members_;
  std::array<SiteSet, site_role_count> non_members_;
};

// A statement's only access to a SiteMap. It records each answer, so that a change of the sites
// concerns only the transactions whose outcome it could alter. Not thread-safe.
class SiteReader {
 public:
  explicit SiteReader(const SiteMap& map) : map_(map) {}

  // `number` may be any value.
  bool has_site(SiteRole role, std::int64_t number) const;
  SiteSet list_sites(SiteRole role) const;
  // As those of SiteMap.
  SiteSet list_table_sites(const Table& table) const;
  SiteId find_only_site() const;
  // Returns the site with the rows of the partitioned `table` whose site column is `number`, or 0.
  SiteId find_partition_site(const Table& table, std::int64_t number) const;

  // Returns the site at which each write of a global key's entry at `site` must run too, or 0.
  SiteId find_entry_copy_site(SiteId site) const {
    return has_site(SiteRole::own_keys, site) ? SiteId{} : map_.get_successor(site);
  }
  // It is not recorded, so it may only size a limit.
  std::size_t estimate_site_count() const { return map_.get_sites(SiteRole::rows).size(); }

  // Returns the reads since the last call.
  SiteReads take_reads();

 private:
  SiteMap map_;
  mutable SiteReads reads_;
};

}  // namespace interlock::sql
