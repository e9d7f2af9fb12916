#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "net/event_loop.h"

namespace interlock::node {

// Carries messages from one thread to another thread's loop, with one hand-over for each turn of
// the sender. Its methods belong to the sending thread. It must outlive the receiving loop's run().
template <typename Message>
class MessageChannel {
 public:
  // `receive` runs on the thread of `destination`.
  MessageChannel(net::EventLoop& destination, std::function<void(Message)> receive)
      : destination_(destination), receive_(std::move(receive)) {}

  void push_message(Message message) { pending_.push_back(std::move(message)); }

  void flush_messages() {
    if (pending_.empty()) return;
    destination_.post([this, messages = std::exchange(pending_, {})]() mutable {
      for (Message& message : messages) receive_(std::move(message));
    });
  }

 private:
  net::EventLoop& destination_;
  const std::function<void(Message)> receive_;
  std::vector<Message> pending_;
};

}  // namespace interlock::node
