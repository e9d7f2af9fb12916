#pragma once

#include <cstddef>

#include "kv/transaction_service.h"
#include "proto/gateway.pb.h"
#include "proto/operation.pb.h"
#include "txn/protocol.h"
#include "txn/speculation/speculation.h"

// A gateway encodes each part for its participant, which keeps that work off the leader's thread.
namespace interlock::txn {

// The most bytes of statements and arguments in one round: one site's writes, and as much again.
inline constexpr std::size_t max_round_bytes = 2 * kv::max_transaction_bytes;

// Adds a part to `request` for each one of `round`, and then for each other site of `sites`. Each
// begins with the unsent operations of its site, unless `speculation` is null. Throws Error if they
// exceed max_round_bytes.
void encode_parts(const kv::Round& round, const Speculation* speculation, SiteMask sites,
                  proto::RoundRequest& request);
// Decodes the first `part_count` of `results`.
proto::RoundResult decode_results(const EncodedResults& results, int part_count);

}  // namespace interlock::txn
