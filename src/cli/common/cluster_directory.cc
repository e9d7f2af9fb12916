#include "cli/common/cluster_directory.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <stdexcept>

#include "net/certificates.h"
#include "net/secrets.h"
#include "pgwire/scram.h"
#include "storage/io/file.h"

namespace interlock::cli {
namespace {

constexpr std::size_t cluster_id_bytes = 8;
constexpr std::size_t password_bytes = 16;

}  // namespace

std::string ClusterDirectory::read_password() const {
  return std::string(absl::StripAsciiWhitespace(storage::read_file(get_password_path())));
}

void ClusterDirectory::create(node::ClusterConfig config) const {
  if (std::filesystem::exists(path_) && !std::filesystem::is_empty(path_)) {
    throw std::runtime_error(
        fmt::format("cannot create a cluster in {}: the directory is not empty", path_.string()));
  }
  const std::string password = net::generate_random_hex(password_bytes);
  config.cluster_id = net::generate_random_hex(cluster_id_bytes);
  config.administrator_verifier =
      pgwire::create_scram_verifier(password, net::generate_random_bytes(pgwire::scram_salt_size));
  config.certificate_directory = std::filesystem::absolute(path_ / "certificates");
  node::validate_config(config);

  if (std::filesystem::create_directories(path_)) {
    std::filesystem::permissions(path_, std::filesystem::perms::owner_all);
  }
  net::create_authority(config.certificate_directory, config.cluster_id);
  for (const NodeAddress address : config.list_nodes()) {
    net::create_node_certificate(config.certificate_directory, config.cluster_id, address,
                                 config.get_node(address).host);
  }
  storage::replace_file(get_password_path(), password + "\n");
  node::save_config(config, get_config_path());
}

}  // namespace interlock::cli
