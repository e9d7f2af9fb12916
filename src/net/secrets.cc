#include "net/secrets.h"

#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include "base/check.h"

namespace interlock::net {

std::string generate_random_bytes(std::size_t size) {
  std::string bytes(size, '\0');
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(size)) == 1);
  return bytes;
}

std::string generate_random_hex(std::size_t size) {
  return absl::BytesToHexString(generate_random_bytes(size));
}

}  // namespace interlock::net
