#include "raft/leader.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "raft/membership_change.h"

namespace interlock::raft {

Leader::Leader(NodeState& node, Applier& applier, Quorum quorum)
    : node_(node),
      applier_(applier),
      start_time_(node.now),
      next_flush_time_(node.now),
      disk_progress_time_(node.now) {
  first_index_ = append_entry("");
  update_replicators({.index = first_index_, .requires_commit = quorum == Quorum::majority});
}

// A node never gets the entry that removes it. If that entry did not commit, the node would refuse
// its vote to the shorter logs that need it, and could not campaign itself.
void Leader::update_replicators(Admission admission) {
  const NodeSet members = node_.get_configuration().get_members();
  std::erase_if(replicators_, [&](const auto& replicator) {
    return !members.contains(replicator->get_follower());
  });
  for (const NodeId member : members - select_nodes([](const Replicator&) { return true; })) {
    replicators_.push_back(
        std::make_unique<Replicator>(node_, applier_, counters_, member, admission));
  }
}

std::unique_ptr<Replicator>& Leader::get_replicator(NodeId follower) {
  return *std::ranges::find(replicators_, follower, &Replicator::get_follower);
}

template <typename Predicate>
NodeSet Leader::select_nodes(Predicate predicate) const {
  NodeSet nodes{node_.membership.node};
  for (const auto& replicator : replicators_) {
    if (std::invoke(predicate, *replicator)) nodes.insert(replicator->get_follower());
  }
  return nodes;
}

template <typename Value>
Value Leader::get_quorum_value(Value own_value, Value (Replicator::*get_value)() const) const {
  absl::InlinedVector<std::pair<Value, NodeId>, 9> values = {{own_value, node_.membership.node}};
  for (const auto& replicator : replicators_) {
    values.emplace_back(std::invoke(get_value, replicator), replicator->get_follower());
  }
  std::ranges::sort(values, std::greater{});
  NodeSet nodes;
  for (const auto& [value, node] : values) {
    nodes.insert(node);
    if (node_.get_configuration().is_quorum(nodes)) return value;
  }
  return {};
}

std::uint64_t Leader::get_confirmed_sequence() const {
  return std::min(required_sequence_,
                  get_quorum_value(counters_.sequence, &Replicator::get_counted_sequence));
}

bool Leader::has_quorum() const {
  return node_.now - start_time_ < node_.options.quorum_timeout ||
         node_.get_configuration().is_quorum(select_nodes(&Replicator::supports_quorum));
}

bool Leader::has_active_majority_without(NodeId member) const {
  return node_.get_configuration().is_quorum(select_nodes(&Replicator::is_active) -
                                             NodeSet{member});
}

bool Leader::is_disk_stalled() const {
  return node_.now - disk_progress_time_ >= node_.options.quorum_timeout;
}

LogIndex Leader::get_retained_index() const {
  LogIndex index = node_.log.get_last_index();
  for (const auto& replicator : replicators_) {
    index = std::min(index, replicator->get_retained_index());
  }
  return index;
}

std::optional<LogIndex> Leader::get_stored_index(NodeSet nodes) const {
  absl::InlinedVector<LogIndex, 9> indexes;
  for (const auto& replicator : replicators_) {
    if (nodes.contains(replicator->get_follower()) && replicator->is_responsive() &&
        replicator->get_counted_index() != 0)
      indexes.push_back(replicator->get_counted_index());
  }
  if (indexes.empty()) return std::nullopt;
  std::ranges::sort(indexes, std::greater{});
  return indexes[indexes.size() / 2];
}

bool Leader::has_entries_to_flush() const {
  // Entries proposed during a transfer wait, so that the target's log stays up to date.
  return node_.log.get_flushed_index() < node_.log.get_last_index() && !transfer_;
}

bool Leader::is_timed_flush_acknowledged() const {
  return node_.commit_index >= timed_flush_.last_index &&
         get_confirmed_sequence() >= timed_flush_.sequence;
}

// Prefers the followers that have acknowledged most, so one that is slow or down loses its rank.
bool Leader::is_needed_for_majority(const Replicator& replicator) const {
  const auto get_progress = [](const Replicator& ranked) {
    return std::tuple(ranked.get_counted_index(), ranked.get_counted_sequence(),
                      ranked.get_follower());
  };
  const Configuration& configuration = node_.get_configuration();
  return configuration.voters.contains(replicator.get_follower()) &&
         !configuration.is_quorum(select_nodes([&](const Replicator& other) {
           return get_progress(other) > get_progress(replicator);
         }));
}

// A confirmation costs no sync, and a client waits for one at every statement. So it waits for the
// next flush only while another is in flight.
bool Leader::can_start_confirmation() const {
  return requested_sequence_ > required_sequence_ && get_confirmed_sequence() == required_sequence_;
}

bool Leader::awaits_follower() const {
  return node_.now < timed_flush_.deadline && node_.commit_index < timed_flush_.last_index &&
         get_quorum_value(node_.log.get_flushed_index(), &Replicator::get_counted_index) <=
             node_.log.get_durable_index() &&
         node_.log.is_hard_state_durable();
}

TimePoint Leader::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  if (has_entries_to_flush() || requested_sequence_ > required_sequence_) {
    deadline = can_start_confirmation() ? node_.now : next_flush_time_;
  }
  if (transfer_) deadline = std::min(deadline, transfer_->request_time);
  if (node_.now < timed_flush_.deadline && !is_timed_flush_acknowledged()) {
    deadline = std::min(deadline, timed_flush_.deadline);
  }
  for (const auto& replicator : replicators_) {
    deadline = std::min(deadline, replicator->get_next_deadline());
  }
  return deadline;
}

LogIndex Leader::append_entry(std::string payload) {
  if (payload.size() > node_.options.max_inflight_bytes) counters_.record_stall();
  return node_.log.append(
      {node_.get_term(), std::make_shared<const std::string>(std::move(payload))});
}

std::uint64_t Leader::request_confirmation() {
  requested_sequence_ = counters_.sequence + 1;
  return requested_sequence_;
}

bool Leader::start_transfer(std::optional<NodeId> requested_target) {
  if (requested_target) return start_transfer_among({*requested_target}, false);
  return start_transfer_among(node_.target.voters, true) ||
         start_transfer_among(node_.get_configuration().voters, true);
}

bool Leader::start_transfer_among(NodeSet candidates, bool waits_for_apply) {
  if (transfer_) return true;
  const Replicator* target = nullptr;
  for (const auto& replicator : replicators_) {
    if (!(candidates & node_.get_configuration().voters).contains(replicator->get_follower()))
      continue;
    if (replicator->is_responsive() &&
        replicator->get_counted_index() > (target ? target->get_counted_index() : LogIndex{})) {
      target = replicator.get();
    }
  }
  if (target == nullptr) return false;
  node_.log.flush();
  transfer_ = {.target = target->get_follower(),
               .last_index = node_.log.get_last_index(),
               .deadline = node_.now + node_.options.quorum_timeout,
               .request_time = node_.now,
               .waits_for_apply = waits_for_apply};
  return true;
}

void Leader::receive_response(NodeId source, const proto::RaftMessage& message) {
  if (!node_.get_configuration().get_members().contains(source)) return;
  if (message.incarnation() == node_.admitted_incarnations.get_incarnation(source)) {
    std::unique_ptr<Replicator>& replicator = get_replicator(source);
    const std::uint64_t start_count = replicator->get_start_count().value_or(message.start_count());
    if (message.start_count() < start_count) return;
    if (message.start_count() > start_count) {
      // The new process has only what the previous one had stored, and no part of a snapshot.
      ++counters_.sequence;
      replicator = std::make_unique<Replicator>(node_, applier_, counters_, source,
                                                replicator->get_admission());
    }
    replicator->set_start_count(message.start_count());
    replicator->receive_response(message);
  } else if (message.is_recovering() && message.follower_response().sequence() >=
                                            get_replicator(source)->get_first_sequence()) {
    admit_incarnation(source, message.incarnation());
  }
}

// Forgets everything that the follower's previous incarnation acknowledged. The new entry can
// commit only without the follower, which confirms this leader after the restart. It also defeats
// every candidate that holds a vote of the previous incarnation, whose log cannot include it.
void Leader::admit_incarnation(NodeId follower, Incarnation incarnation) {
  node_.admitted_incarnations.set_incarnation(follower, incarnation);
  ++counters_.sequence;
  const Admission admission{.index = append_entry("")};
  get_replicator(follower) =
      std::make_unique<Replicator>(node_, applier_, counters_, follower, admission);
  node_.callbacks.log_event(fmt::format("node={} has restarted and must catch up to index={}",
                                        follower, admission.index));
}

void Leader::advance_commit_index() {
  const LogIndex durable_index = node_.log.get_durable_index();
  if (durable_index > observed_durable_index_ || durable_index >= node_.commit_index) {
    observed_durable_index_ = durable_index;
    disk_progress_time_ = node_.now;
  }
  const LogIndex index = get_quorum_value(durable_index, &Replicator::get_counted_index);
  // Counting replicas commits only entries of this term (Figure 8 of the Raft paper).
  if (index >= first_index_) node_.commit_index = std::max(node_.commit_index, index);
}

// Until a removal commits, a candidate that lacks it may need the removed node's vote.
void Leader::forget_removed_incarnations() {
  const NodeSet members = node_.get_configuration().get_members();
  if ((node_.admitted_incarnations.get_nodes() - members).empty()) return;
  node_.admitted_incarnations.retain_nodes(members);
  ++counters_.sequence;
}

void Leader::notify_if_removed(NodeId node) const {
  if ((node_.get_configuration().get_members() | node_.admitted_incarnations.get_nodes())
          .contains(node)) {
    return;
  }
  proto::RaftMessage message;
  message.mutable_heartbeat();
  fill_leader_state(node_, counters_, *message.mutable_leader_state());
  node_.send_message(node, std::move(message));
}

void Leader::advance_configuration() {
  const Configuration& current = node_.get_configuration();
  // An entry of this term must commit first. It defeats the uncommitted configurations of earlier
  // leaders, whose majorities need not intersect those of the next one. Once it is applied, the
  // state machine has also set the current target.
  if (applier_.get_applied_index() < first_index_ || node_.commit_index < current.index) return;
  forget_removed_incarnations();
  if (transfer_) return;
  // A forced recovery has discarded their promotions. Later elections must not wait for those.
  if (!node_.get_unlogged_voters().empty() && node_.is_term_forced() &&
      !current.is_transitional()) {
    Configuration next = current;
    next.removed_voters = current.removed_voters | node_.get_unlogged_voters();
    return append_configuration(next);
  }
  const std::optional<Configuration> next =
      plan_next_configuration(current, node_.target,
                              {.leader = node_.membership.node,
                               .active_nodes = select_nodes(&Replicator::is_active),
                               .caught_up_nodes = select_nodes(&Replicator::is_caught_up)});
  if (!next) return;
  if (next->voters.contains(node_.membership.node)) return append_configuration(*next);
  if (node_.now >= next_departure_time_ &&
      start_transfer_among(node_.target.voters & select_nodes(&Replicator::is_caught_up), true)) {
    // A transfer delays new entries, so failed attempts must not follow each other directly.
    next_departure_time_ = node_.now + 3 * node_.options.quorum_timeout;
    node_.callbacks.log_event(fmt::format(
        "handing leadership to node={}: this node is leaving the site", transfer_->target));
  }
}

void Leader::raise_generation(std::uint64_t generation) {
  Configuration next = node_.get_configuration();
  CHECK(node_.commit_index >= std::max(first_index_, next.index));
  if (std::exchange(next.generation, generation) < generation) append_configuration(next);
}

void Leader::append_configuration(Configuration configuration) {
  configuration.index = node_.log.get_last_index() + 1;
  append_entry(encode_configuration(configuration));
  ++counters_.sequence;  // A new replicator ignores the responses to earlier messages.
  update_replicators({.index = configuration.index});
  if (configuration.is_transitional()) return;
  node_.callbacks.log_event(fmt::format("the configuration at index={} has voters={} learners={}",
                                        configuration.index, format_nodes(configuration.voters),
                                        format_nodes(configuration.learners)));
}

void Leader::advance_transfer() {
  if (node_.now >= transfer_->deadline) {
    transfer_.reset();
    return;
  }
  const bool is_ready =
      get_replicator(transfer_->target)->get_counted_index() >= transfer_->last_index &&
      (!transfer_->waits_for_apply || applier_.get_applied_index() >= transfer_->last_index);
  if (node_.now < transfer_->request_time) return;
  transfer_->request_time =
      node_.now + (is_ready ? node_.options.retransmission_timeout : Duration(1ms));
  if (!is_ready) return;
  proto::RaftMessage message;
  message.mutable_timeout_now();
  node_.send_message(transfer_->target, std::move(message));
}

void Leader::send_messages() {
  if (transfer_) advance_transfer();
  const bool is_confirmation_pending = requested_sequence_ > required_sequence_;
  const bool is_flush_due =
      node_.now >= next_flush_time_ && (has_entries_to_flush() || is_confirmation_pending);
  if (is_flush_due) {
    next_flush_time_ = node_.now + node_.options.flush_interval;
    if (has_entries_to_flush()) node_.log.flush();
  }
  if (is_flush_due || can_start_confirmation()) {
    required_sequence_ = requested_sequence_;
    counters_.sequence = std::max(counters_.sequence, required_sequence_);
  }
  if (is_timed_flush_acknowledged()) {
    timed_flush_ = {node_.log.get_flushed_index(), required_sequence_,
                    node_.now + node_.options.acknowledgement_timeout};
  }
  const bool needs_all = transfer_ || node_.now >= timed_flush_.deadline;
  for (const auto& replicator : replicators_) {
    replicator->send_messages(required_sequence_, needs_all || is_needed_for_majority(*replicator));
  }
}

}  // namespace interlock::raft
