#pragma once

#include "base/error.h"
#include "proto/operation.pb.h"

namespace interlock::kv {

proto::Error encode_error(const Error& error);
Error decode_error(const proto::Error& encoded);

}  // namespace interlock::kv
