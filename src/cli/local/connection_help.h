#pragma once

#include "cli/local/local_cluster.h"

namespace interlock::cli {

// Prints the psql command and the web address of the cluster's first node.
void print_connection_help(const LocalCluster& cluster);

}  // namespace interlock::cli
