#pragma once

#include <memory>
#include <utility>

namespace interlock {

// Ties callbacks to the object that has it as a member. The callbacks must run on the thread that
// destroys that object.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a function that calls `callback` unless this object has been destroyed.
  template <typename Callback>
  auto bind_callback(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)] {
      if (!token.expired()) callback();
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace interlock
