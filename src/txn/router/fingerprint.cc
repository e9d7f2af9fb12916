#include "txn/router/fingerprint.h"

#include "base/hash.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

// A retry often has other arguments, such as the time, so they count only if they must stand for
// the keys.
std::uint64_t hash_keys(const proto::Operation& operation) {
  if (operation.has_reservation()) return hash_bytes(operation.reservation().key());
  if (operation.locks().empty()) return hash_bytes(operation.arguments());
  return combine_hashes(hash_bytes(operation.locks().begin()->key()),
                        hash_bytes(operation.locks().rbegin()->end_key()));
}

}  // namespace

Fingerprint::Fingerprint(SiteId site, const proto::Operation& operation)
    : program_hash(hash_bytes(operation.program())),
      row_hash(combine_hashes(program_hash + site, hash_keys(operation))) {}

Fingerprints list_fingerprints(const proto::Round& round) {
  Fingerprints fingerprints;
  for (const proto::Part& part : round.parts()) {
    for (const proto::Operation& operation : part.operations()) {
      // The check of a view's or a function's definition has neither, and is no part of what tells
      // two statements or calls apart.
      if (operation.arguments().empty() && operation.locks().empty()) continue;
      fingerprints.emplace_back(part.site(), operation);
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
