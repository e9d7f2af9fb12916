#pragma once

#include <algorithm>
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

  void push_message(Message message, net::Urgency urgency = net::Urgency::immediate) {
    pending_.push_back(std::move(message));
    urgency_ = std::min(urgency_, urgency);
  }

  void flush_messages() {
    if (pending_.empty()) return;
    destination_.post_with(std::exchange(urgency_, net::Urgency::next_turn),
                           [this, messages = std::exchange(pending_, {})]() mutable {
                             for (Message& message : messages) receive_(std::move(message));
                           });
  }

 private:
  net::EventLoop& destination_;
  const std::function<void(Message)> receive_;
  std::vector<Message> pending_;
  net::Urgency urgency_ = net::Urgency::next_turn;  // Of the most urgent pending message.
};

}  // namespace interlock::node
