#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>

#include "base/error.h"
#include "storage/io/callback_queue.h"
#include "support/temporary_directory.h"

namespace interlock::storage {

// Provides a temporary directory, and makes the test's thread the replica thread.
class StorageFixture : public testing::Test {
 protected:
  PostFunction get_post_function() { return callbacks_.get_post_function(); }

  // Calls `start` with a callback, and runs posted callbacks until that one has run.
  void wait_for_callback(const std::function<void(std::function<void()>)>& start) {
    callbacks_.wait_for_callback(start);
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

  const support::TemporaryDirectory temporary_directory;
  std::filesystem::path directory = temporary_directory.get_path();

 private:
  CallbackQueue callbacks_;
};

}  // namespace interlock::storage
