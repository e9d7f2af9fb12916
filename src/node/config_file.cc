// The TOML form of ClusterConfig.

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/error.h"
#include "node/config.h"
#include "storage/io/file.h"

namespace interlock::node {
namespace {

constexpr std::int64_t format_version = 1;

[[noreturn]] void reject_value(const toml::node& value, std::string_view problem) {
  throw_error(error_code::invalid_parameter_value, "line {}: {}", value.source().begin.line,
              problem);
}

// A TOML table that has no keys but the expected ones, so that a misspelled key is an error.
class TableReader {
 public:
  TableReader(const toml::node& node, std::initializer_list<std::string_view> expected_keys)
      : table_(node.as_table()) {
    if (table_ == nullptr) reject_value(node, "expected a table");
    for (const auto& [key, value] : *table_) {
      if (std::ranges::find(expected_keys, key.str()) == expected_keys.end()) {
        reject_value(value, fmt::format("unknown key {}, expected one of {}", key.str(),
                                        fmt::join(expected_keys, ", ")));
      }
    }
  }

  bool contains(std::string_view key) const { return table_->contains(key); }

  const toml::node& get_value(std::string_view key) const {
    if (!contains(key)) reject_value(*table_, fmt::format("key {} is missing", key));
    return *table_->get(key);
  }

  std::string get_string(std::string_view key) const {
    const toml::node& value = get_value(key);
    if (!value.is_string()) reject_value(value, fmt::format("{} must be a string", key));
    return value.as_string()->get();
  }

  std::uint16_t get_port(std::string_view key) const {
    const toml::node& value = get_value(key);
    const std::int64_t port = value.value_exact<std::int64_t>().value_or(0);
    if (port < 1 || port > UINT16_MAX) {
      reject_value(value, fmt::format("{} must be an integer from 1 to {}", key, UINT16_MAX));
    }
    return static_cast<std::uint16_t>(port);
  }

  const toml::array& get_array(std::string_view key) const {
    const toml::node& value = get_value(key);
    if (!value.is_array()) reject_value(value, fmt::format("{} must be an array of tables", key));
    return *value.as_array();
  }

  // Numbers are written out, so that reordering the file cannot silently renumber a node.
  void check_integer(std::string_view key, std::int64_t expected) const {
    const toml::node& value = get_value(key);
    if (value.value_exact<std::int64_t>() != expected) {
      reject_value(value, fmt::format("{} must be {} here", key, expected));
    }
  }

 private:
  const toml::table* table_;
};

// Dotted, quoted and nested keys are equivalent.
void read_settings(const toml::node& node, const std::string& key, SettingValues& values) {
  if (const toml::table* table = node.as_table()) {
    for (const auto& [name, value] : *table) {
      read_settings(value, fmt::format("{}{}{}", key, key.empty() ? "" : ".", name.str()), values);
    }
    return;
  }
  std::ostringstream text;
  text << toml::node_view(node);
  if (!values.try_emplace(key, node.value_exact<std::string>().value_or(text.str())).second) {
    reject_value(node, fmt::format("setting {} appears twice", key));
  }
}

NodeConfig read_node(const toml::node& value, std::int64_t number) {
  const TableReader table(value, {"node", "host", "sql_port", "peer_port", "http_port",
                                  "listen_host", "wan_host", "wan_port"});
  table.check_integer("node", number);
  NodeConfig node{table.get_string("host"), table.get_port("sql_port"), table.get_port("peer_port"),
                  table.get_port("http_port")};
  if (table.contains("listen_host")) node.listen_host = table.get_string("listen_host");
  if (table.contains("wan_host") || table.contains("wan_port")) {
    node.wan_address = {table.get_string("wan_host"), table.get_port("wan_port")};
  }
  return node;
}

ClusterConfig read_cluster(const toml::table& document) {
  const TableReader root(document, {"format_version", "cluster_id", "database",
                                    "certificate_directory", "administrator", "settings", "sites"});
  root.check_integer("format_version", format_version);
  const TableReader administrator(root.get_value("administrator"), {"name", "verifier"});
  ClusterConfig config{.cluster_id = root.get_string("cluster_id"),
                       .database = root.get_string("database"),
                       .administrator_name = administrator.get_string("name"),
                       .administrator_verifier = administrator.get_string("verifier"),
                       .certificate_directory = root.get_string("certificate_directory")};
  if (root.contains("settings")) read_settings(root.get_value("settings"), "", config.settings);
  for (const toml::node& value : root.get_array("sites")) {
    const TableReader site(value, {"site", "nodes"});
    site.check_integer("site", std::ssize(config.sites) + 1);
    std::vector<NodeConfig>& nodes = config.sites.emplace_back().nodes;
    for (const toml::node& node : site.get_array("nodes")) {
      nodes.push_back(read_node(node, std::ssize(nodes) + 1));
    }
  }
  return config;
}

std::string quote_string(const std::string& text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

std::string format_node(const NodeConfig& node, NodeId number) {
  std::string text =
      fmt::format("  {{ node = {}, host = {}, sql_port = {}, peer_port = {}, http_port = {}",
                  number, quote_string(node.host), node.sql_port, node.peer_port, node.http_port);
  if (node.listen_host) text += ", listen_host = " + quote_string(*node.listen_host);
  if (node.wan_address) {
    text += fmt::format(", wan_host = {}, wan_port = {}", quote_string(node.wan_address->host),
                        node.wan_address->port);
  }
  return text + " },\n";
}

}  // namespace

ClusterConfig load_config(const std::filesystem::path& path) {
  const std::string text = storage::read_file(path);
  try {
    ClusterConfig config = read_cluster(toml::parse(text));
    config.certificate_directory = absolute(path).parent_path() / config.certificate_directory;
    validate_config(config);
    return config;
  } catch (const toml::parse_error& error) {
    throw_error(error_code::syntax_error, "{}: line {}: {}", path.string(),
                error.source().begin.line, error.description());
  } catch (const Error& error) {
    throw_error(error.code, "{}: {}", path.string(), error.message);
  }
}

void save_config(const ClusterConfig& config, const std::filesystem::path& path) {
  validate_config(config);
  std::filesystem::path certificates =
      config.certificate_directory.lexically_relative(absolute(path).parent_path());
  if (certificates.empty() || *certificates.begin() == "..") {
    certificates = config.certificate_directory;
  }
  std::string text = fmt::format(
      "format_version = {}\ncluster_id = {}\ndatabase = {}\ncertificate_directory = {}\n\n"
      "[administrator]\nname = {}\nverifier = {}\n\n[settings]\n",
      format_version, quote_string(config.cluster_id), quote_string(config.database),
      quote_string(certificates), quote_string(config.administrator_name),
      quote_string(config.administrator_verifier));
  for (const auto& [key, value] : config.settings) {
    text += fmt::format("{} = {}\n", quote_string(key), quote_string(value));
  }
  for (SiteId site = 1; site <= config.sites.size(); ++site) {
    text += fmt::format("\n[[sites]]\nsite = {}\nnodes = [\n", site);
    for (NodeId node = 1; node <= config.sites[site - 1].nodes.size(); ++node) {
      text += format_node(config.get_node({site, node}), node);
    }
    text += "]\n";
  }
  storage::replace_file(path, text);
}

}  // namespace interlock::node
