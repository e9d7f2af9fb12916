#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "kv/round.h"
#include "proto/gateway.pb.h"
#include "proto/operation.pb.h"
#include "txn/starvation_tracker.h"

namespace interlock::txn {

// Tells operations apart for predictions. A retry's operation has the same one.
struct Fingerprint {
  Fingerprint(SiteId site, const kv::Operation& operation);

  std::uint64_t program_hash;
  std::uint64_t row_hash;  // Of the program, the site and the keys.
};

using Fingerprints = absl::InlinedVector<Fingerprint, 12>;
Fingerprints list_fingerprints(const kv::Round& round);

// What the coordinator needs to recognize a retry. It covers the client's rounds, wherever they
// were answered, because two attempts need not send the same ones.
class RetrySignature {
 public:
  void add_round(const Fingerprints& fingerprints, bool is_commit);
  // Moves the rounds since the last request to `request`.
  void fill_request(proto::RoundRequest& request);
  const OperationHashes& get_operation_hashes() const { return operation_hashes_; }

 private:
  OperationHashes operation_hashes_;
  std::size_t sent_operation_count_ = 0;
  absl::InlinedVector<std::uint64_t, 12> key_hashes_;
  // Of the first operation.
  std::uint64_t program_hash_ = 0;
  std::uint64_t operation_hash_ = 0;
};

}  // namespace interlock::txn
