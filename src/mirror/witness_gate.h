#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "proto/changes.pb.h"

namespace interlock::mirror {

// How far this node's site has committed the log that the leader of `term` at `site` sends it.
struct WitnessedPosition {
  SiteId site;
  Term term;
  LogIndex index = 0;
};

// Under survival "standby", holds one source's batches until this node's site has witnessed their
// entries. A takeover could lose any other entry, and with it the mirror's position. Not
// thread-safe. See docs/standby.md.
class WitnessGate {
 public:
  using Receiver = absl::FunctionRef<void(proto::StreamMessage&)>;

  void receive_message(proto::StreamMessage message, TimePoint now, Receiver receiver);
  void record_position(const WitnessedPosition& position, TimePoint now, Receiver receiver);

 private:
  void release_messages(TimePoint now, Receiver receiver);

  WitnessedPosition position_;
  std::deque<std::pair<TimePoint, proto::StreamMessage>> held_messages_;  // By arrival time.
};

}  // namespace interlock::mirror
