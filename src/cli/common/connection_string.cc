#include "cli/common/connection_string.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "net/certificates.h"

namespace interlock::cli {

std::string quote_parameter(const std::string& value) {
  return "'" + absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

std::string format_connection_string(const node::ClusterConfig& config,
                                     const std::vector<NodeAddress>& addresses) {
  std::vector<std::string> hosts;
  std::vector<std::uint16_t> ports;
  for (const NodeAddress address : addresses) {
    hosts.push_back(config.get_node(address).host);
    ports.push_back(config.get_node(address).sql_port);
  }
  // Any local user can listen on the port of a stopped node, and ask for the password in clear.
  // A paused node accepts connections, so only the timeout moves a client on to the next.
  return fmt::format(
      "host={} port={} user={} dbname={} connect_timeout=10 sslmode=verify-full sslrootcert={}",
      fmt::join(hosts, ","), fmt::join(ports, ","), quote_parameter(config.administrator_name),
      quote_parameter(config.database),
      quote_parameter(net::get_authority_paths(config.certificate_directory).certificate));
}

}  // namespace interlock::cli
