#include "txn/router/fingerprint.h"

#include "base/hash.h"
#include "txn/protocol.h"

namespace interlock::txn {

Fingerprint::Fingerprint(SiteId site, const kv::Operation& operation)
    : program_hash(operation.get_summary().program_hash),
      row_hash(combine_hashes(program_hash + site, operation.get_summary().key_hash)) {}

Fingerprints list_fingerprints(const kv::Round& round) {
  Fingerprints fingerprints;
  for (const kv::Part& part : round.parts) {
    for (const kv::Operation& operation : part.operations) {
      // The check of a view's or a function's definition has neither, and is no part of what tells
      // two statements or calls apart.
      if (!operation.get_summary().has_arguments && operation.get_summary().lock_count == 0)
        continue;
      fingerprints.emplace_back(part.site, operation);
    }
  }
  return fingerprints;
}

void RetrySignature::add_round(const Fingerprints& fingerprints, bool is_commit) {
  for (const Fingerprint& fingerprint : fingerprints) {
    if (operation_hashes_.size() == max_hashed_operation_count) break;
    operation_hashes_.push_back(
        make_operation_hash(fingerprint.program_hash, fingerprint.row_hash));
  }
  // A signature begins with the first operation, not with a call of pg_current_xact_id().
  if (operation_hashes_.empty() || key_hashes_.size() == max_compared_round_count) return;
  std::uint64_t& key_hash = key_hashes_.emplace_back();
  if (fingerprints.empty()) return;
  key_hash = combine_hashes(fingerprints.front().program_hash, is_commit ? 1 : 0);
  if (program_hash_ == 0) {
    program_hash_ = key_hash;
    operation_hash_ = combine_hashes(fingerprints.front().row_hash, key_hash);
  }
  for (const Fingerprint& fingerprint : fingerprints) {
    key_hash = combine_hashes(key_hash, fingerprint.row_hash);
  }
}

void RetrySignature::fill_request(proto::RoundRequest& request) {
  if (key_hashes_.empty()) return;
  request.set_program_hash(program_hash_);
  request.set_operation_hash(operation_hash_);
  request.set_key_hash(key_hashes_.front());
  request.mutable_later_key_hashes()->Add(key_hashes_.begin() + 1, key_hashes_.end());
  key_hashes_.clear();
  request.mutable_operation_hashes()->Add(operation_hashes_.begin() + sent_operation_count_,
                                          operation_hashes_.end());
  sent_operation_count_ = operation_hashes_.size();
}

}  // namespace interlock::txn
