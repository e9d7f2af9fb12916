#include "txn/result_digest.h"

#include <openssl/sha.h>

#include <cstddef>
#include <string>

namespace interlock::txn {
namespace {

constexpr std::size_t max_undigested_bytes = 512;

std::string compute_digest(const std::string& data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(data.data()), data.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace

proto::OperationResult make_expected_result(const proto::OperationResult& result) {
  if (result.data().size() <= max_undigested_bytes) return result;
  proto::OperationResult expected;
  expected.set_row_count(result.row_count());
  expected.set_resume_key(result.resume_key());
  expected.set_replicated_writes(result.replicated_writes());
  expected.set_digest(compute_digest(result.data()));
  return expected;
}

bool is_expected_result(const proto::OperationResult& expected,
                        const proto::OperationResult& result) {
  return expected.row_count() == result.row_count() &&
         expected.resume_key() == result.resume_key() &&
         expected.replicated_writes() == result.replicated_writes() &&
         (expected.digest().empty() ? expected.data() == result.data()
                                    : expected.digest() == compute_digest(result.data()));
}

}  // namespace interlock::txn
