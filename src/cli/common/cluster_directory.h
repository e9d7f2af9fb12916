#pragma once

#include <filesystem>
#include <string>
#include <utility>

#include "node/config.h"

namespace interlock::cli {

// The files that `interlock init` and `interlock local up` generate for a cluster.
class ClusterDirectory {
 public:
  explicit ClusterDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_config_path() const { return path_ / "cluster.toml"; }
  std::filesystem::path get_password_path() const { return path_ / "password"; }
  std::string read_password() const;

  // Creates the directory, which must be missing or empty. Adds a new cluster id and password to
  // `config`, and writes it, the password and the certificates, all for the owner only.
  void create(node::ClusterConfig config) const;

 private:
  std::filesystem::path path_;
};

}  // namespace interlock::cli
