#pragma once

#include <vector>

#include "proto/gateway.pb.h"

namespace interlock::site {

// True if a site that must not serve its data refuses `request`.
bool starts_data_access(const proto::GatewayRequest& request);

// Returns the replies that answer such a request with `error`.
std::vector<proto::GatewayReply> make_refusals(const proto::GatewayRequest& request,
                                               const proto::Error& error);

}  // namespace interlock::site
