#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sql/ddl/topology_context.h"

namespace interlock::sql {

// Gives a copying site the older rows of the replicated tables, their indexes and the catalog's
// history, from the home site.
//
// Every write since the site became `copying` reaches it as whole rows. So a key that was copied
// once, under a lock at the home site, stays equal, and the site has no key that the home site
// lacks. TRUNCATE and rewrites draw new key spaces, which are copied in their turn.
//
// Each chunk's transaction also writes the progress at the copying site, so another driver resumes
// there. The tasks throw Error.
class SiteCopy {
 public:
  struct Remainder {
    std::string description;  // For the operator.
    kv::KeyRange range;
    std::shared_ptr<const Table> table;  // Null for the catalog's history.
    // Each site backfills an index from its own rows, so the home site's entries are complete, and
    // can be copied, only once the index is ready.
    bool is_building = false;
  };

  // The changing site of `topology` is `copying`.
  SiteCopy(TopologyContext& context, const kv::Topology& topology);

  Task<> load_progress();
  // Returns nullopt if the site has all that `catalog` needs. Building indexes come last.
  std::optional<Remainder> find_remainder(const Catalog& catalog) const;
  // Copies up to `row_count` leading rows. Fails with stale_catalog if the table or the topology
  // has changed. Returns their number.
  Task<std::uint64_t> copy_chunk(const Remainder& remainder, std::uint64_t row_count);

 private:
  kv::KeyRange skip_copied_keys(kv::KeyRange range) const;

  TopologyContext& context_;
  const SiteId site_;
  const proto::Operation topology_check_;
  std::map<std::string, std::string> resume_keys_;  // By the prefix of their key space.
};

}  // namespace interlock::sql
