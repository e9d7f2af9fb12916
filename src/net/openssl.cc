#include "net/openssl.h"

#include <openssl/err.h>

#include <system_error>

#include "base/error.h"
#include "net/tls.h"

namespace interlock::net {

std::string take_openssl_error() {
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown TLS error";
}

void check_openssl(bool has_succeeded, std::string_view operation) {
  if (has_succeeded) return;
  throw_error(error_code::io_error, "cannot {}: {}", operation, take_openssl_error());
}

void throw_tls_error(std::string_view reason) {
  throw_error(error_code::connection_failure, "{}{}", tls_failure_prefix, reason);
}

}  // namespace interlock::net
