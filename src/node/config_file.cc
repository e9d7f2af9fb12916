// The TOML form of ClusterConfig.

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <sstream>

#include "base/error.h"
#include "kv/survival.h"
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

  std::int64_t get_positive_integer(std::string_view key, std::int64_t maximum) const {
    const toml::node& value = get_value(key);
    const std::int64_t number = value.value_exact<std::int64_t>().value_or(0);
    if (number < 1 || number > maximum) {
      reject_value(value, fmt::format("{} must be an integer from 1 to {}", key, maximum));
    }
    return number;
  }

  std::uint16_t get_port(std::string_view key) const {
    return static_cast<std::uint16_t>(get_positive_integer(key, UINT16_MAX));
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

// Returns no key for an active founding site.
std::string format_site_state(const kv::Topology::Site& site) {
  std::string text = site.is_added ? "is_added = true\n" : "";
  if (site.state != kv::SiteState::active)
    text += fmt::format("state = \"{}\"\n", kv::get_state_name(site.state));
  if (site.successor != 0) text += fmt::format("successor = {}\n", site.successor);
  if (site.removal_mode != kv::RemovalMode::require_empty)
    text += fmt::format("removal_mode = {}\n", static_cast<int>(site.removal_mode));
  return text;
}

// The checksum detects a wrong value.
void read_site_state(const TableReader& table, kv::Topology::Site& site) {
  using enum kv::SiteState;
  site.is_added = table.contains("is_added");
  for (const kv::SiteState state : {joining, copying, draining, closed, retired}) {
    if (table.contains("state") && kv::get_state_name(state) == table.get_string("state"))
      site.state = state;
  }
  if (table.contains("successor"))
    site.successor = table.get_positive_integer("successor", max_site_count);
  if (table.contains("removal_mode")) {
    site.removal_mode = static_cast<kv::RemovalMode>(table.get_positive_integer(
        "removal_mode", static_cast<int>(kv::RemovalMode::discard_rows)));
  }
}

// Covers what only a change of the topology may alter. Hosts and ports can be edited.
std::string compute_checksum(const kv::Topology& topology) {
  std::string text = std::to_string(topology.epoch);
  if (topology.survival != kv::Survival::none) text += kv::get_survival_name(topology.survival);
  for (const kv::Topology::Site& site : topology.sites) {
    text += fmt::format("\n{}", site.founding_node_count) + format_site_state(site);
    if (site.home_region != 0) text += fmt::format("@{}", site.home_region);
    for (const kv::Topology::Node& node : site.nodes)
      text += fmt::format(" {} {}", kv::get_state_name(node.state), node.region);
  }
  boost::crc_32_type checksum;
  checksum.process_bytes(text.data(), text.size());
  return fmt::format("{:08x}", checksum.checksum());
}

kv::NodeState read_node_state(const TableReader& table) {
  using enum kv::NodeState;
  if (!table.contains("state")) return active;
  for (const kv::NodeState state : {joining, active, leaving, removed}) {
    if (kv::get_state_name(state) == table.get_string("state")) return state;
  }
  reject_value(table.get_value("state"), "unknown state " + table.get_string("state"));
}

// Appends a node to the last site of `config`.
void read_node(const toml::node& value, ClusterConfig& config) {
  const TableReader table(value, {"node", "state", "region", "host", "sql_port", "peer_port",
                                  "http_port", "listen_host", "wan_host", "wan_port"});
  std::vector<kv::Topology::Node>& nodes = config.topology.sites.back().nodes;
  const NodeAddress address{config.topology.sites.size(), nodes.size() + 1};
  table.check_integer("node", address.node);
  kv::Topology::Node& node = nodes.emplace_back();
  node.state = read_node_state(table);
  node.region = table.contains("region") ? table.get_positive_integer("region", kv::max_region_id)
                                         : std::int64_t{address.site};
  node.endpoints = {table.get_string("host"), table.get_port("sql_port"),
                    table.get_port("peer_port"), table.get_port("http_port")};
  if (table.contains("listen_host")) config.listen_hosts[address] = table.get_string("listen_host");
  if (table.contains("wan_host") || table.contains("wan_port")) {
    node.endpoints.wan_host = table.get_string("wan_host");
    node.endpoints.wan_port = table.get_port("wan_port");
  }
}

// A file without the table `topology` is at epoch 0. The data directories check its counts.
void read_topology(const TableReader& root, ClusterConfig& config) {
  kv::Topology& topology = config.topology;
  if (root.contains("survival"))
    topology.survival = kv::parse_survival(root.get_string("survival"));
  bool is_founding = true;
  for (const toml::node& value : root.get_array("sites")) {
    const TableReader table(value, {"site", "state", "is_added", "successor", "removal_mode",
                                    "founding_node_count", "home_region", "nodes"});
    kv::Topology::Site& site = topology.sites.emplace_back();
    table.check_integer("site", std::ssize(topology.sites));
    read_site_state(table, site);
    for (const toml::node& node : table.get_array("nodes")) read_node(node, config);
    if (table.contains("home_region"))
      site.home_region = table.get_positive_integer("home_region", kv::max_region_id);
    site.founding_node_count =
        table.contains("founding_node_count")
            ? table.get_positive_integer("founding_node_count", kv::max_node_id)
            : std::ssize(site.nodes);
    is_founding = is_founding && format_site_state(site).empty() &&
                  site.founding_node_count == site.nodes.size() &&
                  std::ranges::all_of(site.nodes, [](const kv::Topology::Node& node) {
                    return node.state == kv::NodeState::active;
                  });
  }
  bool is_unedited = is_founding;
  if (root.contains("topology")) {
    const TableReader table(root.get_value("topology"), {"epoch", "checksum"});
    topology.epoch = table.get_positive_integer("epoch", INT64_MAX);
    is_unedited = table.get_string("checksum") == compute_checksum(topology);
  }
  if (is_unedited) return;
  throw Error(
      error_code::invalid_parameter_value,
      "its sites, nodes, regions, survival or epoch were edited by hand. Undo the edit, and use "
      "`interlock topology` to change the cluster");
}

ClusterConfig read_cluster(const toml::table& document) {
  const TableReader root(
      document, {"format_version", "cluster_id", "database", "certificate_directory", "survival",
                 "administrator", "settings", "topology", "sites"});
  root.check_integer("format_version", format_version);
  const TableReader administrator(root.get_value("administrator"), {"name", "verifier"});
  ClusterConfig config{.cluster_id = root.get_string("cluster_id"),
                       .database = root.get_string("database"),
                       .administrator_name = administrator.get_string("name"),
                       .administrator_verifier = administrator.get_string("verifier"),
                       .certificate_directory = root.get_string("certificate_directory")};
  if (root.contains("settings")) read_settings(root.get_value("settings"), "", config.settings);
  read_topology(root, config);
  return config;
}

std::string quote_string(const std::string& text) {
  std::ostringstream quoted;
  quoted << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return quoted.str();
}

std::string format_node(const ClusterConfig& config, NodeAddress address) {
  const auto& [state, region, endpoints] = *config.topology.find_node(address);
  std::string text = fmt::format("  {{ node = {}", address.node);
  if (state != kv::NodeState::active)
    text += fmt::format(", state = \"{}\"", kv::get_state_name(state));
  if (region.get_value() != address.site) text += fmt::format(", region = {}", region);
  text += fmt::format(", host = {}, sql_port = {}, peer_port = {}, http_port = {}",
                      quote_string(endpoints.host), endpoints.sql_port, endpoints.peer_port,
                      endpoints.http_port);
  if (config.listen_hosts.contains(address))
    text += ", listen_host = " + quote_string(config.listen_hosts.at(address));
  if (endpoints.wan_port != 0) {
    text += fmt::format(", wan_host = {}, wan_port = {}", quote_string(endpoints.wan_host),
                        endpoints.wan_port);
  }
  return text + " },\n";
}

std::string format_topology(const ClusterConfig& config) {
  const kv::Topology& topology = config.topology;
  std::string text;
  if (topology.epoch != 0) {
    text += fmt::format(
        "\n# `interlock topology` writes the rest. Only hosts and ports may be edited.\n"
        "[topology]\nepoch = {}\nchecksum = \"{}\"\n",
        topology.epoch, compute_checksum(topology));
  }
  for (const SiteId id : SiteSet::from_count(topology.sites.size())) {
    const kv::Topology::Site& site = topology.get_site(id);
    text += fmt::format("\n[[sites]]\nsite = {}\n", id) + format_site_state(site);
    if (site.founding_node_count != site.nodes.size())
      text += fmt::format("founding_node_count = {}\n", site.founding_node_count);
    if (site.home_region != 0) text += fmt::format("home_region = {}\n", site.home_region);
    text += "nodes = [\n";
    for (const NodeId node : NodeSet::from_count(site.nodes.size()))
      text += format_node(config, {id, node});
    text += "]\n";
  }
  return text;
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
  // Release 0.3.1 refuses the key.
  const std::string survival =
      config.topology.survival == kv::Survival::none
          ? ""
          : fmt::format("survival = \"{}\"\n", kv::get_survival_name(config.topology.survival));
  std::string text = fmt::format(
      "format_version = {}\ncluster_id = {}\ndatabase = {}\ncertificate_directory = {}\n{}\n"
      "[administrator]\nname = {}\nverifier = {}\n\n[settings]\n",
      format_version, quote_string(config.cluster_id), quote_string(config.database),
      quote_string(certificates), survival, quote_string(config.administrator_name),
      quote_string(config.administrator_verifier));
  for (const auto& [key, value] : config.settings) {
    text += fmt::format("{} = {}\n", quote_string(key), quote_string(value));
  }
  storage::replace_file(path, text + format_topology(config));
}

}  // namespace interlock::node
