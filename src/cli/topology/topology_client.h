#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "cli/common/sql_connection.h"
#include "cli/topology/change_request.h"
#include "node/config.h"

namespace interlock::cli {

// Changes the topology of a running cluster as its administrator, and prints the progress. It
// keeps a cluster file up to date, and only ever writes a committed topology to it. The cluster
// drives each change, so this process may end at any point. Failures are thrown.
class TopologyClient {
 public:
  // The password is that of the file `password` beside `config_path`, or else libpq's default.
  explicit TopologyClient(const std::filesystem::path& config_path);

  const node::ClusterConfig& get_config() const { return config_; }

  // Writes the cluster's topology to the file. With the authority's key, it first issues the
  // certificates of the nodes that the file lacked.
  void refresh_config();
  // Starts the change, unless it is running or done, and refreshes the file.
  void start_change(const ChangeRequest& request);
  // Refreshes the file until no change runs, and then waits for the nodes to learn the result.
  // There is no timeout: a change may wait for an operator.
  void wait_for_change();
  // As wait_for_change(), but throws if `request` was canceled.
  void finish_change(const ChangeRequest& request);
  // Changes the cluster's survival. With a mode other than none, it then waits until every site is
  // protected.
  void set_survival(kv::Survival survival);
  // Makes `region` the home of `site`, and waits until the site serves there.
  void move_site(SiteId site, kv::RegionId region);

 private:
  // Waits, for a limited time, until the nodes report the file's epoch. It skips those that do not
  // answer, or that do not serve for a reason other than the topology.
  void wait_for_node_epochs();
  // Repeats `sql`, and prints its first value as the progress, until it returns no row.
  // Returns false at `deadline`.
  bool wait_for_empty_result(const std::string& sql, TimePoint deadline = TimePoint::max());
  SqlConnection& get_connection();
  // Repeats `attempt` through other nodes while it fails with a transient error, up to `timeout`.
  void run_with_retries(Duration timeout, const std::function<void()>& attempt);
  void fetch_topology();
  void save_topology(const kv::Topology& topology);
  void check_request(const ChangeRequest& request) const;
  // Prints `line` unless it equals the previous one.
  void print_progress(const std::string& line);

  const std::filesystem::path config_path_;
  node::ClusterConfig config_;
  std::optional<SqlConnection> connection_;
  std::size_t connection_count_ = 0;
  SiteId avoided_site_ = 0;
  SiteId changed_site_ = 0;  // Of the last change that this client saw.
  std::string last_line_;
  std::string last_error_code_;
};

// For the end of a change of the sites.
void print_backup_advice();

}  // namespace interlock::cli
