#pragma once

#include <optional>

#include "base/error.h"
#include "kv/transaction_service.h"
#include "proto/gateway.pb.h"
#include "proto/operation.pb.h"
#include "txn/protocol.h"

// A gateway encodes each part for its participant, which keeps that work off the leader's thread.
namespace interlock::txn {

// The most bytes of statements and arguments in one round: one site's writes, and as much again.
inline constexpr std::size_t max_round_bytes = 2 * kv::max_transaction_bytes;

// Sets the parts and the options of `request`. Fails if the parts exceed max_round_bytes.
[[nodiscard]] std::optional<Error> encode_round(const proto::Round& round,
                                                proto::RoundRequest& request);
proto::RoundResult decode_results(const EncodedResults& results);

}  // namespace interlock::txn
