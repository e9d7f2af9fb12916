#include "site/change_publisher.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "site/change_filter.h"

namespace interlock::site {
namespace {

// A batch costs each reader a system call and a wake-up, and adds up to this much to its lag.
constexpr Duration publish_interval = 10ms;
constexpr Duration idle_publish_interval = 25ms;
constexpr Duration subscription_timeout = 3s;
constexpr Duration retention_interval = 100ms;
constexpr Duration retention_timeout = 15min;
constexpr Duration max_required_age = 1s;
constexpr std::size_t max_batch_bytes = std::size_t{2} << 20;  // A larger entry travels alone.
constexpr std::size_t max_unconsumed_bytes = std::size_t{24} << 20;
constexpr std::size_t max_running_copy_count = 2;

void set_position(proto::ChangeBatch& batch, raft::LogPosition position) {
  batch.mutable_position()->set_term(position.term);
  batch.mutable_position()->set_index(position.index);
}

}  // namespace

void ChangePublisher::receive_message(NodeAddress source, proto::StreamMessage message) {
  if (message.has_subscription()) return receive_subscription(source, message.subscription());
  if (!message.has_copy_request()) return;
  // A deposed leader may have older rows than the reader.
  if (message.copy_request().min_index() > resources_.raft_log.get_status().applied_index) return;
  std::erase_if(copy_requests_, [&](const auto& queued) { return queued.first == source; });
  copy_requests_.emplace_back(source, std::move(*message.mutable_copy_request()));
  start_copies();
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
      return resources_.environment.send_message(reader, StreamKind::changes, std::move(message));
    }
    const auto stream = std::make_shared<Stream>(
        Stream{.reader = reader,
               .subscription_id = subscription.subscription_id(),
               .stream_id = context_.random.draw_bits(),
               .key_spaces = {subscription.key_spaces().begin(), subscription.key_spaces().end()},
               .position = {subscription.position().term(), subscription.position().index()},
               .cursor = raft::LogCursor(resources_.raft_log.get_log())});
    found = streams_.insert_or_assign(reader, stream).first;
    // After a crash, a reader's rows may be ahead of its position. Only the current leader's start
    // point is certain to be past them.
    context_.log.confirm_leadership([this, stream] { start_stream(*stream); });
  }
  Stream& stream = *found->second;
  stream.consumed_bytes = std::max(stream.consumed_bytes, subscription.consumed_bytes());
  stream.heard_time = context_.now;
  const LogIndex reported_index = subscription.position().index();
  record_position(
      std::uint64_t{reader.site} << 32 | reader.node,
      reported_index != 0 ? reported_index : resources_.raft_log.get_status().applied_index);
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
  if (stream.position.index == 0 || stream.position.index > applied_index ||
      !log.contains(stream.position)) {
    start_point.has_gap = true;
    stream.position = start_point.position;
  }
  stream.is_busy = false;
}

void ChangePublisher::publish_changes() {
  if (context_.now < get_next_deadline()) return;
  next_publish_time_ = context_.now + (streams_.empty() ? retention_interval : publish_interval);
  retain_unread_entries();
  const LogIndex base_index = resources_.raft_log.get_log().get_base_index();
  absl::erase_if(streams_, [&](const auto& entry) {
    const Stream& stream = *entry.second;
    return context_.now - stream.heard_time > subscription_timeout ||
           (!stream.is_busy && stream.position.index < base_index);
  });

  std::vector<StreamList> groups;
  for (const auto& [reader, stream] : streams_) {
    if (stream->is_busy) continue;
    if (stream->sent_bytes > stream->consumed_bytes + max_unconsumed_bytes) {
      // The sequence number tells the reader if the unconsumed batches were lost.
      if (context_.now - stream->sent_time >= idle_publish_interval) send_batch(*stream, {}, 0);
    } else if (stream->start_point && stream->position == stream->start_point->position) {
      publish_prepares(stream);
    } else {
      const auto group = std::ranges::find_if(groups, [&stream = stream](const StreamList& list) {
        const Stream& first = *list.front();
        return !first.start_point && !stream->start_point && first.position == stream->position &&
               first.key_spaces == stream->key_spaces;
      });
      (group == groups.end() ? groups.emplace_back() : *group).push_back(stream);
    }
  }
  for (const StreamList& group : groups) publish_entries(group);
}

void ChangePublisher::retain_unread_entries() {
  absl::erase_if(positions_, [&](const auto& entry) {
    return context_.now - entry.second.second > retention_timeout;
  });
  LogIndex retained_index = UINT64_MAX;
  for (const auto& [reader, position] : positions_) {
    retained_index = std::min(retained_index, position.first);
  }
  // One large entry can exceed any limit, and must not cut off a reader that keeps up.
  LogIndex required_index = UINT64_MAX;
  for (const auto& [reader, stream] : streams_) {
    if (context_.now - stream->current_time < max_required_age) {
      required_index = std::min(required_index, stream->position.index);
    }
  }
  resources_.raft_log.retain_entries(retained_index, required_index);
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
  encode_and_send({stream}, batch, [prepares = std::move(prepares), stream] {
    return filter_prepares(prepares, stream->key_spaces);
  });
}

void ChangePublisher::publish_entries(const StreamList& streams) {
  Stream& first = *streams.front();
  const LogIndex applied_index = resources_.raft_log.get_status().applied_index;
  const LogIndex last_index = first.start_point ? first.start_point->position.index : applied_index;
  std::vector<std::shared_ptr<const std::string>> payloads;
  raft::LogPosition position = first.position;
  std::size_t byte_count = 0;
  while (position.index < last_index && byte_count < max_batch_bytes) {
    const raft::LogEntry* entry = first.cursor.fetch_entry(position.index + 1);
    if (entry == nullptr) break;
    position = {entry->term, position.index + 1};
    byte_count += raft::get_entry_size(*entry);
    if (!entry->payload->empty()) payloads.push_back(entry->payload);
  }
  if (byte_count == 0 && context_.now - first.sent_time < idle_publish_interval) return;

  const LogicalTime closed_timestamp =
      position.index == applied_index ? resources_.close_timestamp() : LogicalTime();
  proto::ChangeBatch batch;
  set_position(batch, position);
  batch.set_max_timestamp(resources_.versions.get_max_timestamp());
  batch.set_log_bytes(byte_count);
  for (const auto& stream : streams) {
    stream->position = position;
    if (position.index == applied_index) stream->current_time = context_.now;
  }
  if (payloads.empty()) {
    proto::EntryPayload entry;
    entry.set_closed_timestamp(closed_timestamp);
    batch.set_entry(serialize_message(entry));
    for (const auto& stream : streams) send_batch(*stream, batch, closed_timestamp);
    return;
  }
  encode_and_send(streams, batch,
                  [payloads = std::move(payloads), stream = streams.front(), closed_timestamp] {
                    proto::EntryPayload entry = filter_entries(payloads, stream->key_spaces);
                    entry.set_closed_timestamp(
                        std::max<LogicalTime>(entry.closed_timestamp(), closed_timestamp));
                    return entry;
                  });
}

void ChangePublisher::encode_and_send(const StreamList& streams, const proto::ChangeBatch& batch,
                                      std::function<proto::EntryPayload()> make_entry) {
  struct Job {
    std::vector<proto::ChangeBatch> batches;  // One for each stream.
    LogicalTime closed_timestamp = 0;
  };
  const auto job = std::make_shared<Job>(Job{std::vector(streams.size(), batch)});
  for (const auto& stream : streams) stream->is_busy = true;
  context_.run_in_background(
      txn::WorkKind::serialization,
      [job, make_entry = std::move(make_entry)] {
        const proto::EntryPayload entry = make_entry();
        job->closed_timestamp = entry.closed_timestamp();
        const std::string encoded = serialize_message(entry);
        for (proto::ChangeBatch& copy : job->batches) copy.set_entry(encoded);
      },
      [this, job, streams] {
        for (std::size_t index = 0; index < streams.size(); ++index) {
          streams[index]->is_busy = false;
          send_batch(*streams[index], std::move(job->batches[index]), job->closed_timestamp);
        }
      });
}

void ChangePublisher::send_batch(Stream& stream, proto::ChangeBatch batch,
                                 LogicalTime closed_timestamp) {
  batch.set_subscription_id(stream.subscription_id);
  batch.set_stream_id(stream.stream_id);
  batch.set_sequence(++stream.sent_count);
  batch.set_echoed_time_us((stream.reader_time + (context_.now - stream.heard_time)).count());
  if (closed_timestamp != 0) batch.set_closed_age_us(context_.read_clock() - closed_timestamp);
  stream.sent_bytes += batch.entry().size();
  stream.sent_time = context_.now;
  proto::PeerMessage message;
  *message.mutable_stream()->mutable_batch() = std::move(batch);
  resources_.environment.send_message(stream.reader, StreamKind::changes, std::move(message));
}

// A copy pins nothing. The reader corrects the rows that change meanwhile from the stream.
void ChangePublisher::start_copies() {
  for (; !copy_requests_.empty() && running_copy_count_ < max_running_copy_count;
       copy_requests_.pop_front()) {
    ++running_copy_count_;
    const auto reply = std::make_shared<proto::CopyReply>();
    reply->set_request_id(copy_requests_.front().second.request_id());
    context_.run_in_background(
        txn::WorkKind::snapshot,
        [&rows = resources_.rows, request = std::move(copy_requests_.front().second), reply] {
          copy_rows(rows, request, *reply);
        },
        [this, reader = copy_requests_.front().first, reply] {
          reply->set_max_index(resources_.raft_log.get_status().applied_index);
          proto::PeerMessage message;
          *message.mutable_stream()->mutable_copy_reply() = std::move(*reply);
          resources_.environment.send_message(reader, StreamKind::copies, std::move(message));
          --running_copy_count_;
          start_copies();
        });
  }
}

}  // namespace interlock::site
