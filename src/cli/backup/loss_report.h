#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cli/common/site_client.h"

namespace interlock::cli {

// Write batches, by site and transaction.
using PreparedWrites = absl::btree_map<SiteId, absl::btree_map<TransactionId, std::string>>;

struct LossReportOptions {
  SiteSet sites;
  absl::btree_set<SiteId> recovered_sites;
  std::optional<std::filesystem::path> archive_directory;
  PreparedWrites restored_prepares;  // A backup may be the only file that has them.
  // Runs between the polls of a wait, and throws to end it.
  std::function<void()> check_progress = [] {};
};

// Waits until the recovered sites serve, and every site has resolved their in-doubt transactions.
// Then prints what their latest recoveries lost, as docs/backup.md describes. Throws Error.
void print_loss_report(const ClusterEndpoints& endpoints, const LossReportOptions& options);

}  // namespace interlock::cli
