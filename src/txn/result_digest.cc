#include "txn/result_digest.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <cstddef>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::txn {
namespace {

constexpr std::size_t max_undigested_bytes = 512;

std::string compute_digest(const std::string& data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  // SHA256() would look up the algorithm in each call, which takes longer than hashing 1 KB.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  CHECK(EVP_Digest(data.data(), data.size(), reinterpret_cast<unsigned char*>(digest.data()),
                   nullptr, algorithm, nullptr) == 1);
  return digest;
}

}  // namespace

proto::OperationResult make_expected_result(const proto::OperationResult& result) {
  proto::OperationResult expected = result;
  expected.clear_clock_time();
  if (result.data().size() > max_undigested_bytes) {
    expected.set_digest(compute_digest(std::exchange(*expected.mutable_data(), {})));
  }
  return expected;
}

std::string encode_expected_result(const proto::OperationResult& result) {
  return result.data().size() <= max_undigested_bytes && result.clock_time() == 0
             ? serialize_message(result)
             : serialize_message(make_expected_result(result));
}

// The gateway may have used any field, so this compares whole encodings. Only the clock differs.
bool is_expected_result(const proto::OperationResult& expected,
                        const proto::OperationResult& result) {
  return encode_expected_result(expected) == encode_expected_result(result);
}

bool matches_expected_result(std::string_view encoded_expected,
                             const proto::OperationResult& result) {
  if (encode_expected_result(result) == encoded_expected) return true;
  proto::OperationResult expected;
  return parse_message(encoded_expected, expected) && is_expected_result(expected, result);
}

}  // namespace interlock::txn
