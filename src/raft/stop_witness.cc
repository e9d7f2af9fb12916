#include "raft/stop_witness.h"

#include <utility>

namespace interlock::raft {

void StopWitness::receive_record(NodeId source, const proto::RaftMessage& message) {
  const proto::RaftStopRecord& record = message.stop_record();
  if (message.destination_incarnation() != node_.incarnation ||
      record.witness_start_count() != node_.start_count)
    return;
  if (stop_ids_.insert(record.stop_id()).second) stops_[source] = {record};
  proto::RaftMessage reply;
  reply.set_recorded_stop_id(record.stop_id());
  node_.send_message(source, std::move(reply));
}

void StopWitness::receive_refusal(NodeId source, const proto::RaftMessage& message) {
  if (has_record(source) && message.refused_stop_id() == stops_.at(source).record.stop_id()) {
    stops_.erase(source);
  }
}

bool StopWitness::offer_resumption(NodeId source, const proto::RaftMessage& message,
                                   bool has_other_majority) {
  Stop& stop = stops_.at(source);
  if (!message.is_recovering() || message.incarnation() == stop.record.incarnation() ||
      node_.admitted_incarnations.get_incarnation(source) != stop.record.incarnation()) {
    return false;
  }
  if (stop.successor == 0 && !has_other_majority) stop.successor = message.incarnation();
  if (stop.successor != message.incarnation()) return false;
  proto::RaftMessage offer;
  offer.set_destination_incarnation(stop.successor);
  *offer.mutable_resumption_offer() = stop.record;
  node_.send_message(source, std::move(offer));
  return true;
}

}  // namespace interlock::raft
