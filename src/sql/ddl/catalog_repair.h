#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sql/jobs/job_context.h"

// What a site does after a forced recovery. The tasks throw Error.
namespace interlock::sql {

using RepairContext = LeaderJobContext;

// How often the repair of a table's rows has failed, and why. It outlives an attempt, so that one
// table cannot keep the site from serving.
struct RepairFailure {
  static constexpr std::uint32_t max_count = 10;

  void record_error(const Error& error) {
    count = is_transient_failure(error) ? count + 1 : max_count;
    message = error.message;
  }
  bool is_final() const { return count >= max_count; }

  std::uint32_t count = 0;
  std::string message;
  bool is_deferred = false;  // It exceeded the size limit of a transaction with other repairs.
};
using RepairFailures =
    std::map<std::pair<std::uint64_t, SiteId>, RepairFailure>;  // By table id and site.

// Gives every site the newest catalog, and repeats what the lost changes did to rows, in one
// transaction if they fit. A schema change commits at all sites, so they differ only after a forced
// recovery has lost one. No later change can commit then, so each catalog is an ancestor of the
// newest.
//
// An index whose entries a site may lack goes back to the state `building`, without a job. Needs
// every site. Returns messages for the log.
Task<std::vector<std::string>> repair_catalogs(RepairContext& context, RepairFailures& failures);

}  // namespace interlock::sql
