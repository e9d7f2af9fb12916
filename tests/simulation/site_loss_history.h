#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "proto/records.pb.h"
#include "simulation/context.h"

namespace interlock::simulation {

// A transaction that inserts its number at each of `sites`.
struct MarkTransaction {
  std::size_t number = 0;
  TransactionId id{};
  std::set<SiteId> sites;
  bool is_acknowledged = false;
  std::set<SiteId> applied_sites;  // Those that have its row at the end.
};

struct SiteLossHistory {
  std::deque<MarkTransaction> transactions;
  // Each site's final log. That of a recovered site lacks the lost entries.
  std::map<SiteId, std::vector<proto::EntryPayload>> logs;
  // Of each recovered site.
  std::map<SiteId, proto::RecoveryPoint> points;
};

// Throws Violation.
void check_site_loss_history(const SiteLossHistory& history, Statistics& statistics);

}  // namespace interlock::simulation
