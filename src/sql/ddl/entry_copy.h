#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "sql/ddl/topology_context.h"

namespace interlock::sql {

// Makes the entries of global keys at a target site equal to those at a source site, in chunks.
//
// Each chunk is a transaction that locks its keys at both sites, and writes only the differences.
// While the source is draining, clients write to both sites, so a chunk stays equal afterwards. The
// target's earlier entries may be arbitrary, such as those of a canceled drain. Progress is only in
// memory: a new object compares the finished chunks again.
class EntryCopy {
 public:
  EntryCopy(TopologyContext& context, std::uint64_t chunk_row_count)
      : context_(context), chunk_row_count_(chunk_row_count) {}

  // Copies a chunk of the entries of `key_sites`. source=0 stands for a site without entries.
  // Returns false if no chunk was left. Throws Error: stale_catalog if the sites have changed.
  Task<bool> copy_next_chunk(const Catalog& catalog, SiteSet key_sites, SiteId source,
                             SiteId target);

 private:
  Task<std::string> copy_chunk(const Table& table, kv::KeyRange range, SiteId source,
                               SiteId target);

  TopologyContext& context_;
  const std::uint64_t chunk_row_count_;
  std::map<std::string, std::string> resume_keys_;  // By the first key of a key site's range.
};

}  // namespace interlock::sql
