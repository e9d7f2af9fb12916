#pragma once

#include <functional>
#include <memory>
#include <utility>

namespace interlock::storage {

// Queues a callback for the replica thread, in order. Called from any thread, the replica thread
// included, until the store that received it is destroyed. Callbacks that run later do nothing.
using PostFunction = std::function<void(std::function<void()>)>;

// Ties callbacks to the lifetime of the object that has it as a member. That object is destroyed on
// the replica thread.
class CallbackScope {
 public:
  explicit CallbackScope(PostFunction post) : post_(std::move(post)) {}
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;

  // Returns a function that may outlive the scope. What it posts runs only while the scope exists.
  PostFunction create_post_function() const {
    return [post = post_, token = std::weak_ptr(token_)](std::function<void()> callback) {
      post([token, callback = std::move(callback)] {
        if (!token.expired()) callback();
      });
    };
  }

 private:
  PostFunction post_;
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace interlock::storage
