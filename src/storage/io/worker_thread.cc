#include "storage/io/worker_thread.h"

#include <pthread.h>

#include <utility>

#include "storage/io/failure.h"

namespace interlock::storage {

WorkerThread::WorkerThread(const char* name, FailureHandler on_failure)
    : on_failure_(std::move(on_failure)),
      thread_([this](const std::stop_token& stop_token) { run_tasks(stop_token); }) {
  pthread_setname_np(thread_.native_handle(), name);
}

void WorkerThread::add_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  has_task_.notify_one();
}

void WorkerThread::run_tasks(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    has_task_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    try {
      task();
    } catch (const std::exception& failure) {
      return on_failure_(failure);
    }
  }
}

}  // namespace interlock::storage
