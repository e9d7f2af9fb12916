#include "txn/router/snapshot_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "kv/error_conversion.h"
#include "txn/errors.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

using Reply = proto::SnapshotReply;

constexpr Duration read_probe_interval = 300ms;
// A site that has not given its clock by then is left out, however it answers probes.
constexpr Duration optional_read_timeout = 1s;

void add_control_read(const proto::SnapshotRead& read, proto::SnapshotRead::Kind kind,
                      proto::SnapshotRequest& request) {
  proto::SnapshotRead& control = *request.add_reads();
  control.set_read_id(read.read_id());
  control.set_site(read.site());
  control.set_kind(kind);
  control.set_is_optional(read.is_optional());
}

}  // namespace

SnapshotClient::Call::~Call() {
  client_.calls_.erase(first_id_);
  proto::SnapshotRequest request;
  for (const Read& read : reads_) {
    if (read.is_pending && !read.request.part().empty()) {
      add_control_read(read.request, proto::SnapshotRead::CANCEL, request);
    }
  }
  if (!request.reads().empty()) client_.environment_.send_snapshot_request(std::move(request));
}

std::unique_ptr<SnapshotClient::Call> SnapshotClient::create_call(
    std::vector<proto::SnapshotRead> reads, Callback on_replies) {
  auto call = std::make_unique<Call>(*this);
  call->first_id_ = next_id_;
  call->replies_.resize(reads.size());
  call->on_replies_ = std::move(on_replies);
  for (proto::SnapshotRead& read : reads) {
    read.set_read_id(next_id_++);
    const Duration timeout = read.is_optional()
                                 ? optional_read_timeout
                                 : progress_timeout + get_transfer_allowance(read.part().size());
    call->reads_.push_back(
        {.request = std::move(read), .deadline = environment_.get_time() + timeout});
  }
  calls_.emplace(call->first_id_, call.get());
  return call;
}

std::unique_ptr<SnapshotClient::Call> SnapshotClient::start_reads(
    std::vector<proto::SnapshotRead> reads, Callback on_replies) {
  std::unique_ptr<Call> call = create_call(std::move(reads), std::move(on_replies));
  proto::SnapshotRequest request;
  for (Call::Read& read : call->reads_) add_run(*call, read, request);
  environment_.send_snapshot_request(std::move(request));
  return call;
}

std::unique_ptr<SnapshotClient::Call> SnapshotClient::request_stale_timestamp(
    proto::StaleTimestampRequest stale_request, Callback on_replies) {
  std::vector<proto::SnapshotRead> reads(1);
  reads.front().set_site(home_site_);
  std::unique_ptr<Call> call = create_call(std::move(reads), std::move(on_replies));
  call->stale_request_ = std::move(stale_request);
  call->stale_request_.set_read_id(call->first_id_);
  proto::SnapshotRequest request;
  add_run(*call, call->reads_.front(), request);
  environment_.send_snapshot_request(std::move(request));
  return call;
}

void SnapshotClient::add_run(const Call& call, Call::Read& read,
                             proto::SnapshotRequest& request) const {
  read.probe_time = environment_.get_time() + read_probe_interval +
                    get_transfer_allowance(read.request.part().size());
  if (call.stale_request_.read_id() != 0) {
    *request.mutable_stale_timestamp() = call.stale_request_;
  } else {
    *request.add_reads() = read.request;
  }
}

void SnapshotClient::receive_reply(Reply reply) {
  auto found = calls_.upper_bound(reply.read_id());
  if (found == calls_.begin()) return;
  Call& call = *(--found)->second;
  const std::size_t index = reply.read_id() - call.first_id_;
  if (index >= call.reads_.size() || !call.reads_[index].is_pending) return;
  Call::Read& read = call.reads_[index];

  if (reply.state() == Reply::RUNNING) {
    if (read.request.is_optional()) return;
    read.deadline = std::max(read.deadline, environment_.get_time() + progress_timeout);
    return;
  }
  if (reply.state() == Reply::UNKNOWN) {
    proto::SnapshotRequest request;
    add_run(call, read, request);
    return environment_.send_snapshot_request(std::move(request));
  }
  read.is_pending = false;
  if (reply.has_error() && !read.request.is_optional()) {
    call.replies_ = {std::move(reply)};
  } else {
    call.replies_[index] = std::move(reply);
    if (std::ranges::any_of(call.reads_, &Call::Read::is_pending)) return;
  }
  calls_.erase(found);
  std::exchange(call.on_replies_, nullptr)(std::move(call.replies_));
}

void SnapshotClient::schedule_probes() {
  for (const auto& [first_id, call] : calls_) {
    for (Call::Read& read : call->reads_) read.probe_time = {};
  }
}

void SnapshotClient::sweep_timeouts() {
  const TimePoint now = environment_.get_time();
  proto::SnapshotRequest probes;
  std::vector<Reply> failures;
  for (const auto& [first_id, call] : calls_) {
    for (Call::Read& read : call->reads_) {
      if (read.is_pending && now >= read.deadline) {
        Reply& failure = failures.emplace_back();
        failure.set_read_id(read.request.read_id());
        failure.set_state(Reply::FAILED);
        *failure.mutable_error() =
            kv::encode_error(make_site_error(read.request.site(), "did not answer a read"));
      } else if (read.is_pending && now >= read.probe_time) {
        read.probe_time = now + read_probe_interval;
        add_control_read(read.request, proto::SnapshotRead::PROBE, probes);
      }
    }
  }
  if (!probes.reads().empty()) environment_.send_snapshot_request(std::move(probes));
  for (Reply& failure : failures) receive_reply(std::move(failure));
}

}  // namespace interlock::txn
