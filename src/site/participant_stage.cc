#include "site/participant_stage.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/check.h"

namespace interlock::site {
namespace {

// The participant polls these conditions much less often.
constexpr Duration backpressure_update_interval = 1ms;
// The replica thread waits for an older batch. That bounds the backlog, and a participant that is
// stuck on its disk stops the heartbeats too, so that another node takes over.
constexpr Duration max_batch_age = 250ms;
constexpr std::size_t max_spare_batch_count = 4;

}  // namespace

// From enqueue_batch() until it has finished, only the thread that runs it may use it.
struct ParticipantStage::Batch {
  explicit Batch(const txn::LeaderContext& leader)
      : failure_detector(leader.failure_detector), round_trip_times(leader.round_trip_times) {}

  std::vector<std::pair<LogicalTime, Input>> inputs;

  // The leader's state after the last input.
  TimePoint now;
  LogicalTime clock = 0;
  ParticipantLog::Status log_status;
  txn::FailureDetector failure_detector;
  txn::RoundTripTimes round_trip_times;
  SiteSet congested_sites;
  bool precomputes_rounds = false;

  // The participant's output.
  ParticipantLog::Requests log_requests;
  txn::Outbox outbox;
  std::vector<BackgroundJob> jobs;
  LogicalTime vote_time = 0;  // The latest so far.
  TimePoint deadline;
};

struct ParticipantStage::Queue {
  // Held while a batch is removed from `waiting_batches` and runs, so they run in order.
  std::mutex run_mutex;
  std::mutex batches_mutex;
  std::deque<std::pair<ParticipantStage*, Batch*>> waiting_batches;  // Guarded by batches_mutex.
  std::atomic<std::uint32_t> finished_count = 0;                     // Modulo 2^32.
};

ParticipantStage::ParticipantStage(txn::LeaderContext& leader, LeaderLog& log,
                                   const mvcc::VersionStore& versions, const kv::RowReader& store,
                                   kv::OperationExecutor& executor)
    : leader_(leader),
      leader_log_(log),
      versions_(versions),
      queue_(std::make_shared<Queue>()),
      failure_detector_(leader.failure_detector),
      context_{
          .site = leader.site,
          .term = leader.term,
          .log = log_,
          .failure_detector = failure_detector_,
          .run_in_background =
              [this](txn::WorkKind kind, std::function<void()> work,
                     std::function<void()> on_done) {
                jobs_.push_back({kind, std::move(work), std::move(on_done)});
              },
          .max_worker_operation_count = leader.max_worker_operation_count,
          .is_congested = [this](SiteId site) { return congested_sites_.contains(site); },
          .contention = leader.contention,
          .random = Random(leader.random.draw_bits()),
          .round_trip_times = leader.round_trip_times,
          .now = leader.now,
          .vote_times = leader.vote_times,
      },
      participant_(context_, store, executor) {
  std::vector<TransactionId> ids;
  for (const auto& [id, writes] : versions.get_prepares()) ids.push_back(id);
  std::ranges::sort(ids);
  for (const TransactionId id : ids) log_.restore_prepare(id, share_prepared_writes(id));
  participant_.restore_prepared(ids);
}

ParticipantStage::~ParticipantStage() { stop_queue(); }

ParticipantLog::SharedWrites ParticipantStage::share_prepared_writes(TransactionId id) const {
  const auto found = versions_.get_prepares().find(id);
  if (found == versions_.get_prepares().end()) return nullptr;
  return {found->second, &found->second->sealed};
}

ParticipantStage::Batch& ParticipantStage::get_open_batch(LogicalTime min_timestamp) {
  if (open_batch_) return *open_batch_;
  leader_log_.begin_batch(min_timestamp);
  if (spare_batches_.empty()) return *(open_batch_ = std::make_unique<Batch>(leader_));
  open_batch_ = std::move(spare_batches_.back());
  spare_batches_.pop_back();
  return *open_batch_;
}

void ParticipantStage::add_input(Input input) {
  const LogicalTime clock = leader_.read_clock();
  get_open_batch(clock).inputs.emplace_back(clock, std::move(input));
}

// A commit without home writes takes this path too, so that all commit records are in the order of
// their timestamps.
void ParticipantStage::append_commit(proto::Record record, bool has_home_writes,
                                     std::function<void()> on_applied) {
  const LogicalTime timestamp = record.commit().timestamp();
  get_open_batch(timestamp);  // The clock has already moved past it.
  add_input([this, has_home_writes,
             pending = LeaderLog::PendingRecord{std::move(record), std::move(on_applied)}](
                txn::Participant& participant) mutable {
    if (has_home_writes) participant.begin_home_commit(*pending.record.mutable_commit());
    log_.append_commit(std::move(pending));
  });
  if (has_home_writes) leader_log_.announce_commit(timestamp);
}

void ParticipantStage::on_entry_applied() {
  std::vector<ParticipantLog::SharedWrites> applied_writes;
  for (; !unapplied_records_.empty() &&
         unapplied_records_.front().number <= leader_log_.get_applied_count();
       unapplied_records_.pop_front()) {
    const std::optional<TransactionId> id = unapplied_records_.front().prepared_id;
    applied_writes.push_back(id ? share_prepared_writes(*id) : nullptr);
  }
  if (applied_writes.empty()) return;
  add_input(
      [this, applied_writes = std::move(applied_writes)](txn::Participant& participant) mutable {
        log_.complete_records(applied_writes, participant);
      });
}

TimePoint ParticipantStage::get_next_deadline() const {
  if (open_batch_) return TimePoint::min();
  // The end of a submitted batch starts a turn, and brings a new deadline.
  return unmerged_batches_.empty() ? deadline_ : TimePoint::max();
}

void ParticipantStage::update_backpressure() {
  if (leader_.now < next_backpressure_update_time_) return;
  next_backpressure_update_time_ = leader_.now + backpressure_update_interval;
  was_log_overloaded_ = leader_log_.is_overloaded();
  last_congested_sites_ = {};
  for (const SiteId site : leader_.get_sites()) {
    if (leader_.is_congested(site)) last_congested_sites_.insert(site);
  }
}

bool ParticipantStage::enqueue_batch() {
  if (get_next_deadline() > leader_.now) return false;
  update_backpressure();
  Batch& batch = get_open_batch(leader_.read_clock());
  batch.now = leader_.now;
  batch.clock = leader_.read_clock();
  batch.log_status = {leader_log_.get_cluster_version(), leader_log_.get_clock_bound(),
                      leader_log_.get_unapplied_bytes(), was_log_overloaded_};
  batch.failure_detector = leader_.failure_detector;
  batch.round_trip_times = leader_.round_trip_times;
  batch.congested_sites = last_congested_sites_;
  batch.precomputes_rounds = mode_ == ParticipantMode::precomputing;
  unmerged_batches_.push_back(std::move(open_batch_));
  const std::lock_guard lock(queue_->batches_mutex);
  queue_->waiting_batches.emplace_back(this, &batch);
  return true;
}

void ParticipantStage::run_pending_work() {
  mode_ == ParticipantMode::replica_thread ? finish_batches() : merge_finished_batches();
}

// Each task runs the oldest batch, if finish_batches() has left one. So tasks need no order.
void ParticipantStage::submit_batch() {
  if (mode_ == ParticipantMode::replica_thread) return;
  while (!unmerged_batches_.empty() &&
         leader_.now - unmerged_batches_.front()->now > max_batch_age) {
    wait_for_oldest_batch();
  }
  if (!enqueue_batch()) return;
  leader_.run_in_background(
      txn::WorkKind::participant, [queue = queue_] { run_next_batch(*queue); },
      [this] { merge_finished_batches(); });
}

void ParticipantStage::wait_for_oldest_batch() {
  if (std::unique_lock(queue_->run_mutex, std::try_to_lock)) {
    run_next_batch(*queue_);
  } else {
    // Waiting for the mutex could take until the other thread has run all batches.
    queue_->finished_count.wait(merged_count_);
  }
  merge_finished_batches();
}

void ParticipantStage::finish_batches() {
  if (!enqueue_batch() && unmerged_batches_.empty()) return;
  while (run_next_batch(*queue_)) {
  }
  merge_finished_batches();
}

const txn::Participant& ParticipantStage::get_participant() {
  finish_batches();
  return participant_;
}

bool ParticipantStage::run_next_batch(Queue& queue) {
  const std::lock_guard run_lock(queue.run_mutex);
  std::unique_lock batches_lock(queue.batches_mutex);
  if (queue.waiting_batches.empty()) return false;
  const auto [stage, batch] = queue.waiting_batches.front();
  queue.waiting_batches.pop_front();
  batches_lock.unlock();
  stage->run_batch(*batch);
  ++queue.finished_count;
  queue.finished_count.notify_one();
  return true;
}

void ParticipantStage::run_batch(Batch& batch) {
  context_.now = batch.now;
  log_.set_status(batch.log_status);
  std::swap(failure_detector_, batch.failure_detector);
  std::swap(context_.round_trip_times, batch.round_trip_times);
  congested_sites_ = batch.congested_sites;
  context_.precomputes_rounds = batch.precomputes_rounds;

  for (auto& [clock, input] : batch.inputs) {
    context_.clock.start_at(clock, context_.now);
    input(participant_);
  }
  context_.clock.start_at(batch.clock, context_.now);
  participant_.run_pending_work();

  log_.swap_requests(batch.log_requests);
  context_.outbox.swap_messages(batch.outbox);
  jobs_.swap(batch.jobs);
  batch.vote_time = context_.vote_times[context_.site - 1];
  batch.deadline = participant_.get_next_deadline();
}

void ParticipantStage::merge_finished_batches() {
  // A batch that finishes meanwhile waits for the next call, so that this one is bounded.
  for (const std::uint32_t finished_count = queue_->finished_count; merged_count_ != finished_count;
       ++merged_count_) {
    std::unique_ptr<Batch> batch = std::move(unmerged_batches_.front());
    unmerged_batches_.pop_front();
    merge_batch(*batch);
    if (spare_batches_.size() < max_spare_batch_count) spare_batches_.push_back(std::move(batch));
  }
}

void ParticipantStage::merge_batch(Batch& batch) {
  auto& [records, confirmation_callbacks] = batch.log_requests;
  std::uint64_t number = leader_log_.get_next_record_number();
  for (const auto& [record, on_applied] : records) {
    UnappliedRecord& unapplied = unapplied_records_.emplace_back(UnappliedRecord{number++});
    if (record.has_prepare())
      unapplied.prepared_id.emplace(TransactionId{record.prepare().transaction_id()});
  }
  leader_log_.finish_batch(records);
  records.clear();
  if (!confirmation_callbacks.empty()) {
    leader_log_.confirm_leadership(
        [this, callbacks = std::exchange(confirmation_callbacks, {})]() mutable {
          add_input([callbacks = std::move(callbacks)](txn::Participant&) {
            for (const std::function<void()>& on_confirmed : callbacks) on_confirmed();
          });
        });
  }
  leader_.record_vote(leader_.site, batch.vote_time);
  leader_.outbox.merge_messages(batch.outbox);
  start_jobs(batch.jobs);
  deadline_ = batch.deadline;
  batch.inputs.clear();
}

void ParticipantStage::start_jobs(std::vector<BackgroundJob>& jobs) {
  for (auto& [kind, work, on_done] : jobs) {
    leader_.run_in_background(kind, std::move(work), [this, on_done = std::move(on_done)] {
      add_input([on_done](txn::Participant&) { on_done(); });
    });
  }
  jobs.clear();
}

void ParticipantStage::stop_queue() {
  {
    const std::lock_guard batches_lock(queue_->batches_mutex);
    queue_->waiting_batches.clear();
  }
  const std::lock_guard run_lock(queue_->run_mutex);  // Waits for a running batch.
}

void ParticipantStage::cancel_operations() {
  stop_queue();
  participant_.cancel_operations();
  start_jobs(jobs_);  // They free large objects.
}

void ParticipantStage::check_invariants() const {
  const std::lock_guard run_lock(queue_->run_mutex);
  participant_.check_invariants();
  // Whatever the log holds in doubt has a branch, and so its locks.
  for (const auto& [id, writes] : versions_.get_prepares()) CHECK(participant_.has_branch(id));
}

}  // namespace interlock::site
