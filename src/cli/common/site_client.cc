#include "cli/common/site_client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <array>
#include <thread>
#include <utility>

#include "base/error.h"
#include "net/event_loop.h"

namespace interlock::cli {
namespace {

// A node that runs answers every call within 5 s, if only with an error.
constexpr Duration response_timeout = 8s;
constexpr Duration retry_interval = 250ms;
constexpr Duration report_interval = 1min;
// A connection to another site costs WAN bandwidth, so the site's own nodes are tried again.
constexpr Duration max_fallback_duration = 5min;

}  // namespace

kv::Topology read_topology(SqlConnection& connection) {
  try {
    const std::string row =
        connection.execute("SELECT encode(interlock_topology_row(), 'hex')")[0][0];
    return kv::parse_topology_row(absl::HexStringToBytes(row));
  } catch (const Error& error) {
    if (error.code != error_code::undefined_function) throw;
  }
  // The node supports only cluster version 2, so the sites have never changed.
  const std::size_t site_count =
      std::stoul(connection.execute("SELECT interlock_site_count()")[0][0]);
  return kv::Topology::make_founding(std::vector<NodeId>(site_count, 1));
}

SiteClient::SiteClient(ConnectionList& connections, SiteId site, std::stop_token stop_token,
                       Duration max_wait)
    : connections_(connections),
      site_(site),
      stop_token_(std::move(stop_token)),
      max_wait_(max_wait) {}

std::string SiteClient::call_site(std::string_view name, const std::string& first_argument,
                                  const std::string& second_argument) {
  while (true) {
    if (auto value = try_call(name, first_argument, second_argument)) return std::move(*value);
  }
}

std::optional<std::string> SiteClient::try_call(std::string_view name,
                                                const std::string& first_argument,
                                                const std::string& second_argument) {
  const TimePoint start_time = net::read_clock();
  if (connection_ && connection_offset_ != 0 &&
      start_time - connection_time_ > max_fallback_duration) {
    connection_.reset();
    connection_offset_ = 0;
  }
  try {
    if (!connection_) {
      const std::vector<std::string> strings = connections_.list_strings(site_);
      connection_offset_ %= strings.size();
      connection_.emplace(strings[connection_offset_], response_timeout);
      connection_time_ = start_time;
    }
    std::string value = execute_call(
        std::span<const std::string>(
            std::array{std::to_string(site_), std::string(name), first_argument, second_argument})
            .first(second_argument.empty() ? 3 : 4));
    if (std::exchange(failure_time_, std::nullopt)) {
      fmt::print(stderr, "Site {} answers again.\n", site_);
    }
    return value;
  } catch (const Error& error) {
    const TimePoint now = net::read_clock();
    // The node may also lack memory or connections, or an operator may cancel the statement.
    const bool is_transient = is_transient_error(error) || error.code.starts_with("53") ||
                              error.code == error_code::query_canceled;
    if (!is_transient || stop_token_.stop_requested() ||
        now - failure_time_.value_or(start_time) > max_wait_) {
      throw;
    }
    if (!failure_time_ || now - report_time_ >= report_interval) {
      fmt::print(stderr, "Waiting for site {}: {}\n", site_, error.message);
      report_time_ = now;
    }
    failure_time_ = failure_time_.value_or(start_time);
  }
  connection_.reset();
  ++connection_offset_;
  std::this_thread::sleep_for(retry_interval);
  return std::nullopt;
}

std::string SiteClient::execute_call(std::span<const std::string> parameters) {
  try {
    SqlConnection::Rows rows =
        connection_->execute(parameters.size() == 3 ? "SELECT interlock_call_site($1, $2, $3, NULL)"
                                                    : "SELECT interlock_call_site($1, $2, $3, $4)",
                             parameters);
    return std::move(rows.at(0).at(0));
  } catch (const Error& error) {
    // This is also the error for a site that the node does not know yet, or any more.
    if (error.code != error_code::invalid_parameter_value) throw;
    const kv::Topology topology = read_topology(*connection_);
    if (topology.get_active_sites().contains(site_)) throw;
    if (topology.get_sites(kv::SiteState::retired, kv::SiteState::retired).contains(site_))
      throw_error(site_retired, "site {} is retired", site_);
    throw Error(error_code::serialization_failure, error.message);
  }
}

kv::Topology fetch_topology(const std::vector<std::string>& connection_strings) {
  for (std::size_t index = 0;; ++index) {
    try {
      SqlConnection connection(connection_strings[index], response_timeout);
      return read_topology(connection);
    } catch (const Error& error) {
      if (!is_transient_error(error) || index + 1 == connection_strings.size()) throw;
    }
  }
}

}  // namespace interlock::cli
