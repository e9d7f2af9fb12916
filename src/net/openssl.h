#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace interlock::net {

// Owns an OpenSSL object, which `free_object` releases.
template <typename T, auto free_object>
struct OpenSslDeleter {
  void operator()(T* object) const { free_object(object); }
};
template <typename T, auto free_object>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<T, free_object>>;

// Empties this thread's OpenSSL error queue, and returns the reason of its first error.
std::string take_openssl_error();

// Throws Error with `operation` and OpenSSL's reason, unless `has_succeeded`.
void check_openssl(bool has_succeeded, std::string_view operation);

// Throws the Error of a failed TLS connection.
[[noreturn]] void throw_tls_error(std::string_view reason);

}  // namespace interlock::net
