// The functions of the extensions uuid-ossp and pgcrypto.

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <utility>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "base/check.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

using enum TypeId;

constexpr std::size_t uuid_size = 16;

const EVP_MD* find_hash_algorithm(std::string_view name) {
  using NamedAlgorithm = std::pair<std::string_view, const EVP_MD* (*)()>;
  for (const auto& [known_name, get_algorithm] : {NamedAlgorithm("md5", EVP_md5),
                                                  {"sha1", EVP_sha1},
                                                  {"sha224", EVP_sha224},
                                                  {"sha256", EVP_sha256},
                                                  {"sha384", EVP_sha384},
                                                  {"sha512", EVP_sha512}}) {
    if (to_lower_case(name) == known_name) return get_algorithm();
  }
  throw_error(error_code::invalid_parameter_value, "Cannot use \"{}\": No such hash algorithm",
              name);
}

std::string hash_bytes(std::string_view bytes, const EVP_MD* algorithm) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  CHECK(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()),
                   nullptr, algorithm, nullptr) == 1);
  return digest;
}

Value compute_named_digest(const Call& call) {
  return Value(hash_bytes(call.get_string(0), find_hash_algorithm(call.get_string(1))));
}

Value compute_hmac(const Call& call) {
  const EVP_MD* algorithm = find_hash_algorithm(call.get_string(2));
  const std::string_view data = call.get_string(0);
  const std::string_view key = call.get_string(1);
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  CHECK(HMAC(algorithm, key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(data.data()), data.size(),
             reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr);
  return Value(std::move(digest));
}

std::string draw_secret_bytes(Environment& environment, std::size_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    for (const std::uint64_t word : environment.draw_secret_bits())
      append_big_endian(bytes, word, 8);
  }
  bytes.resize(size);
  return bytes;
}

Value generate_random_bytes(const Call& call) {
  constexpr std::int64_t max_size = 1024;
  if (call.get_integer(0) < 1 || call.get_integer(0) > max_size)
    throw Error(error_code::external_routine_invocation_exception, "Length not in range");
  return Value(draw_secret_bytes(call.environment, call.get_integer(0)));
}

Value make_versioned_uuid(std::string bytes, int version) {
  bytes.resize(uuid_size);
  bytes[6] = static_cast<char>((bytes[6] & 0x0f) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3f) | 0x80);
  return Value(std::move(bytes));
}

// The node is a random multicast address, so that no machine's address shows.
Value generate_time_uuid(const Call& call) {
  constexpr std::uint64_t epoch_ticks = 131'659'776'000'000'000;  // From 1582 to 2000, in 100 ns.
  const std::uint64_t ticks = epoch_ticks + 10 * call.environment.statement_timestamp;
  std::string bytes;
  append_big_endian(bytes, ticks, 4);
  append_big_endian(bytes, ticks >> 32, 2);
  append_big_endian(bytes, ticks >> 48, 2);
  bytes += draw_secret_bytes(call.environment, 8);
  bytes[10] = static_cast<char>(bytes[10] | 1);
  return make_versioned_uuid(std::move(bytes), 1);
}

Value generate_version_4_uuid(const Call& call) {
  return make_versioned_uuid(draw_secret_bytes(call.environment, uuid_size), 4);
}

template <int version>
Value generate_name_uuid(const Call& call) {
  return make_versioned_uuid(hash_bytes(std::string(call.get_string(0)).append(call.get_string(1)),
                                        version == 3 ? EVP_md5() : EVP_sha1()),
                             version);
}

template <int number>
Value get_namespace_uuid(const Call& call) {
  return parse_text(fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", number), uuid,
                    call.environment);
}

}  // namespace

std::vector<BuiltinFunction> get_extension_functions() {
  std::vector<BuiltinFunction> functions = {
      {"uuid_generate_v1", {}, uuid, generate_time_uuid, Volatility::per_call},
      {"uuid_generate_v1mc", {}, uuid, generate_time_uuid, Volatility::per_call},
      {"uuid_generate_v3", {uuid, text}, uuid, generate_name_uuid<3>},
      {"uuid_generate_v4", {}, uuid, generate_version_4_uuid, Volatility::per_call},
      {"uuid_generate_v5", {uuid, text}, uuid, generate_name_uuid<5>},
      {"uuid_nil", {}, uuid, [](const Call&) { return Value(std::string(uuid_size, '\0')); }},
      {"uuid_ns_dns", {}, uuid, get_namespace_uuid<0>},
      {"uuid_ns_url", {}, uuid, get_namespace_uuid<1>},
      {"uuid_ns_oid", {}, uuid, get_namespace_uuid<2>},
      {"uuid_ns_x500", {}, uuid, get_namespace_uuid<4>},
      {"digest", {text, text}, bytea, compute_named_digest},
      {"digest", {bytea, text}, bytea, compute_named_digest},
      {"hmac", {text, text, text}, bytea, compute_hmac},
      {"hmac", {bytea, bytea, text}, bytea, compute_hmac},
      {"gen_random_bytes", {integer}, bytea, generate_random_bytes, Volatility::per_call},
  };
  for (BuiltinFunction& function : functions)
    function.extension = function.name.starts_with("uuid_") ? "uuid-ossp" : "pgcrypto";
  return functions;
}

}  // namespace interlock::sql
