#pragma once

#include <string>
#include <vector>

#include "cli/commands.h"

namespace interlock::cli {

// The options with which a client subcommand finds its cluster.
class ConnectionOptions {
 public:
  // This object must outlive `command`.
  void add_options(CLI::App& command);
  // Returns at least one libpq connection string. For a local cluster there is one for each site.
  std::vector<std::string> list_connection_strings() const;

 private:
  std::vector<std::string> urls_;
  std::string local_directory_;
  std::string local_database_;
};

}  // namespace interlock::cli
