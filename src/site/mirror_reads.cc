#include "site/mirror_reads.h"

#include <utility>

#include "base/serialization.h"
#include "txn/protocol.h"
#include "txn/snapshot/snapshot_view.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_job_count = 1024;

}  // namespace

MirrorReads::~MirrorReads() {
  for (const auto& [key, job] : jobs_) job->is_canceled = true;
}

bool MirrorReads::take_reads(proto::GatewayRequest& request) {
  if (resources_.mirrors == nullptr || !request.has_snapshot()) return false;
  proto::SnapshotRequest& body = *request.mutable_snapshot();
  auto& reads = *body.mutable_reads();
  for (auto read = reads.begin(); read != reads.end();) {
    read = take_read(request.gateway(), *read) ? reads.erase(read) : read + 1;
  }
  return reads.empty() && !body.has_stale_timestamp() && body.held_timestamps().empty();
}

bool MirrorReads::take_read(const proto::GatewayAddress& gateway, proto::SnapshotRead& read) {
  const Key key{gateway.node(), gateway.index(), gateway.incarnation(), read.read_id()};
  const auto found = jobs_.find(key);
  if (found == jobs_.end() && !can_start(read)) return false;
  const TimePoint expiry = resources_.environment.get_time() + txn::progress_timeout;
  if (found == jobs_.end()) {
    const auto job = std::make_shared<Job>(gateway, std::move(read), expiry);
    jobs_[key] = job;
    resources_.environment.run_in_background(
        txn::WorkKind::snapshot,
        [job, &mirrors = *resources_.mirrors, &executor = resources_.executor] {
          run_job(*job, mirrors, executor);
        },
        [this, key, job] {
          jobs_.erase(key);
          if (!job->is_canceled) finish_job(*job);
        });
  } else if (read.kind() == proto::SnapshotRead::CANCEL) {
    found->second->is_canceled = true;
  } else {
    found->second->expiry = expiry;
    proto::GatewayReply reply;
    reply.mutable_snapshot()->set_read_id(read.read_id());
    reply.mutable_snapshot()->set_state(proto::SnapshotReply::RUNNING);
    resources_.send_to_gateway(gateway, std::move(reply));
  }
  return true;
}

// Only a stale read has a fixed timestamp and no observed clock.
bool MirrorReads::can_start(const proto::SnapshotRead& read) const {
  if (read.kind() != proto::SnapshotRead::RUN || read.needs_clock() || read.timestamp() == 0 ||
      read.observed_clock() != 0 || read.advance() != proto::SnapshotRead::NEVER ||
      jobs_.size() >= max_job_count) {
    return false;
  }
  const mirror::MirrorStatus status = resources_.mirrors->get_status(read.site());
  return status.is_ready() && read.timestamp() <= status.closed_timestamp;
}

void MirrorReads::run_job(Job& job, const mirror::MirrorSet& mirrors,
                          kv::OperationExecutor& executor) {
  proto::Part part;
  if (!parse_message(job.read.part(), part)) return;
  const mvcc::ReadPoint point{job.read.timestamp(), 0, job.read.collected_sites()};
  const std::shared_ptr<const mirror::SiteView> view = mirrors.get_view(job.read.site());
  if (!view || view->status.closed_timestamp < point.timestamp) return;
  const std::unique_ptr<mvcc::Snapshot> snapshot = view->versions->create_snapshot(point, executor);
  if (!snapshot) return;
  const txn::SnapshotRun run = txn::run_part_on_snapshot(
      part, *snapshot, executor,
      {.is_canceled = &job.is_canceled, .key_spaces = view->status.ready_key_spaces.get()});
  // The mirror may have erased rows that the source still has.
  if (run.is_complete() && run.result.error().code() != error_code::serialization_failure) {
    job.result = serialize_message(run.result);
  }
}

void MirrorReads::finish_job(Job& job) {
  if (!job.result) {
    proto::GatewayRequest request;
    *request.mutable_gateway() = job.gateway;
    *request.mutable_snapshot()->add_reads() = std::move(job.read);
    return resources_.send_to_source(std::move(request));
  }
  proto::GatewayReply reply;
  reply.mutable_snapshot()->set_read_id(job.read.read_id());
  reply.mutable_snapshot()->set_timestamp(job.read.timestamp());
  reply.mutable_snapshot()->set_result(std::move(*job.result));
  resources_.send_to_gateway(job.gateway, std::move(reply));
}

void MirrorReads::sweep_timeouts() {
  for (const auto& [key, job] : jobs_) {
    if (resources_.environment.get_time() >= job->expiry) job->is_canceled = true;
  }
}

}  // namespace interlock::site
