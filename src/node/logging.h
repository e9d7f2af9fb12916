#pragma once

#include "base/ids.h"

namespace interlock::node {

// Makes spdlog's default logger write one JSON object a line to standard error, with the fields
// time, level, site, node and message.
void configure_logging(NodeAddress address);

}  // namespace interlock::node
