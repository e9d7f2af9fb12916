#include "cli/local/connection_help.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace interlock::cli {

void print_connection_help(const LocalCluster& cluster) {
  const node::ClusterConfig& config = cluster.get_config();
  const kv::NodeEndpoints& node = config.get_node(config.list_nodes().front());
  const std::string password_path =
      absl::StrReplaceAll(cluster.get_directory().get_password_path().string(), {{"'", R"('\'')"}});
  fmt::print(
      "{site_count} sites are ready, with {node_count} nodes in all and round trips of {range} "
      "ms.\n"
      "  psql:     PGPASSWORD=$(cat '{password_path}') psql -h {host} -p {sql_port} -U {user} "
      "{database}\n"
      "  web page: http://{host}:{http_port}/ (same user and password)\n",
      fmt::arg("site_count", config.topology.get_sites().size()),
      fmt::arg("node_count", config.list_nodes().size()),
      fmt::arg("range", format_round_trip_range(cluster.read_round_trip_range())),
      fmt::arg("password_path", password_path), fmt::arg("host", node.host),
      fmt::arg("sql_port", node.sql_port), fmt::arg("http_port", node.http_port),
      fmt::arg("user", config.administrator_name), fmt::arg("database", config.database));
}

}  // namespace interlock::cli
