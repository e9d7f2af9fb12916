#pragma once

#include "proto/gateway.pb.h"
#include "proto/operation.pb.h"
#include "txn/protocol.h"

// A gateway encodes each part for its participant, which keeps that work off the leader's thread.
namespace interlock::txn {

// Sets the parts and the options of `request`.
void encode_round(const proto::Round& round, proto::RoundRequest& request);
proto::RoundResult decode_results(const EncodedResults& results);

}  // namespace interlock::txn
