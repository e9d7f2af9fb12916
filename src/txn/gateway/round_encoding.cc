#include "txn/gateway/round_encoding.h"

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::txn {

void encode_round(const proto::Round& round, proto::RoundRequest& request) {
  request.mutable_parts()->Reserve(round.parts_size());
  for (const proto::Part& part : round.parts()) {
    std::uint32_t lock_count = 0;
    for (const proto::Operation& operation : part.operations()) {
      lock_count += operation.locks_size() + (operation.has_reservation() ? 1 : 0);
    }
    proto::EncodedPart& encoded = *request.add_parts();
    encoded.set_site(part.site());
    encoded.set_lock_count(lock_count);
    append_message(part, *encoded.mutable_part());
  }
  request.set_commit(round.commit());
  request.set_record_outcome(round.record_outcome());
  request.set_lock_timeout_us(round.lock_timeout_us());
}

proto::RoundResult decode_results(const EncodedResults& results) {
  proto::RoundResult decoded;
  decoded.mutable_parts()->Reserve(results.size());
  for (const std::string& result : results) CHECK(parse_message(result, *decoded.add_parts()));
  return decoded;
}

}  // namespace interlock::txn
