#include "cli/topology/topology_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/common/cluster_directory.h"
#include "cli/common/connection_string.h"
#include "cli/common/directory_lock.h"
#include "cli/common/node_health.h"
#include "kv/survival.h"
#include "net/certificates.h"
#include "net/event_loop.h"

namespace interlock::cli {
namespace {

constexpr Duration response_timeout = 20s;
constexpr Duration retry_timeout = 30s;
constexpr Duration propagation_timeout = 10s;
constexpr Duration poll_interval = 100ms;
constexpr Duration move_request_interval = 15s;
constexpr Duration max_backoff = 2s;
constexpr Duration progress_interval = 1s;

bool has_authority_key(const node::ClusterConfig& config) {
  return exists(net::get_authority_paths(config.certificate_directory).private_key);
}

std::string describe_site(const kv::Topology& topology, SiteId site) {
  if (const kv::SiteState state = topology.get_site(site).state; state != kv::SiteState::active)
    return fmt::format("Site {} is {}", site, kv::get_state_name(state));
  return fmt::format("Site {} has {}", site, topology.get_site(site).describe_nodes());
}

// The cluster cannot tell a lost site from one that is partitioned, or has no leader.
void check_site_stopped(const node::ClusterConfig& config, SiteId site) {
  std::vector<NodeAddress> addresses = config.list_nodes();
  std::erase_if(addresses, [&](NodeAddress address) { return address.site != site; });
  for (const NodeHealth& health : fetch_health(config, addresses)) {
    if (!health.is_reachable()) continue;
    Error error(
        error_code::object_in_use,
        fmt::format("site {} is running, so it is not removed by force: its node {} answers", site,
                    health.address.node));
    error.hint =
        "Remove it without --force, which keeps its rows. To discard them, stop all of its nodes "
        "first.";
    throw std::move(error);
  }
}

}  // namespace

TopologyClient::TopologyClient(const std::filesystem::path& config_path)
    : config_path_(absolute(config_path)), config_(node::load_config(config_path)) {}

void TopologyClient::refresh_config() {
  run_with_retries(retry_timeout, [this] { fetch_topology(); });
}

void TopologyClient::start_change(const ChangeRequest& request) {
  avoided_site_ = request.site;
  connection_.reset();
  // If the file has the result already, this is no repetition of an interrupted command.
  if (request.has_result(config_.topology)) check_request(request);
  std::optional<std::uint64_t> started_epoch;
  run_with_retries(retry_timeout, [&] {
    // An earlier attempt or command may have committed without learning it.
    for (fetch_topology(); !request.is_accepted(config_.topology);) {
      check_request(request);
      const std::uint64_t expected_epoch = config_.topology.epoch;
      std::vector<std::string> parameters = request.parameters;
      parameters.insert(parameters.begin(), std::to_string(expected_epoch));
      try {
        started_epoch = std::stoull(get_connection().execute(request.sql, parameters).at(0).at(0));
        return;
      } catch (const Error& error) {
        if (error.code != error_code::object_not_in_prerequisite_state) throw;
        fetch_topology();
        if (config_.topology.epoch == expected_epoch) throw;
      }
    }
  });
  // The site that answers may not have applied the commit yet.
  for (refresh_config(); config_.topology.epoch < started_epoch; refresh_config())
    std::this_thread::sleep_for(poll_interval);
}

void TopologyClient::check_request(const ChangeRequest& request) const {
  const kv::Topology next = request.compute_first_step(config_.topology);
  if (request.discards_site) check_site_stopped(config_, request.site);
  if (next.list_nodes().size() > config_.list_nodes().size() && !has_authority_key(config_)) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "{} is missing, and the new nodes need certificates: run this command where "
                "`interlock init` ran",
                net::get_authority_paths(config_.certificate_directory).private_key.string());
  }
}

void TopologyClient::wait_for_change() {
  TimePoint next_progress_time;
  run_with_retries(Duration::max(), [&] {
    for (;; std::this_thread::sleep_for(poll_interval)) {
      const std::uint64_t previous_epoch = config_.topology.epoch;
      fetch_topology();
      if (config_.topology.find_changing_site() == 0) return;
      if (config_.topology.epoch == previous_epoch && net::read_clock() < next_progress_time)
        continue;
      next_progress_time = net::read_clock() + progress_interval;
      const std::string progress =
          get_connection().execute("SELECT interlock_topology_progress()").at(0).at(0);
      print_progress(fmt::format("{}{}{}.", describe_site(config_.topology, changed_site_),
                                 progress.empty() ? "" : ": waiting for ", progress));
    }
  });
  wait_for_node_epochs();
  if (changed_site_ != 0) print_progress(describe_site(config_.topology, changed_site_) + ".");
  print_progress(fmt::format("No change is running, and {} is at epoch {}.", config_path_.string(),
                             config_.topology.epoch));
}

// The other nodes learn a step after the one that answers, and may refuse clients until then.
void TopologyClient::wait_for_node_epochs() {
  const TimePoint deadline = net::read_clock() + propagation_timeout;
  for (std::vector<NodeAddress> addresses = config_.list_nodes();;
       std::this_thread::sleep_for(poll_interval)) {
    for (const NodeHealth& node : fetch_health(config_, std::exchange(addresses, {}))) {
      const bool is_out_of_service = !node.is_serving && node.state == "active";
      if (node.is_reachable() && !is_out_of_service && node.epoch < config_.topology.epoch)
        addresses.push_back(node.address);
    }
    if (addresses.empty()) return;
    if (net::read_clock() < deadline) continue;
    return print_progress(fmt::format("Site {} node {} has not learned epoch {} yet.",
                                      addresses.front().site, addresses.front().node,
                                      config_.topology.epoch));
  }
}

void TopologyClient::finish_change(const ChangeRequest& request) {
  wait_for_change();
  if (request.has_result(config_.topology)) return;
  run_with_retries(retry_timeout, [this] {
    get_connection().execute("SELECT interlock_check_topology_change()");
  });
  throw Error(error_code::query_canceled, "the change was canceled");
}

void TopologyClient::set_survival(kv::Survival survival) {
  start_change(request_survival(survival));
  // Standby nodes are added afterwards.
  const bool lacks_standby = std::ranges::any_of(config_.topology.get_sites(), [&](SiteId id) {
    const kv::Topology::Site& site = config_.topology.get_site(id);
    return kv::get_regions(site, site.get_target_voters()).size() == 1;
  });
  if (survival == kv::Survival::standby && lacks_standby)
    return print_progress(
        "Now give each site a node in another region, with `topology change-nodes`.");
  if (survival != kv::Survival::none) {
    wait_for_empty_result(
        "SELECT 'Site ' || site || ' is not protected: ' || problem || '.' "
        "FROM interlock_survival WHERE NOT is_protected");
  }
  print_progress(std::string(describe_survival(survival)));
}

void TopologyClient::move_site(SiteId site, kv::RegionId region) {
  const std::string query = fmt::format(
      "SELECT 'Waiting for a node of site {0} in region {1} to lead.' FROM interlock_survival "
      "WHERE site = {0} AND region IS DISTINCT FROM {1}",
      site, region);
  // A takeover overrides the moves that were requested before it.
  do {
    refresh_config();
    start_change(request_site_move(site, region, config_.topology.epoch));
  } while (!wait_for_empty_result(query, net::read_clock() + move_request_interval));
  print_progress(fmt::format("Site {} serves in region {}.", site, region));
}

bool TopologyClient::wait_for_empty_result(const std::string& sql, TimePoint deadline) {
  bool is_empty = false;
  run_with_retries(Duration::max(), [&] {
    for (;; std::this_thread::sleep_for(poll_interval)) {
      const auto rows = get_connection().execute(sql);
      is_empty = rows.empty();
      if (is_empty || net::read_clock() >= deadline) return;
      print_progress(rows.front().at(0));
    }
  });
  return is_empty;
}

SqlConnection& TopologyClient::get_connection() {
  if (connection_) return *connection_;
  // libpq takes the first node that accepts clients. Each reconnection starts at another one.
  std::vector<NodeAddress> addresses = config_.list_nodes();
  const auto others = std::ranges::stable_partition(addresses, [&](NodeAddress address) {
    return address.site != avoided_site_ && address.site != config_.topology.find_changing_site();
  });
  const auto rotation_end = others.begin() == addresses.begin() ? addresses.end() : others.begin();
  const auto offset =
      static_cast<std::ptrdiff_t>(connection_count_) % (rotation_end - addresses.begin());
  std::rotate(addresses.begin(), addresses.begin() + offset, rotation_end);

  std::string connection_string = format_connection_string(config_, addresses);
  if (const ClusterDirectory directory(config_path_.parent_path());
      exists(directory.get_password_path()))
    connection_string += " password=" + quote_parameter(directory.read_password());
  connection_.emplace(connection_string, response_timeout);
  ++connection_count_;
  return *connection_;
}

void TopologyClient::run_with_retries(Duration timeout, const std::function<void()>& attempt) {
  // Without any login, the password or the file is more likely wrong than every node down.
  if (connection_count_ == 0) retry_initial_requests([this] { get_connection(); });
  const TimePoint start_time = net::read_clock();
  // An attempt that times out on a lock has delayed other clients, so they get time to catch up.
  for (Duration backoff = poll_interval;; backoff = std::min(2 * backoff, max_backoff)) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (!is_transient_error(error) || net::read_clock() - start_time > timeout) throw;
      if (error.code != std::exchange(last_error_code_, error.code))
        fmt::print(stderr, "Retrying: {}\n", error.message.substr(0, error.message.find('\n')));
      connection_.reset();
    }
    std::this_thread::sleep_for(backoff);
  }
}

void TopologyClient::fetch_topology() {
  std::string row;
  absl::Base64Unescape(
      get_connection().execute("SELECT pg_catalog.interlock_topology_row()").at(0).at(0), &row);
  const kv::Topology topology = kv::decode_topology(kv::parse_topology(row));
  if (topology.epoch > config_.topology.epoch) save_topology(topology);
  if (const SiteId site = config_.topology.find_changing_site(); site != 0) changed_site_ = site;
}

void TopologyClient::save_topology(const kv::Topology& topology) {
  // Another command may follow the same change, and the operator may have edited settings.
  const FileDescriptor lock = lock_directory(config_path_.parent_path());
  config_ = node::load_config(config_path_);
  if (config_.topology.epoch >= topology.epoch) return;
  const kv::Topology previous =
      std::exchange(config_.topology, kv::merge_endpoints(topology, config_.topology));
  for (const NodeAddress address : config_.list_nodes()) {
    const net::CertificatePaths paths = net::get_node_paths(config_.certificate_directory, address);
    if (previous.find_node(address) != nullptr || exists(paths.certificate) ||
        !has_authority_key(config_))
      continue;
    std::filesystem::remove(paths.private_key);  // An interrupted command may have left it.
    net::create_node_certificate(config_.certificate_directory, config_.cluster_id, address,
                                 config_.get_node(address).host);
  }
  node::save_config(config_, config_path_);
}

void TopologyClient::print_progress(const std::string& line) {
  if (std::exchange(last_line_, line) != line) fmt::print("{}\n", line);
  std::fflush(stdout);
}

void print_backup_advice() {
  fmt::print("Take a new backup: an earlier one cannot be restored to a time after this change.\n");
}

}  // namespace interlock::cli
