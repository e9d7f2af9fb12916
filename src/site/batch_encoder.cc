#include "site/batch_encoder.h"

#include <utility>

#include "kv/compression.h"
#include "mirror/standby_batches.h"
#include "site/change_filter.h"

namespace interlock::site {
namespace {

constexpr std::size_t min_cached_batch_bytes = std::size_t{256} << 10;
constexpr std::size_t max_cached_bytes = std::size_t{64} << 20;
constexpr Duration cache_duration = 10s;

}  // namespace

EncodedEntry encode_entry(std::string entry, bool may_compress) {
  EncodedEntry encoded{std::move(entry)};
  if (may_compress) encoded.uncompressed_bytes = kv::compress_bytes(encoded.bytes);
  return encoded;
}

EncodedEntry BatchEncoder::encode_entries(
    const Request& request, const kv::KeySpaceSet& key_spaces,
    std::span<const std::shared_ptr<const std::string>> payloads, TimePoint now) {
  while (!cache_.empty() && (cache_.front().expiry <= now || cached_bytes_ > max_cached_bytes)) {
    cached_bytes_ -= cache_.front().entry.bytes.size();
    cache_.pop_front();
  }
  for (const CachedBatch& cached : cache_) {
    if (cached.request == request && cached.key_spaces == key_spaces) return cached.entry;
  }
  mirror::EntryTimestamps timestamps{request.closed_timestamp};
  std::string entry = filter_entries(payloads, key_spaces, timestamps);
  mirror::append_timestamps(entry, timestamps);
  if (request.lacks_versions) entry = mirror::merge_transactions(entry);
  EncodedEntry encoded = encode_entry(std::move(entry), request.may_compress);
  encoded.closed_timestamp = timestamps.closed_timestamp;
  if (encoded.bytes.size() >= min_cached_batch_bytes && request.closed_timestamp == 0) {
    cached_bytes_ += encoded.bytes.size();
    cache_.push_back({request, key_spaces, now + cache_duration, encoded});
  }
  return encoded;
}

}  // namespace interlock::site
