#pragma once

#include <string>
#include <vector>

#include "sql/ddl/catalog_repair.h"

// What the sites' logs show about the entries that forced recoveries have lost. The tasks need
// every site, and throw Error.
namespace interlock::sql {

// Its row has the term of the last forced recovery after which the site has compared its rows.
std::string make_comparison_key();

// Returns the sites that have lost nothing which the surviving
// log of another site had heard of. A site logs a commit no earlier than the positions of the other
// sites' prepares, so each of these has every surviving write of a replicated table. That needs
// `has_evidence`: cluster version 4, and that every site awaits a repair. Otherwise returns all.
Task<std::vector<SiteId>> list_complete_sites(RepairContext& context, bool has_evidence);

struct LossEvidence {
  // Returns the sites that are not in `truncated_sites`, or all if there is none.
  std::vector<SiteId> list_other_sites(SiteId site_count) const;

  // The sites that have lost entries of which another site has logged a position, and have not yet
  // compared their rows with all sites.
  std::vector<SiteId> truncated_sites;
};

// Needs cluster version 4.
Task<LossEvidence> read_loss_evidence(RepairContext& context);

}  // namespace interlock::sql
