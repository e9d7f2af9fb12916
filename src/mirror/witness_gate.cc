#include "mirror/witness_gate.h"

namespace interlock::mirror {
namespace {

// The reader then sees a gap in the sequence, and subscribes again.
constexpr Duration max_batch_hold_time = 2s;

}  // namespace

void WitnessGate::receive_message(proto::StreamMessage message, TimePoint now, Receiver receiver) {
  if (!message.has_batch()) return receiver(message);
  held_messages_.emplace_back(now, std::move(message));
  release_messages(now, receiver);
}

void WitnessGate::record_position(const WitnessedPosition& position, TimePoint now,
                                  Receiver receiver) {
  position_ = position;
  release_messages(now, receiver);
}

void WitnessGate::release_messages(TimePoint now, Receiver receiver) {
  for (; !held_messages_.empty(); held_messages_.pop_front()) {
    auto& [arrival_time, message] = held_messages_.front();
    const Term term = message.batch().unwitnessed_term();
    if (term == 0 ||
        (term == position_.term && message.batch().position().index() <= position_.index)) {
      message.mutable_batch()->clear_unwitnessed_term();
      receiver(message);
    } else if (term >= position_.term && now < arrival_time + max_batch_hold_time) {
      return;
    }
  }
}

}  // namespace interlock::mirror
