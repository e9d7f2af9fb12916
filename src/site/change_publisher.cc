#include "site/change_publisher.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "mirror/standby_batches.h"
#include "site/change_filter.h"
#include "site/standby/log_segment.h"

namespace interlock::site {
namespace {

using mirror::max_batch_bytes;
using mirror::standby_interval;

// The intervals between batches, for up to `unscaled_site_count` sites. A batch costs both ends a
// system call and a wake-up, so they grow with more sites.
constexpr Duration active_interval = 8ms;  // Two ticks.
constexpr Duration idle_interval = 20ms;   // Also for a batch without entries.
constexpr int unscaled_site_count = 8;
constexpr Duration unknown_age = 24h * 365;
constexpr int max_queued_batch_count = 4;
constexpr Duration subscription_timeout = 3s;
constexpr Duration retention_interval = 100ms;
// Stands for the readers of earlier leaders, until all have subscribed again.
constexpr NodeAddress inherited_reader{};
// The entries that a site witnesses count this much less toward a mirror's checkpoints. They change
// no mirror, but the log after each checkpoint is kept.
constexpr std::size_t witnessed_bytes_divisor = 16;
constexpr Duration max_required_age = 1s;
constexpr std::size_t max_unconsumed_bytes = std::size_t{24} << 20;

Duration scale_interval(Duration interval, SiteSet sites) {
  const int site_count = static_cast<int>(sites.size());
  return std::clamp(interval * site_count / unscaled_site_count, interval, standby_interval);
}

void set_position(proto::ChangeBatch& batch, raft::LogPosition position) {
  batch.mutable_position()->set_term(position.term);
  batch.mutable_position()->set_index(position.index);
}

}  // namespace

ChangePublisher::ChangePublisher(Resources resources)
    : resources_(std::move(resources)),
      context_(resources_.context),
      copy_server_({context_, resources_.rows,
                    [this] { return resources_.raft_log.get_status().applied_index; },
                    std::bind_front(&ChangePublisher::is_standby, this),
                    std::bind_front(&ChangePublisher::send_page, this)}) {
  const LogIndex index = resources_.raft_log.get_site_retained_index();
  if (index != UINT64_MAX) positions_[inherited_reader] = {index, context_.now};
}

void ChangePublisher::receive_message(NodeAddress source, proto::StreamMessage message) {
  if (message.has_subscription()) return receive_subscription(source, message.subscription());
  if (message.has_copy_request())
    copy_server_.receive_request(source, std::move(*message.mutable_copy_request()));
}

void ChangePublisher::receive_subscription(NodeAddress reader,
                                           const proto::Subscription& subscription) {
  auto found = streams_.find(reader);
  if (found == streams_.end() || found->second->subscription_id != subscription.subscription_id()) {
    if (subscription.received_count() != 0) {
      proto::PeerMessage message;
      proto::ChangeBatch& refusal = *message.mutable_stream()->mutable_batch();
      refusal.set_subscription_id(subscription.subscription_id());
      refusal.set_kind(proto::ChangeBatch::UNKNOWN_SUBSCRIPTION);
      return resources_.environment.run_on_publisher(
          [reader, message](MessageSender send) { send(reader, StreamKind::changes, message); });
    }
    const auto stream = std::make_shared<Stream>(Stream{
        .output = std::make_shared<Output>(
            reader,
            kv::KeySpaceSet(subscription.key_spaces().begin(), subscription.key_spaces().end()),
            subscription.accepts_compression()),
        .subscription_id = subscription.subscription_id(),
        .stream_id = context_.random.draw_bits(),
        .position = {subscription.position().term(), subscription.position().index()},
        .cursor = raft::LogCursor(resources_.raft_log.get_log())});
    found = streams_.insert_or_assign(reader, stream).first;
    // After a crash, a reader's rows may be ahead of its position. Only the current leader's start
    // point is certain to be past them.
    context_.log.confirm_leadership([this, stream] {
      start_stream(*stream);
      resources_.log.run_when_witnessed([this, stream] {
        stream->is_started = true;
        next_publish_time_ = context_.now;
      });
    });
  }
  Stream& stream = *found->second;
  stream.consumed_bytes = std::max(stream.consumed_bytes, subscription.consumed_bytes());
  stream.heard_time = context_.now;
  stream.relay_node = subscription.relay_node();
  stream.is_relay = subscription.is_relay();
  if (subscription.urgency() < std::exchange(stream.urgency, subscription.urgency())) {
    stream.due_time = next_publish_time_ = context_.now;
  }
  LogIndex index = resources_.raft_log.get_status().applied_index;
  for (const LogIndex reported :
       {subscription.position().index(), subscription.checkpoint_index()}) {
    if (reported != 0) index = std::min(index, reported);
  }
  positions_[reader] = {index, context_.now};
  stream.reader_time = Duration(subscription.reader_time_us());
}

void ChangePublisher::start_stream(Stream& stream) {
  const raft::Log& log = resources_.raft_log.get_log();
  const LogIndex applied_index = resources_.raft_log.get_status().applied_index;
  StartPoint& start_point = stream.start_point.emplace(
      StartPoint{.position = {log.get_term(applied_index), applied_index},
                 .max_timestamp = resources_.versions.get_max_timestamp()});
  for (const auto& [id, writes] : resources_.versions.get_prepares()) {
    start_point.prepares.push_back(writes);
  }
  std::ranges::sort(start_point.prepares, {}, [](const auto& writes) { return writes->id; });
  // A reader's rows may be ahead of its position, after a page or a crash. So they may have commits
  // that a forced recovery has lost, even if the log still has that position.
  const bool precedes_forced_recovery =
      stream.position.term < resources_.raft_log.get_status().forced_recovery_term;
  if (stream.position.index == 0 || stream.position.index > applied_index ||
      precedes_forced_recovery || !log.contains(stream.position)) {
    if (stream.position.index > log.get_base_index()) {
      resources_.environment.log_event(
          fmt::format("this site has lost entries that the mirror at site {} node {} has applied",
                      stream.output->reader.site, stream.output->reader.node));
    }
    start_point.has_gap = true;
    stream.position = start_point.position;
  }
}

void ChangePublisher::publish_changes() {
  if (context_.now < get_next_deadline()) return;
  next_publish_time_ = context_.now + retention_interval;
  retain_unread_entries();
  copy_server_.run_timers();
  const LogIndex base_index = resources_.raft_log.get_log().get_base_index();
  absl::erase_if(streams_, [&](const auto& entry) {
    const Stream& stream = *entry.second;
    return context_.now - stream.heard_time > subscription_timeout ||
           (stream.is_started && stream.position.index < base_index);
  });

  assign_relays();
  std::vector<StreamList> groups;
  for (const auto& [reader, stream] : streams_) {
    if (!stream->is_started || stream->is_relayed || context_.now < stream->due_time) continue;
    // A stream that is behind continues soon, whatever its urgency.
    stream->due_time = find_next_multiple(context_.now, active_interval);
    if (stream->output->queued_batch_count >= max_queued_batch_count) continue;
    if (!has_credit(*stream)) {
      // The sequence number tells the reader if the unconsumed batches were lost.
      if (context_.now - stream->sent_time >= standby_interval) {
        send_batch({stream}, {}, [] { return EncodedEntry(); });
      }
    } else if (stream->start_point && stream->position == stream->start_point->position) {
      publish_prepares(stream);
    } else {
      const auto group = std::ranges::find_if(groups, [&stream = stream](const StreamList& list) {
        const Stream& first = *list.front();
        return !first.start_point && !stream->start_point && first.position == stream->position &&
               first.shared_urgency == stream->shared_urgency &&
               first.output->accepts_compression == stream->output->accepts_compression &&
               first.output->key_spaces == stream->output->key_spaces;
      });
      (group == groups.end() ? groups.emplace_back() : *group).push_back(stream);
    }
  }
  for (const StreamList& group : groups) publish_entries(add_relayed_streams(group));
  for (const auto& [reader, stream] : streams_) {
    if (stream->is_started && !stream->is_relayed)
      next_publish_time_ = std::min(next_publish_time_, stream->due_time);
  }
}

bool ChangePublisher::has_credit(const Stream& stream) {
  return stream.output->sent_bytes <= stream.consumed_bytes + max_unconsumed_bytes;
}

void ChangePublisher::assign_relays() {
  const auto is_following = [](const Stream& stream) {
    return stream.is_started && !stream.start_point && has_credit(stream);
  };
  for (const auto& [reader, stream] : streams_) stream->shared_urgency = stream->urgency;
  for (const auto& [reader, stream] : streams_) {
    stream->is_relayed = false;
    const auto found = streams_.find({reader.site, stream->relay_node});
    if (found == streams_.end() || stream->is_relay) continue;
    Stream& relay = *found->second;
    if (!relay.is_relay || !is_following(relay) || !is_following(*stream) ||
        relay.output->key_spaces != stream->output->key_spaces) {
      continue;
    }
    stream->is_relayed = stream->position == relay.position;
    if (stream->is_relayed) {
      relay.shared_urgency = std::min(relay.shared_urgency, stream->urgency);
    } else {
      // Streams that are published together reach the same position.
      stream->due_time = std::min(stream->due_time, relay.due_time);
    }
  }
}

ChangePublisher::StreamList ChangePublisher::add_relayed_streams(const StreamList& streams) const {
  StreamList result;
  for (const auto& relay : streams) {
    result.push_back(relay);
    const auto [site, node] = relay->output->reader;
    for (auto entry = streams_.lower_bound({site, 0});
         entry != streams_.end() && entry->first.site == site; ++entry) {
      if (entry->second->is_relayed && entry->second->relay_node == node)
        result.push_back(entry->second);
    }
  }
  return result;
}

bool ChangePublisher::have_all_readers_subscribed() const {
  const kv::Topology& topology = *resources_.topology.get_known();
  return std::ranges::all_of(topology.get_data_sites() - SiteSet{context_.site}, [&](SiteId site) {
    const NodeSet nodes = topology.get_site(site).get_connected_nodes();
    const auto has_subscribed = [&](NodeId node) { return positions_.contains({site, node}); };
    return resources_.has_mirrors_on_followers ? std::ranges::all_of(nodes, has_subscribed)
                                               : std::ranges::any_of(nodes, has_subscribed);
  });
}

void ChangePublisher::retain_unread_entries() {
  if (positions_.contains(inherited_reader) && have_all_readers_subscribed())
    positions_.erase(inherited_reader);
  const bool may_have_mirrored_tables = resources_.may_have_mirrored_tables();
  absl::erase_if(positions_, [&](const auto& entry) {
    return context_.now - entry.second.second > absent_node_retention_timeout ||
           (!may_have_mirrored_tables && !streams_.contains(entry.first));
  });
  LogIndex retained_index = UINT64_MAX;
  for (const auto& [reader, position] : positions_)
    retained_index = std::min(retained_index, position.first);
  resources_.raft_log.set_site_retained_index(retained_index);
  // One large entry can exceed any limit, and must not cut off a reader that keeps up.
  LogIndex required_index = UINT64_MAX;
  for (const auto& [reader, stream] : streams_) {
    if (context_.now - stream->current_time < max_required_age) {
      required_index = std::min(required_index, stream->position.index);
    }
  }
  resources_.raft_log.require_entries(required_index);
}

void ChangePublisher::publish_prepares(const std::shared_ptr<Stream>& stream) {
  StartPoint& start_point = *stream->start_point;
  std::vector<std::shared_ptr<const mvcc::WriteSet>> prepares;
  for (std::size_t byte_count = 0; !start_point.prepares.empty() && byte_count < max_batch_bytes;
       start_point.prepares.pop_back()) {
    const kv::SealedWrites& sealed = prepares.emplace_back(start_point.prepares.back())->sealed;
    byte_count += sealed.writes.size() + sealed.locks.size();
  }
  proto::ChangeBatch batch;
  batch.set_kind(proto::ChangeBatch::PREPARES);
  if (start_point.prepares.empty()) {
    batch.set_kind(proto::ChangeBatch::LAST_PREPARES);
    batch.set_has_gap(start_point.has_gap);
    batch.set_max_timestamp(start_point.max_timestamp);
    set_position(batch, start_point.position);
    stream->start_point.reset();
  }
  send_batch({stream}, batch, [prepares = std::move(prepares), output = stream->output] {
    return encode_entry(filter_prepares(prepares, output->key_spaces), output->accepts_compression);
  });
}

void ChangePublisher::publish_entries(const StreamList& streams) {
  Stream& first = *streams.front();
  const LogIndex streamed_index = resources_.log.get_streamed_index();
  const LogIndex last_index =
      first.start_point ? first.start_point->position.index : streamed_index;
  std::vector<std::shared_ptr<const std::string>> payloads;
  raft::LogPosition position = first.position;
  std::size_t byte_count = 0;
  while (position.index < last_index && byte_count < max_batch_bytes) {
    const raft::LogEntry* entry = first.cursor.fetch_entry(position.index + 1);
    if (entry == nullptr) break;
    position = {entry->term, position.index + 1};
    const std::size_t witnessed_bytes =
        entry->payload->size() - strip_witnessed_entries(*entry->payload).size();
    byte_count +=
        raft::get_entry_size(*entry) - witnessed_bytes + witnessed_bytes / witnessed_bytes_divisor;
    if (!entry->payload->empty()) payloads.push_back(entry->payload);
  }
  const Duration elapsed = context_.now - first.sent_time;
  const bool has_transactions = first.position.index < resources_.log.get_last_transaction_index();
  const bool lacks_versions = has_transactions &&
                              first.shared_urgency == proto::Subscription::STANDBY &&
                              mirror::should_omit_versions(
                                  byte_count, elapsed, resources_.min_unversioned_bytes_per_second);
  for (const auto& stream : streams) {
    stream->lacks_versions = lacks_versions;
    if (position.index >= streamed_index && !stream->start_point) {
      stream->due_time =
          find_next_multiple(context_.now, get_batch_interval(*stream, has_transactions));
    }
  }
  // The margin is for timers that run late.
  if (byte_count == 0 && elapsed < scale_interval(idle_interval, context_.get_sites()) * 4 / 5)
    return;

  const LogicalTime closed_timestamp =
      position.index >= streamed_index ? resources_.close_timestamp() : LogicalTime();
  proto::ChangeBatch batch;
  set_position(batch, position);
  batch.set_max_timestamp(resources_.versions.get_max_timestamp());
  batch.set_log_bytes(byte_count);
  if (position.index > resources_.log.get_witnessed_index())
    batch.set_unwitnessed_term(context_.term);
  batch.set_lacks_versions(lacks_versions);
  const BatchEncoder::Request request{first.position.index + 1, position.index, closed_timestamp,
                                      lacks_versions, first.output->accepts_compression};
  for (const auto& stream : streams) {
    stream->position = position;
    if (position.index >= streamed_index) stream->current_time = context_.now;
  }
  send_batch(streams, batch,
             [encoder = encoder_, request, output = first.output, payloads = std::move(payloads),
              now = context_.now] {
               return encoder->encode_entries(request, output->key_spaces, payloads, now);
             });
}

Duration ChangePublisher::get_batch_interval(const Stream& stream, bool has_transactions) const {
  if (stream.lacks_versions) return mirror::unversioned_interval;
  if (stream.shared_urgency == proto::Subscription::STANDBY) return standby_interval;
  if (stream.shared_urgency == proto::Subscription::IDLE && !has_transactions)
    return standby_interval;
  return scale_interval(
      stream.shared_urgency == proto::Subscription::ACTIVE ? active_interval : idle_interval,
      context_.get_sites());
}

void ChangePublisher::send_batch(const StreamList& streams, const proto::ChangeBatch& batch,
                                 std::function<EncodedEntry()> make_entry) {
  std::vector<std::pair<NodeAddress, proto::ChangeBatch>> headers;
  std::vector<std::shared_ptr<Output>> outputs;
  headers.reserve(streams.size());
  outputs.reserve(streams.size());
  for (const auto& stream : streams) {
    const auto set_stream_fields = [&](auto& header) {
      header.set_subscription_id(stream->subscription_id);
      header.set_stream_id(stream->stream_id);
      header.set_sequence(++stream->sent_count);
      header.set_echoed_time_us(
          (stream->reader_time + (context_.now - stream->heard_time)).count());
    };
    if (stream->is_relayed) {
      proto::ChangeBatch::Recipient& recipient = *headers.back().second.add_recipients();
      recipient.set_node(stream->output->reader.node);
      recipient.set_is_standby(stream->urgency == proto::Subscription::STANDBY);
      set_stream_fields(recipient);
    } else {
      set_stream_fields(headers.emplace_back(stream->output->reader, batch).second);
    }
    stream->sent_time = context_.now;
    ++outputs.emplace_back(stream->output)->queued_batch_count;
  }
  // A leader whose next bound is overdue may have been deposed, and then lacks later commits.
  const LogicalTime bound = resources_.log.get_recent_clock_bound();
  const LogicalTime confirmed_timestamp =
      bound - std::min<LogicalTime>(bound, resources_.min_clock_bound_lead.count());
  resources_.environment.run_on_publisher([confirmed_timestamp, headers = std::move(headers),
                                           outputs = std::move(outputs),
                                           clock = context_.read_clock(),
                                           first_timestamp = resources_.first_timestamp,
                                           make_entry = std::move(make_entry)](MessageSender send) {
    EncodedEntry entry = make_entry();
    // Within a term the logical clock is at least as fast as real time. Between terms it stands
    // still.
    const Duration closed_age =
        entry.closed_timestamp >= first_timestamp
            ? Duration(clock - std::min<LogicalTime>(entry.closed_timestamp, confirmed_timestamp))
            : unknown_age;
    proto::PeerMessage message;
    proto::ChangeBatch& sent = *message.mutable_stream()->mutable_batch();
    for (const auto& [reader, header] : headers) {
      sent = header;
      sent.set_closed_age_us(closed_age.count());
      sent.set_uncompressed_bytes(entry.uncompressed_bytes);
      sent.mutable_entry()->swap(entry.bytes);
      send(reader, StreamKind::changes, message);
      sent.mutable_entry()->swap(entry.bytes);
    }
    for (const auto& output : outputs) {
      output->sent_bytes += std::max<std::size_t>(entry.bytes.size(), entry.uncompressed_bytes);
      --output->queued_batch_count;
    }
  });
}

void ChangePublisher::send_page(NodeAddress reader, std::uint64_t request_id,
                                std::shared_ptr<const proto::CopyReply> page) const {
  resources_.log.run_when_witnessed([this, reader, request_id, page = std::move(page)] {
    resources_.environment.run_on_publisher([reader, request_id, page](MessageSender send) {
      proto::PeerMessage message;
      proto::CopyReply& reply = *message.mutable_stream()->mutable_copy_reply() = *page;
      reply.set_request_id(request_id);
      send(reader, StreamKind::copies, message);
    });
  });
}

bool ChangePublisher::is_standby(NodeAddress reader) const {
  const auto stream = streams_.find(reader);
  return stream != streams_.end() && stream->second->urgency == proto::Subscription::STANDBY;
}

}  // namespace interlock::site
