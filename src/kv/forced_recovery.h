#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.h"
#include "base/ids.h"
#include "base/time.h"
#include "proto/lineage.pb.h"

// What the layers that take part in the repair after a forced recovery share.
namespace interlock::kv {

// Requests wait this long after an election for the repair. Later ones are refused.
inline constexpr Duration repair_timeout = 5s;

// The repair term of a site that was restored from the data of a release which logs no forced
// recovery. Such a site only has its catalog confirmed before it serves.
inline constexpr std::uint64_t unknown_recovery_term = UINT64_MAX;

// From cluster version 4, a site appends this to the version row of a global key's entry table
// while its entries may be incomplete. Every operation on them then fails its version check: at the
// leader, in a snapshot and in a mirror.
inline constexpr std::string_view unrepaired_version_suffix = "!";

inline bool is_unrepaired_version(std::string_view version_row) {
  return version_row.size() == sizeof(std::uint64_t) + unrepaired_version_suffix.size() &&
         version_row.ends_with(unrepaired_version_suffix);
}

// Returns the error of a version check that found `version_row` instead of `expected_row`.
inline Error make_version_error(std::string_view version_row, std::string_view expected_row) {
  if (!is_unrepaired_version(version_row) ||
      version_row.substr(0, sizeof(std::uint64_t)) != expected_row)
    return {error_code::stale_catalog, "a table changed after the statement was planned"};
  Error error(error_code::serialization_failure,
              "after a forced recovery, a global key must be compared with the rows of every site");
  error.hint = "Start all sites.";
  return error;
}

// True if the log of the leader that began at `term_start` lacks `known`, a position of its site.
inline bool lacks_position(const proto::SitePosition& term_start,
                           const proto::SitePosition& known) {
  return term_start.term() == known.term()
             ? term_start.leader_nonce() != known.leader_nonce()
             : term_start.term() > known.term() &&
                   term_start.applied_index() <= known.applied_index();
}

// Returns the last position of `site` that the owner of `lineage` logged before the forced recovery
// of `site` in `recovery_term`. Its term is 0 if there is none.
inline proto::SitePosition get_pre_recovery_position(const proto::SiteLineage& lineage, SiteId site,
                                                     std::uint64_t recovery_term) {
  const int index = static_cast<int>(site - 1);
  if (index < lineage.sites_size() && lineage.sites(index).term() < recovery_term)
    return lineage.sites(index);
  return index < lineage.pre_recovery_sites_size() ? lineage.pre_recovery_sites(index)
                                                   : proto::SitePosition();
}

}  // namespace interlock::kv
