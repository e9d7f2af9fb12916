#include "node/worker_pool.h"

#include <algorithm>
#include <chrono>
#include <iterator>

#include "kv/worker_task.h"
#include "node/threads.h"

namespace interlock::node {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto time_slice = std::chrono::milliseconds(20);
// Each has a thread. Beyond this, tasks keep their slots.
constexpr std::size_t max_yielded_count = 1024;
// Likewise. It allows 25,000 reads a second that take 5 ms each.
constexpr std::size_t max_disk_wait_count = 128;

}  // namespace

struct WorkerPool::Worker final : kv::WorkerTask {
  explicit Worker(WorkerPool& owner) : pool(owner) { current_task = this; }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() { current_task = nullptr; }

  static Worker* get_current() { return static_cast<Worker*>(current_task); }

  void begin_disk_wait() override {
    std::unique_lock lock(pool.mutex_);
    is_awaiting_disk = pool.disk_wait_count_ < max_disk_wait_count;
    if (!is_awaiting_disk) return;
    ++pool.disk_wait_count_;
    --pool.used_slot_count_;
    const bool should_wake = pool.assign_slots();
    lock.unlock();
    if (should_wake) pool.has_new_task_.notify_one();
  }

  // It takes a slot even if none is free, because the task may hold a mutex.
  void end_disk_wait() override {
    if (!is_awaiting_disk) return;
    const std::lock_guard lock(pool.mutex_);
    --pool.disk_wait_count_;
    ++pool.used_slot_count_;
  }

  WorkerPool& pool;
  Clock::time_point slice_end;
  bool is_awaiting_disk = false;
  bool is_resumed = false;  // It has yielded, and has a slot again.
  std::condition_variable has_turn;
};

WorkerPool::WorkerPool(std::size_t slot_count, Priority priority)
    : slot_count_(priority == Priority::normal
                      ? slot_count
                      : std::min(slot_count, std::max<std::size_t>(count_usable_cores(), 2))),
      priority_(priority) {}

void WorkerPool::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    (void)assign_slots();
  }
  has_new_task_.notify_all();
  threads_.clear();
}

void WorkerPool::start_tasks() {
  if (added_tasks_.empty()) return;
  std::unique_lock lock(mutex_);
  std::ranges::move(added_tasks_, std::back_inserter(new_tasks_));
  const bool should_wake = assign_slots();
  lock.unlock();
  if (should_wake) has_new_task_.notify_one();
  added_tasks_.clear();
}

void WorkerPool::post_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  new_tasks_.push_back(std::move(task));
  const bool should_wake = assign_slots();
  lock.unlock();
  if (should_wake) has_new_task_.notify_one();
}

// Gives free slots to yielded tasks. Returns true if one remains for a new task, for which the
// caller must wake an idle thread.
bool WorkerPool::assign_slots() {
  const bool has_new_tasks = !new_tasks_.empty() && !is_stopping_;
  while (used_slot_count_ < slot_count_ && !yielded_workers_.empty() &&
         (!has_new_tasks || resumed_count_ < slot_count_ / 2)) {
    Worker& worker = *yielded_workers_.front();
    yielded_workers_.pop_front();
    ++used_slot_count_;
    ++resumed_count_;
    worker.is_resumed = true;
    worker.has_turn.notify_one();
  }
  if (used_slot_count_ >= slot_count_ || !has_new_tasks) return false;
  if (idle_thread_count_ > 0) return true;
  ++idle_thread_count_;
  threads_.push_back(start_thread("worker", [this] { run_worker(); }));
  return false;
}

void WorkerPool::release_slot(Worker& worker) {
  --used_slot_count_;
  if (std::exchange(worker.is_resumed, false)) --resumed_count_;
}

void WorkerPool::run_worker() {
  Worker worker(*this);
  if (priority_ == Priority::background) lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (true) {
    has_new_task_.wait(lock, [this] {
      return is_stopping_ || (!new_tasks_.empty() && used_slot_count_ < slot_count_);
    });
    if (is_stopping_) break;
    std::function<void()> task = std::move(new_tasks_.front());
    new_tasks_.pop_front();
    --idle_thread_count_;
    ++used_slot_count_;
    const bool should_wake = assign_slots();
    lock.unlock();
    if (should_wake) has_new_task_.notify_one();

    worker.slice_end = Clock::now() + time_slice;
    worker.cached_byte_count = 0;
    std::exchange(task, nullptr)();

    lock.lock();
    ++idle_thread_count_;
    release_slot(worker);
    (void)assign_slots();  // This thread takes the next new task itself.
  }
}

void WorkerPool::yield_slot() {
  Worker* worker = Worker::get_current();
  if (worker == nullptr || Clock::now() < worker->slice_end) return;
  worker->pool.wait_for_turn(*worker);
  worker->slice_end = Clock::now() + time_slice;
}

void WorkerPool::pause_task() {
  if (Worker::get_current() != nullptr) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  yield_slot();
}

void WorkerPool::wait_for_turn(Worker& worker) {
  std::unique_lock lock(mutex_);
  if (yielded_workers_.size() >= max_yielded_count) return;
  release_slot(worker);
  yielded_workers_.push_back(&worker);
  if (assign_slots()) has_new_task_.notify_one();
  worker.has_turn.wait(lock, [&] { return worker.is_resumed; });
}

}  // namespace interlock::node
