#pragma once

#include <gtest/gtest.h>

#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>

#include "base/check.h"
#include "base/error.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

// Provides a temporary directory, and makes the test's thread the replica thread.
class StorageFixture : public testing::Test {
 protected:
  StorageFixture() {
    std::string pattern = testing::TempDir() + "interlock-storage-XXXXXX";
    CHECK(mkdtemp(pattern.data()) != nullptr);
    directory = pattern;
  }
  ~StorageFixture() override { std::filesystem::remove_all(directory); }

  PostFunction get_post_function() {
    return [this](std::function<void()> callback) {
      const std::lock_guard lock(mutex_);
      callbacks_.push_back(std::move(callback));
      has_callback_.notify_one();
    };
  }

  // Calls `start` with a callback, and runs posted callbacks until that one has run.
  void wait_for_callback(const std::function<void(std::function<void()>)>& start) {
    bool is_done = false;
    start([&] { is_done = true; });
    while (!is_done) {
      std::unique_lock lock(mutex_);
      has_callback_.wait(lock, [this] { return !callbacks_.empty(); });
      const std::function<void()> callback = std::move(callbacks_.front());
      callbacks_.pop_front();
      lock.unlock();
      callback();
    }
  }

  // Returns the message of the Error that `action` throws.
  static std::string get_error_message(const std::function<void()>& action) {
    try {
      action();
    } catch (const Error& error) {
      return error.message;
    }
    return "no error";
  }

  std::filesystem::path directory;

 private:
  std::mutex mutex_;
  std::condition_variable has_callback_;
  std::deque<std::function<void()>> callbacks_;
};

}  // namespace interlock::storage
