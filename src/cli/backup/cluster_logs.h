#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "cli/common/log_follower.h"
#include "cli/common/site_client.h"
#include "proto/site_loss.pb.h"

namespace interlock::cli {

struct LoggedEntry {
  const proto::LogPosition& position;
  const proto::EntryPayload& payload;
  bool follows_gap = false;  // The entries before this one are no longer available.
  bool is_lost = false;      // The archive has it, but its site has lost it.
};

// Waits at most `max_wait` for `site` to answer. Throws Error.
proto::SiteHistory read_site_history(const ClusterEndpoints& endpoints, SiteId site,
                                     Duration max_wait);

// Reads all that is left of the sites' logs: what an archive has, and what the running sites
// retain. Calls for different sites may run concurrently. Failures are thrown as Error.
class ClusterLogs {
 public:
  using Visitor = absl::FunctionRef<void(const LoggedEntry&)>;

  // `histories` has an element for each site, which is empty if the site is down. The others keep
  // their logs until this object is destroyed. `endpoints` must outlive it.
  ClusterLogs(const ClusterEndpoints& endpoints,
              std::vector<std::optional<proto::SiteHistory>> histories,
              std::optional<std::filesystem::path> archive_directory);
  ClusterLogs(const ClusterLogs&) = delete;
  ClusterLogs& operator=(const ClusterLogs&) = delete;
  ~ClusterLogs();

  // Visits the entries of `site` that have a payload, in order.
  void visit_entries(SiteId site, Visitor visitor) const;
  LogFollower create_follower(SiteId site) const;

 private:
  void check_archived_site(SiteId site, const proto::EntryPayload& entry) const;
  // Returns the position after the last entry that it visited and that is not lost.
  proto::LogPosition visit_archive(SiteId site, Visitor visitor) const;

  const ClusterEndpoints& endpoints_;
  const std::vector<std::optional<proto::SiteHistory>> histories_;
  const std::optional<std::filesystem::path> archive_directory_;
  const std::uint32_t reader_id_ = generate_reader_id();
  std::vector<proto::LogPosition> oldest_positions_;  // Of each running site.
};

}  // namespace interlock::cli
