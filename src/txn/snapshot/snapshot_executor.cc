#include "txn/snapshot/snapshot_executor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

using Reply = proto::SnapshotReply;
using Request = proto::SnapshotRead;

constexpr std::size_t max_live_part_bytes = std::size_t{16} << 10;
// The estimated work of live runs may be this far ahead of the time that has passed.
constexpr Duration max_live_work_burst = 20ms;
// Of the runs that started recently. Older ones share the workers in time slices, and must not keep
// short ones from starting.
constexpr std::size_t max_recent_run_count = 32;
constexpr Duration recent_run_duration = 500ms;

Error make_too_old_error(SiteId site) {
  Error error = make_site_error(site, "no longer has the rows of the transaction's snapshot");
  error.detail = "Its leader has restarted, or old snapshots have exceeded their memory limit.";
  return error;
}

}  // namespace

SnapshotExecutor::~SnapshotExecutor() {
  for (const auto& [key, read] : reads_) {
    if (read->job) read->job->is_canceled = true;
  }
}

SnapshotExecutor::Key SnapshotExecutor::make_key(const ReadOrigin& origin, std::uint64_t read_id) {
  return {origin.site, origin.gateway.node(), origin.gateway.index(), origin.gateway.incarnation(),
          read_id};
}

// A read that has ended may have started again, with another job.
SnapshotExecutor::Read* SnapshotExecutor::find_read(const Key& key,
                                                    const std::shared_ptr<Job>& job) {
  const auto found = reads_.find(key);
  return found != reads_.end() && found->second->job == job ? found->second.get() : nullptr;
}

void SnapshotExecutor::receive_read(const ReadOrigin& origin, Request request) {
  const Key key = make_key(origin, request.read_id());
  const auto found = reads_.find(key);
  const bool is_running = found != reads_.end() && found->second->job;
  const TimePoint expiry = environment_.get_time() + progress_timeout;
  if (request.kind() == Request::CANCEL) {
    if (is_running) found->second->job->is_canceled = true;
    reads_.erase(key);
    return;
  }
  if (request.kind() == Request::PROBE || found != reads_.end()) {
    if (is_running) found->second->expiry = expiry;
    Reply reply;
    reply.set_read_id(request.read_id());
    reply.set_state(found != reads_.end() ? Reply::RUNNING : Reply::UNKNOWN);
    return environment_.send_reply(origin, std::move(reply));
  }

  Read& read = *(reads_[key] = std::make_unique<Read>());
  read.origin = origin;
  read.point = {request.timestamp(), request.observed_clock(), request.collected_sites()};
  read.job = std::make_shared<Job>();
  read.job->encoded_part = std::move(*request.mutable_part());
  read.expiry = expiry + get_transfer_allowance(read.job->encoded_part.size());
  read.request = std::move(request);
  if (!read.request.needs_clock()) return continue_read(read);
  environment_.read_confirmed_clock([this, key, job = read.job](LogicalTime clock) {
    Read* confirmed = find_read(key, job);
    if (confirmed == nullptr) return;
    confirmed->point.observed_clock = clock;
    if (job->encoded_part.empty()) return send_reply(*confirmed, {});
    if (confirmed->request.advance() == Request::REPEAT) confirmed->point.timestamp = clock;
    continue_read(*confirmed);
  });
}

bool SnapshotExecutor::is_blocked(Read& read) const {
  while (!read.blockers.empty() && !versions_.is_undecided(read.blockers.back().id)) {
    read.blockers.pop_back();
  }
  return !read.blockers.empty();
}

void SnapshotExecutor::continue_read(Read& read) {
  if (is_blocked(read) || !environment_.make_readable(read.point)) return wait_for_entry(read);
  const SnapshotRunOptions options{
      .silent_sites = ~failure_detector_.get_sites(SiteHealth::healthy),
      .settles_large_result =
          read.request.may_continue() && read.request.advance() != Request::NEVER,
      .must_settle = read.must_settle,
      .is_canceled = &read.job->is_canceled};
  if (try_live_run(read, options)) return finish_run(read);

  std::shared_ptr<mvcc::Snapshot> snapshot = versions_.create_snapshot(read.point, executor_);
  if (!snapshot) {
    const LogicalTime oldest_timestamp = versions_.get_oldest_timestamp();
    if (read.request.advance() == Request::NEVER || oldest_timestamp <= read.point.timestamp) {
      return fail_read(read, Reply::UNAVAILABLE, make_too_old_error(site_));
    }
    read.job->run = {.required_timestamp = oldest_timestamp};
    return finish_run(read);
  }
  queued_runs_.push_back(
      {make_key(read.origin, read.request.read_id()), read.job,
       [job = read.job, snapshot = std::move(snapshot), &executor = executor_, options]() mutable {
         run_job(*job, *std::exchange(snapshot, nullptr), executor, options);
       }});
  start_queued_runs();
}

// A result may be large, so a run starts only if it could leave again.
void SnapshotExecutor::start_queued_runs() {
  const TimePoint now = environment_.get_time();
  std::erase_if(recent_runs_,
                [&](const auto& recent) { return now - recent.second > recent_run_duration; });
  auto run = queued_runs_.begin();
  auto kept_end = run;
  for (; run != queued_runs_.end() && recent_runs_.size() < max_recent_run_count; ++run) {
    if (!run->job->is_canceled && environment_.is_congested(std::get<0>(run->key))) {
      std::swap(*kept_end++, *run);
      continue;
    }
    recent_runs_.emplace_back(run->job.get(), now);
    environment_.run_in_background(
        std::move(run->work), lifetime_.bind_callback([this, key = run->key, job = run->job] {
          std::erase_if(recent_runs_,
                        [&](const auto& recent) { return recent.first == job.get(); });
          if (Read* finished = find_read(key, job)) finish_run(*finished);
          start_queued_runs();
        }));
  }
  queued_runs_.erase(kept_end, run);
}

bool SnapshotExecutor::try_live_run(Read& read, const SnapshotRunOptions& options) {
  Job& job = *read.job;
  const TimePoint now = environment_.get_time();
  if (!environment_.allows_live_reads() || job.encoded_part.size() > max_live_part_bytes ||
      live_work_end_time_ > now + max_live_work_burst) {
    return false;
  }
  if (!job.part && !parse_message(job.encoded_part, job.part.emplace())) job.part.reset();
  if (!job.part || std::ranges::any_of(job.part->operations(), &proto::Operation::is_bulk)) {
    return false;
  }
  const auto snapshot = versions_.create_live_snapshot(read.point, executor_);
  if (!snapshot) return false;
  run_job(job, *snapshot, executor_, options);
  live_work_end_time_ =
      std::max(live_work_end_time_, now) + std::chrono::ceil<Duration>(job.run.charged_work);
  return !job.run.needs_worker;
}

void SnapshotExecutor::run_job(Job& job, const mvcc::Snapshot& snapshot,
                               kv::OperationExecutor& executor, const SnapshotRunOptions& options) {
  if (job.part || parse_message(job.encoded_part, job.part.emplace())) {
    job.run = run_part_on_snapshot(*job.part, snapshot, executor, options);
  } else {
    job.run = {};
    *job.run.result.mutable_error() =
        kv::encode_error(Error(error_code::protocol_violation, "a read's part is malformed"));
  }
  if (job.run.is_complete()) job.encoded_result = serialize_message(job.run.result);
  job.run.result = {};
}

void SnapshotExecutor::finish_run(Read& read) {
  SnapshotRun& run = read.job->run;
  read.must_settle = run.is_settled;
  Reply reply;
  if (run.is_complete()) {
    if (run.is_settled) {
      read.point.observed_clock = std::min(read.point.observed_clock, read.point.timestamp);
    }
    reply.set_result(std::move(read.job->encoded_result));
    return send_reply(read, std::move(reply));
  }
  read.blockers = std::move(run.blockers);
  if (run.required_timestamp != 0 && read.request.advance() == Request::NEVER) {
    return fail_read(read, Reply::UNAVAILABLE,
                     make_site_error(site_,
                                     "has a concurrent write that the transaction's "
                                     "snapshot can neither include nor leave out"));
  }
  // The blockers may require a still later timestamp, so wait for them first.
  if (read.blockers.empty()) {
    read.point.timestamp = run.required_timestamp;
    if (read.request.advance() == Request::REPORT) {
      reply.set_state(Reply::ADVANCED);
      return send_reply(read, std::move(reply));
    }
  }
  if (!fail_if_in_doubt(read)) continue_read(read);
}

void SnapshotExecutor::wait_for_entry(Read& read) {
  if (std::exchange(read.is_waiting, true)) return;
  waiting_keys_.push_back(make_key(read.origin, read.request.read_id()));
}

void SnapshotExecutor::on_entry_applied() {
  if (waiting_keys_.empty()) return;
  for (const Key& key : std::exchange(waiting_keys_, {})) {
    const auto found = reads_.find(key);
    if (found != reads_.end() && std::exchange(found->second->is_waiting, false)) {
      continue_read(*found->second);
    }
  }
}

bool SnapshotExecutor::fail_if_in_doubt(Read& read) {
  const SiteMask silent_sites = ~failure_detector_.get_sites(SiteHealth::healthy);
  for (const auto& [id, key] : read.blockers) {
    const SiteId home_site = get_home_site(id);
    if ((silent_sites & get_site_bit(home_site)) == 0 || !versions_.is_undecided(id)) {
      continue;
    }
    // A blocker without a key only kept the snapshot from settling, and the next run skips it.
    if (key.empty()) {
      read.blockers.clear();
      return false;
    }
    if (failure_detector_.get_health(home_site) != SiteHealth::unreachable) continue;
    const kv::KeyDescription row = executor_.describe_key(key, rows_);
    fail_read(read, Reply::FAILED, make_in_doubt_error(id, row.table_name, row.key_text, site_));
    return true;
  }
  return false;
}

void SnapshotExecutor::sweep_timeouts() {
  start_queued_runs();
  const TimePoint now = environment_.get_time();
  std::vector<Read*> waiting_reads;
  absl::erase_if(reads_, [&](const auto& entry) {
    Read& read = *entry.second;
    if (now < read.expiry && read.is_waiting) waiting_reads.push_back(&read);
    if (now >= read.expiry && read.job) read.job->is_canceled = true;
    return now >= read.expiry;
  });
  for (Read* read : waiting_reads) fail_if_in_doubt(*read);
  // An additive schema change stops blocking once its home site is silent.
  if (failure_detector_.get_sites(SiteHealth::suspected) == 0) return;
  for (const Key& key : waiting_keys_) {
    if (const auto found = reads_.find(key); found != reads_.end()) found->second->blockers.clear();
  }
  on_entry_applied();
}

void SnapshotExecutor::fail_read(Read& read, Reply::State state, const Error& error) {
  Reply reply;
  reply.set_state(state);
  *reply.mutable_error() = kv::encode_error(error);
  send_reply(read, std::move(reply));
}

void SnapshotExecutor::send_reply(Read& read, Reply reply) {
  reply.set_read_id(read.request.read_id());
  reply.set_timestamp(read.point.timestamp);
  reply.set_observed_clock(read.point.observed_clock);
  const Duration transfer_time = get_transfer_allowance(reply.result().size());
  environment_.send_reply(read.origin, std::move(reply));
  if (transfer_time == 0s) {
    reads_.erase(make_key(read.origin, read.request.read_id()));
    return;
  }
  // Until a large reply has arrived, the answer to a probe could overtake it.
  read.job.reset();
  read.expiry = environment_.get_time() + transfer_time;
}

}  // namespace interlock::txn
