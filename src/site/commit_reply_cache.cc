#include "site/commit_reply_cache.h"

#include <algorithm>

#include "base/serialization.h"

namespace interlock::site {
namespace {

constexpr Duration retention = 30s;  // No gateway waits longer.
constexpr std::size_t max_total_bytes = std::size_t{16} << 20;
constexpr std::size_t max_reply_bytes = std::size_t{256} << 10;

}  // namespace

void CommitReplyCache::add_reply(const proto::RoundReply& reply, TimePoint now) {
  if (reply.ByteSizeLong() > max_reply_bytes) return;
  entries_.push_back(
      {TransactionId{reply.transaction_id()}, now + retention, serialize_message(reply)});
  byte_count_ += sizeof(Entry) + entries_.back().encoded_reply.size();
  while (byte_count_ > max_total_bytes || entries_.front().expiry < now) {
    byte_count_ -= sizeof(Entry) + entries_.front().encoded_reply.size();
    entries_.pop_front();
  }
}

std::optional<proto::RoundReply> CommitReplyCache::find_reply(TransactionId id) const {
  const auto entry = std::ranges::find(entries_.rbegin(), entries_.rend(), id, &Entry::id);
  proto::RoundReply reply;
  if (entry == entries_.rend() || !parse_message(entry->encoded_reply, reply)) return std::nullopt;
  return reply;
}

}  // namespace interlock::site
