#include "cli/common/site_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>

#include "base/error.h"
#include "kv/site_calls.h"
#include "net/event_loop.h"
#include "site/log_page.h"

namespace interlock::cli {
namespace {

// A node that runs answers every call within 5 s, if only with an error.
constexpr Duration response_timeout = 8s;
constexpr Duration retry_interval = 250ms;
constexpr Duration report_interval = 1min;
// A connection to another site costs WAN bandwidth, so the site's own nodes are tried again.
constexpr Duration max_fallback_duration = 5min;

kv::Topology decode_topology_text(const std::string& text) {
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  return kv::decode_topology(kv::parse_topology(bytes));
}

kv::Topology query_topology(SqlConnection& connection) {
  try {
    const std::array parameters{std::string(kv::site_call::read_topology)};
    return decode_topology_text(
        connection
            .execute("SELECT interlock_call_site(interlock_home_site(), $1, NULL, NULL)",
                     parameters)
            .at(0)
            .at(0));
  } catch (const Error& error) {
    // Release 0.3.1 lacks the call, and its sites cannot change. A role that may not read the log
    // is refused by the next call.
    if (error.code != error_code::undefined_function &&
        error.code != error_code::insufficient_privilege)
      throw;
  }
  return kv::Topology::make_founding(std::vector<NodeId>(
      std::stoul(connection.execute("SELECT interlock_site_count()").at(0).at(0)), 1));
}

}  // namespace

ClusterEndpoints::ClusterEndpoints(std::vector<std::string> connection_strings)
    : connection_strings_(std::move(connection_strings)) {}

kv::Topology ClusterEndpoints::fetch_topology() const {
  std::optional<SqlConnection> connection;
  return fetch_topology(connection);
}

template <typename Query>
auto ClusterEndpoints::query_any_endpoint(std::optional<SqlConnection>& connection,
                                          Query query) const {
  decltype(query(*connection)) result{};
  retry_initial_requests([&] {
    for (std::size_t index = 0;;) {
      try {
        if (!connection) connection.emplace(connection_strings_[index++], response_timeout);
        result = query(*connection);
        return;
      } catch (const Error& error) {
        connection.reset();
        if (!is_transient_error(error) || index == connection_strings_.size()) throw;
      }
    }
  });
  return result;
}

kv::Topology ClusterEndpoints::fetch_topology(std::optional<SqlConnection>& connection) const {
  return query_any_endpoint(connection, query_topology);
}

std::uint32_t ClusterEndpoints::fetch_database_oid() const {
  std::optional<SqlConnection> connection;
  return query_any_endpoint(connection, [](SqlConnection& connected) {
    return std::stoul(connected
                          .execute("SELECT oid FROM pg_catalog.pg_database WHERE datname = "
                                   "pg_catalog.current_database()")
                          .at(0)
                          .at(0));
  });
}

SqlConnection ClusterEndpoints::connect_to_site(std::size_t index, SiteId site) const {
  SqlConnection connection(connection_strings_[index], response_timeout);
  const std::array parameters{std::to_string(site), std::string(kv::site_call::list_site_ids)};
  merge_site_ids(
      site,
      connection.execute("SELECT interlock_call_site($1, $2, NULL, NULL)", parameters).at(0).at(0));
  return connection;
}

void ClusterEndpoints::merge_site_ids(SiteId site, std::string_view text) const {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  const std::scoped_lock lock(mutex_);
  site_ids_.resize(std::max(site_ids_.size(), fields.size()));
  for (std::size_t index = 0; index < fields.size(); ++index) {
    std::uint64_t id = 0;
    if (!absl::SimpleAtoi(fields[index], &id) || id == 0) continue;
    if (site_ids_[index] != 0 && site_ids_[index] != id) {
      throw_error(site::invalid_position,
                  "site {} answers from another history than an earlier connection: the --url "
                  "options name different clusters, or the cluster has been restored since",
                  site);
    }
    site_ids_[index] = id;
  }
}

SiteClient::SiteClient(const ClusterEndpoints& endpoints, SiteId site, std::stop_token stop_token,
                       Duration max_wait)
    : endpoints_(endpoints), site_(site), stop_token_(std::move(stop_token)), max_wait_(max_wait) {}

std::string SiteClient::call_site(std::string_view name, const std::string& first_argument,
                                  const std::string& second_argument) {
  while (true) {
    if (auto value = try_call(name, first_argument, second_argument)) return std::move(*value);
  }
}

kv::Topology SiteClient::fetch_topology() {
  return decode_topology_text(call_site(kv::site_call::read_topology));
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
      const std::size_t index = (site_ - 1 + connection_offset_) % endpoints_.get_count();
      connection_ = endpoints_.connect_to_site(index, site_);
      connection_time_ = start_time;
    }
    SqlConnection::Rows rows = connection_->execute(
        second_argument.empty() ? "SELECT interlock_call_site($1, $2, $3, NULL)"
                                : "SELECT interlock_call_site($1, $2, $3, $4)",
        std::span<const std::string>(
            std::array{std::to_string(site_), std::string(name), first_argument, second_argument})
            .first(second_argument.empty() ? 3 : 4));
    if (std::exchange(failure_time_, std::nullopt)) {
      fmt::print(stderr, "Site {} answers again.\n", site_);
    }
    return std::move(rows.at(0).at(0));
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
  connection_offset_ = (connection_offset_ + 1) % endpoints_.get_count();
  std::this_thread::sleep_for(retry_interval);
  return std::nullopt;
}

}  // namespace interlock::cli
