#include "txn/gateway/round_encoding.h"

#include "base/check.h"
#include "base/hash.h"
#include "base/serialization.h"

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

void add_hashes(const proto::Round& round, proto::RoundRequest& request) {
  std::uint64_t key_hash = 0;
  for (const proto::Part& part : round.parts()) {
    for (const proto::Operation& operation : part.operations()) {
      const std::uint64_t operation_hash = combine_hashes(hash_keys(operation), part.site());
      if (key_hash == 0) {
        key_hash = combine_hashes(hash_bytes(operation.program()), round.commit() ? 1 : 0);
        request.set_program_hash(key_hash);
        request.set_operation_hash(combine_hashes(operation_hash, key_hash));
      }
      key_hash = combine_hashes(key_hash, operation_hash);
    }
  }
  request.set_key_hash(key_hash);
}

}  // namespace

std::optional<Error> encode_round(const proto::Round& round, proto::RoundRequest& request) {
  request.mutable_parts()->Reserve(round.parts_size());
  std::size_t round_byte_count = 0;
  for (const proto::Part& part : round.parts()) {
    const std::size_t byte_count = part.ByteSizeLong();
    round_byte_count += byte_count;
    if (round_byte_count > max_round_bytes) {
      Error error(error_code::program_limit_exceeded,
                  fmt::format("the batch sends more than {} bytes to its sites", max_round_bytes));
      error.hint = "Split the work into several transactions.";
      request.Clear();
      return error;
    }
    std::uint32_t lock_count = 0;
    for (const proto::Operation& operation : part.operations()) {
      lock_count += operation.locks_size() + (operation.has_reservation() ? 1 : 0);
    }
    proto::EncodedPart& encoded = *request.add_parts();
    encoded.set_site(part.site());
    encoded.set_lock_count(lock_count);
    append_measured_message(part, byte_count, *encoded.mutable_part());
  }
  add_hashes(round, request);
  request.set_min_timestamp(round.min_timestamp());
  request.set_commit(round.commit());
  request.set_votes_early(round.votes_early());
  request.set_is_schema_change(round.is_schema_change());
  request.set_record_outcome(round.record_outcome());
  request.set_may_speculate(round.may_speculate());
  request.set_has_savepoint(round.has_savepoint());
  request.set_lock_timeout_us(round.lock_timeout_us());
  return std::nullopt;
}

proto::RoundResult decode_results(const EncodedResults& results) {
  proto::RoundResult decoded;
  decoded.mutable_parts()->Reserve(results.size());
  for (const std::string& result : results) CHECK(parse_message(result, *decoded.add_parts()));
  return decoded;
}

}  // namespace interlock::txn
