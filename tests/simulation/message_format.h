#pragma once

#include <string>

#include "proto/peer.pb.h"

namespace interlock::simulation {

// Returns the fields of `message` that matter to the protocols, on one line, for traces.
std::string format_message(const proto::PeerMessage& message);

}  // namespace interlock::simulation
