#include "sql/types/environment.h"

#include <openssl/sha.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <string>
#include <utility>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "kv/query_meter.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_text.h"
#include "sql/types/utf8.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_zone_name_size = 64;

// Excludes paths outside the zone database, and the machine's own zone, which differs among nodes.
bool is_zone_name(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '/' || byte == '_' || byte == '-' || byte == '+';
  };
  return !name.empty() && name.size() <= max_zone_name_size && absl::ascii_isalpha(name.front()) &&
         std::ranges::all_of(name, is_allowed) && name != "localtime";
}

std::string_view consume_abbreviation(std::string_view& name) {
  const std::string_view original = name;
  if (skip_prefix(name, "UTC") || skip_prefix(name, "GMT")) return original.substr(0, 3);
  const std::size_t end = name.find('>');
  if (!name.starts_with('<') || end > max_zone_name_size) return {};
  name.remove_prefix(end + 1);
  return original.substr(1, end - 1);
}

}  // namespace

std::optional<std::string> find_offset_abbreviation(std::string_view name) {
  const std::string_view abbreviation = consume_abbreviation(name);
  return parse_posix_offset(name) ? std::optional<std::string>(abbreviation) : std::nullopt;
}

std::optional<TimeZone> find_time_zone(std::string_view name) {
  if (double hours = 0; absl::SimpleAtod(to_absl(name), &hours)) {
    if (!(std::abs(hours) < 24)) return std::nullopt;
    return absl::FixedTimeZone(static_cast<int>(hours * 3600));
  }
  const bool is_eastward = skip_prefix(name, "Fixed/UTC");
  std::string_view offset_text = name;
  consume_abbreviation(offset_text);
  if (const std::optional<int> offset = parse_posix_offset(offset_text)) {
    return absl::FixedTimeZone(is_eastward ? *offset : -*offset);
  }
  if (!is_zone_name(name)) return std::nullopt;
  for (const std::string& spelling :
       {std::string(name), to_upper_case(name), capitalize_words(name)}) {
    if (const std::optional<TimeZone> zone = load_named_zone(spelling)) return zone;
  }
  return std::nullopt;
}

std::int64_t to_timestamp(WallTime time) {
  return time.time_since_epoch().count() - unix_epoch_offset_seconds * microseconds_per_second;
}

// xoroshiro128++
std::uint64_t Environment::draw_random_bits() {
  auto& [first, second] = random_state;
  const std::uint64_t result = std::rotl(first + second, 17) + first;
  second ^= first;
  first = std::rotl(first, 49) ^ second ^ (second << 21);
  second = std::rotl(second, 28);
  return result;
}

// A site must compute the same value in every run of an operation, so it cannot read a random
// source. SHA-256 of a key and a nonce of fixed sizes is a pseudorandom function.
std::array<std::uint64_t, 2> Environment::draw_secret_bits() {
  std::string input(secret_key.data(), secret_key.size());
  append_big_endian(input, draw_random_bits(), 8);
  append_big_endian(input, draw_random_bits(), 8);
  std::array<char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return {load_big_endian({digest.data(), 8}), load_big_endian({digest.data() + 8, 8})};
}

void Environment::report_work() {
  const kv::Work work = std::exchange(unreported_work, {});
  kv::QueryMeter::count_estimated_work(work);
  if (work_meter != nullptr) work_meter->charge_work(work);
}

}  // namespace interlock::sql
