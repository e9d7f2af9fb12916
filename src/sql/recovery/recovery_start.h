#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "sql/recovery/recovery_step.h"

// How a recovery finds its sites and its epoch. The tasks throw Error.
namespace interlock::sql {

// The rows of RecoveryRowKind that a site has one of. An absent row is empty.
struct SiteRecoveryRows {
  bool is_recovering() const { return !recorded_term.empty() && recorded_term != completed_term; }

  std::string epoch;
  std::string recorded_term;
  std::string completed_term;
  std::string status;
};

KeyValue make_next_epoch_row(JobContext& context, std::string_view epoch);

struct RecoveryTopology {
  // It has only the newest topology of any site, because the home site may have lost a step.
  Catalog catalog;
  // Its sites whose removal by force has begun. That removal needs the recovering sites to serve.
  SiteSet lost_sites;
};

// It needs every site but the lost ones.
Task<RecoveryTopology> read_newest_topology(LeaderJobContext& context);

// These take no lock.
Task<SiteRecoveryRows> read_home_recovery_rows(JobContext& context);
Task<std::map<SiteId, SiteRecoveryRows>> read_all_recovery_rows(JobContext& context, SiteSet sites);

// Returns the operation with which the home site, which has `rows`, records its loss in `term`.
proto::Operation make_loss_record_operation(JobContext& context, const SiteRecoveryRows& rows,
                                            std::uint64_t term);

// Makes `step` give every site a new epoch, unless one no longer has its `rows`. It sets the
// progress for the first phase.
Task<> start_recovery(RecoveryStep& step, const std::map<SiteId, SiteRecoveryRows>& rows);

}  // namespace interlock::sql
