#include "site/commit_reply_cache.h"

#include <algorithm>

#include "base/serialization.h"

namespace interlock::site {
namespace {

constexpr Duration retention = 30s;  // No gateway waits longer.
// For each node. It may install a snapshot before it has applied the entries that it has.
constexpr std::size_t retained_bytes = std::size_t{8} << 20;
// For each node. It bounds a replay of the log, during which no node may have reported.
constexpr std::size_t max_bytes = std::size_t{512} << 20;

}  // namespace

void CommitReplyCache::Queue::pop_entry() {
  byte_count -= sizeof(Entry) + entries.front().encoded_reply.size();
  entries.pop_front();
}

void CommitReplyCache::add_reply(NodeId node, LogIndex index, const proto::RoundReply& reply,
                                 TimePoint now) {
  Queue& queue = queues_[node];
  queue.entries.push_back(
      {TransactionId{reply.transaction_id()}, index, now + retention, serialize_message(reply)});
  queue.byte_count += sizeof(Entry) + queue.entries.back().encoded_reply.size();
  while (queue.byte_count > max_bytes) queue.pop_entry();
}

void CommitReplyCache::evict_replies(absl::FunctionRef<LogIndex(NodeId)> get_commit_index,
                                     TimePoint now) {
  for (auto& [node, queue] : queues_) {
    while (!queue.entries.empty() && (queue.entries.front().expiry < now ||
                                      (queue.byte_count > retained_bytes &&
                                       queue.entries.front().index <= get_commit_index(node)))) {
      queue.pop_entry();
    }
  }
}

std::optional<proto::RoundReply> CommitReplyCache::find_reply(NodeId node, TransactionId id) const {
  const auto queue = queues_.find(node);
  if (queue == queues_.end()) return std::nullopt;
  const std::deque<Entry>& entries = queue->second.entries;
  const auto entry = std::ranges::find(entries.rbegin(), entries.rend(), id, &Entry::id);
  proto::RoundReply reply;
  if (entry == entries.rend() || !parse_message(entry->encoded_reply, reply)) return std::nullopt;
  return reply;
}

void CommitReplyCache::hold_reply(LogIndex intent_index, const proto::GatewayAddress& gateway,
                                  proto::GatewayReply reply) {
  held_replies_.emplace(intent_index, HeldReply{gateway, std::move(reply)});
}

void CommitReplyCache::release_replies(LogIndex witnessed_index, Sender send_reply) {
  while (!held_replies_.empty() && held_replies_.begin()->first <= witnessed_index) {
    const auto held = held_replies_.extract(held_replies_.begin());
    send_reply(held.mapped().gateway, std::move(held.mapped().reply));
  }
}

}  // namespace interlock::site
