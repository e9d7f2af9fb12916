#include "raft/replicated_log.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "raft/applier.h"
#include "raft/consensus.h"
#include "raft/node_state.h"

namespace interlock::raft {
namespace {

class Driver final : public ReplicatedLog {
 public:
  Driver(const Options& options, Membership membership, std::uint64_t seed, LogStore& log_store,
         kv::RowStore& row_store, StateMachine& state_machine, Callbacks callbacks,
         const kv::Checkpoint& checkpoint)
      : configured_options_(options),
        row_store_(row_store),
        state_machine_(state_machine),
        node_{.options = options,
              .membership = membership,
              .callbacks = std::move(callbacks),
              .log = Log(
                  log_store, {checkpoint.term, checkpoint.index},
                  decode_configuration(checkpoint.state, membership.founding_voters).configuration),
              .commit_index = checkpoint.index},
        applier_(node_, row_store, state_machine, checkpoint.index),
        consensus_(node_, applier_, row_store, seed) {}

  void receive(NodeId source, proto::RaftMessage message) override {
    if (source == 0 || source >= node_id_limit || source == node_.membership.node) {
      return;
    }
    inbox_.emplace_back(source, std::move(message));
  }

  void process_pending_work(TimePoint now) override {
    if (!last_call_time_ && applier_.get_applied_index() > 0) applier_.restore_checkpoint();
    advance_clock(now);
    consensus_.get_position_recorder().save_record();  // Writes complete only between two calls.
    for (auto& [source, message] : inbox_) consensus_.receive_message(source, message);
    inbox_.clear();
    consensus_.advance();
    notify_leader_change();
    // A commit waits for a follower's write, which can overlap with applying earlier entries.
    if (consensus_.get_role() != Role::leader) node_.log.flush();
    if (applier_.has_entries_to_apply() && can_apply_entries() && node_.now >= get_apply_time()) {
      applier_.apply_entries();
      // It ends before the next batch of a follower outside the majority arrives.
      if (!applier_.has_entries_to_apply())
        deferred_apply_time_ = node_.now + node_.options.deferred_flush_interval * 3 / 4;
    }
    notify_leadership_progress();
    consensus_.flush();
    release_entries();
    consensus_.get_position_recorder().save_record();
  }

  TimePoint get_next_deadline() const override {
    if (!last_call_time_) return TimePoint{};
    if (!inbox_.empty() || has_unreported_confirmation()) return *last_call_time_;
    TimePoint deadline =
        std::min(consensus_.get_next_deadline(), node_.now + get_max_call_interval() / 2);
    if (applier_.has_entries_to_apply() && can_apply_entries())
      deadline = std::min(deadline, get_apply_time());
    return *last_call_time_ + std::max(deadline - node_.now, Duration::zero());
  }

  LogIndex propose(std::string payload) override {
    CHECK(acquired_term_ != 0);
    CHECK(!payload.empty());
    CHECK(!starts_with_configuration(payload));
    return consensus_.get_leader()->append_entry(std::move(payload));
  }

  std::uint64_t request_leadership_confirmation() override {
    CHECK(acquired_term_ != 0);
    return consensus_.get_leader()->request_confirmation();
  }

  bool is_overloaded() const override {
    return node_.log.get_cache_bytes() > get_max_log_memory_bytes();
  }

  void set_has_readers(bool has_readers) override { node_.has_readers = has_readers; }

  void set_target(MembershipTarget target) override {
    CHECK((target.voters & target.learners).empty());
    node_.target = target;
  }

  void set_known_voters(NodeSet voters) override { node_.known_voters = voters; }

  // A lost packet stalls its stream for about two round trips longer than on a LAN.
  void set_link_conditions(Duration round_trip_time, int timeout_factor) override {
    const Options& base = configured_options_;
    Options& options = node_.options;
    options.round_trip_time = round_trip_time;
    options.election_timeout = timeout_factor * base.election_timeout + 2 * round_trip_time;
    options.quorum_timeout = timeout_factor * base.quorum_timeout + 2 * round_trip_time;
    options.retransmission_timeout = base.retransmission_timeout + round_trip_time;
    // A follower that is woken late would add the timeout to a commit that is slow already.
    options.acknowledgement_timeout = round_trip_time > 0us ? 0us : base.acknowledgement_timeout;
  }

  void set_learner_round_trip_time(Duration round_trip_time) override {
    node_.learner_round_trip_time = round_trip_time;
  }

  bool transfer_leadership() override {
    Leader* leader = consensus_.get_leader();
    return leader != nullptr && leader->start_transfer(std::nullopt);
  }

  bool transfer_leadership_to(NodeId target) override {
    Leader* leader = consensus_.get_leader();
    return leader != nullptr && leader->start_transfer(target);
  }

  void end_term() override {
    if (!transfer_leadership()) consensus_.request_resignation();
  }

  void skip_to_term(Term term) override { consensus_.request_resignation(term); }
  void take_over(Term term, LogIndex kept_index, std::vector<LogEntry> entries) override {
    consensus_.take_over(term, kept_index, std::move(entries));
  }
  void raise_generation(std::uint64_t generation) override {
    consensus_.get_leader()->raise_generation(generation);
  }
  void set_branch(proto::RaftBranch branch) override { node_.branch = std::move(branch); }
  bool is_installing_snapshot() const override { return consensus_.is_installing_snapshot(); }
  std::optional<LogIndex> get_stored_index(NodeSet nodes) const override {
    const Leader* leader = consensus_.get_leader();
    return leader != nullptr ? leader->get_stored_index(nodes) : std::nullopt;
  }

  bool awaits_follower() const override {
    const Leader* leader = consensus_.get_leader();
    return leader != nullptr && leader->awaits_follower();
  }

  bool record_stop() override { return consensus_.request_stop(); }

  void set_position_recorded(bool is_recorded) override {
    consensus_.get_position_recorder().set_enabled(is_recorded);
  }

  void request_checkpoint() override { applier_.request_checkpoint(); }
  void set_member_retention_timeout(Duration timeout) override {
    node_.member_retention_timeout = timeout;
  }

  const Log& get_log() const override { return node_.log; }
  void set_site_retained_index(LogIndex index) override { node_.site_retained_index = index; }
  LogIndex get_site_retained_index() const override { return node_.site_retained_index; }
  void require_entries(LogIndex index) override { required_index_ = index; }

  Status get_status() const override {
    const Configuration& configuration = node_.get_configuration();
    return {.role = consensus_.get_role(),
            .term = node_.get_term(),
            .leader = consensus_.get_leader_id(),
            .last_index = node_.log.get_last_index(),
            .commit_index = node_.commit_index,
            .applied_index = applier_.get_applied_index(),
            .checkpoint_index = applier_.get_checkpoint_index(),
            .is_recovering = !node_.is_caught_up() || !node_.is_voter(),
            .is_caught_up = node_.is_caught_up(),
            .forced_recovery_term = node_.log.get_hard_state().forced_recovery_term,
            .restart_term = node_.admitted_incarnations.get_restart_term(),
            .is_stop_recorded = consensus_.is_stop_recorded(),
            .is_position_recorded = consensus_.get_position_recorder().is_enabled(),
            .is_blocked_by_old_disk = consensus_.is_blocked_by_old_disk(),
            .voters = configuration.voters,
            .learners = configuration.learners,
            .generation = configuration.generation,
            .is_configuration_committed =
                configuration.index <= node_.commit_index && !configuration.is_transitional()};
  }

 private:
  Duration get_max_call_interval() const { return 3 * node_.options.heartbeat_interval; }

  std::size_t get_max_log_memory_bytes() const {
    return node_.options.max_cache_bytes + node_.options.max_unapplied_bytes;
  }

  // A longer gap between calls means that this process was stalled, and has not read its sockets.
  // That time is no evidence against a peer, so the timers skip it.
  void advance_clock(TimePoint now) {
    node_.now +=
        std::clamp(now - last_call_time_.value_or(now), Duration::zero(), get_max_call_interval());
    node_.clock_offset = now - node_.now;
    last_call_time_ = now;
  }

  // A follower whose row store lags leaves the entries in the log store.
  bool can_apply_entries() const {
    if (consensus_.get_role() == Role::leader) return !row_store_.is_saturated();
    return !consensus_.is_installing_snapshot() && !row_store_.is_overloaded();
  }

  // Applying many entries at once is cheaper, and nothing waits for a follower without readers.
  TimePoint get_apply_time() const {
    const bool is_deferred =
        consensus_.get_role() == Role::follower && !node_.has_readers && node_.is_caught_up();
    return is_deferred ? deferred_apply_time_ : node_.now;
  }

  bool has_unreported_confirmation() const {
    return acquired_term_ != 0 &&
           consensus_.get_leader()->get_confirmed_sequence() > confirmed_sequence_;
  }

  void notify_leader_change() {
    const Term term = node_.get_term();
    if (acquired_term_ != 0 && (consensus_.get_leader() == nullptr || acquired_term_ != term)) {
      acquired_term_ = 0;
      confirmed_sequence_ = 0;
      require_entries(UINT64_MAX);
      state_machine_.on_leadership_lost();
    }
    const NodeId leader = consensus_.get_leader_id();
    if (leader != reported_leader_ || (leader != 0 && term != reported_term_)) {
      reported_leader_ = leader;
      reported_term_ = term;
      state_machine_.on_leader_changed(leader, term);
    }
  }

  void notify_leadership_progress() {
    const Leader* leader = consensus_.get_leader();
    if (leader == nullptr) return;
    if (acquired_term_ == 0 && applier_.get_applied_index() >= leader->get_first_index()) {
      acquired_term_ = node_.get_term();
      state_machine_.on_leadership_acquired(acquired_term_);
    }
    if (has_unreported_confirmation()) {
      confirmed_sequence_ = leader->get_confirmed_sequence();
      state_machine_.on_leadership_confirmed(confirmed_sequence_);
    }
  }

  void release_entries() {
    Log& log = node_.log;
    const Leader* leader = consensus_.get_leader();
    if (applier_.get_checkpoint_index() <= required_index_) {
      const LogIndex own_index = leader ? leader->get_retained_index() : log.get_last_index();
      applier_.compact_log(std::min(own_index, node_.site_retained_index));
    }
    log.shrink_cache(applier_.get_applied_index(), node_.options.max_cache_bytes);
    if (leader == nullptr) log.shrink_cache(log.get_last_index(), get_max_log_memory_bytes());
  }

  const Options configured_options_;
  kv::RowStore& row_store_;
  StateMachine& state_machine_;
  NodeState node_;
  Applier applier_;
  Consensus consensus_;
  std::vector<std::pair<NodeId, proto::RaftMessage>> inbox_;
  std::optional<TimePoint> last_call_time_;
  TimePoint deferred_apply_time_;
  LogIndex required_index_ = UINT64_MAX;

  // What the state machine has been told.
  Term acquired_term_ = 0;
  std::uint64_t confirmed_sequence_ = 0;
  NodeId reported_leader_ = 0;
  Term reported_term_ = 0;
};

}  // namespace

std::unique_ptr<ReplicatedLog> create_replicated_log(const Options& options, Membership membership,
                                                     std::uint64_t seed, LogStore& log_store,
                                                     kv::RowStore& row_store,
                                                     StateMachine& state_machine,
                                                     Callbacks callbacks) {
  CHECK(membership.node >= 1);
  CHECK(membership.node < node_id_limit);
  CHECK(!membership.founding_voters.empty());
  return std::make_unique<Driver>(options, membership, seed, log_store, row_store, state_machine,
                                  std::move(callbacks), row_store.get_checkpoint());
}

}  // namespace interlock::raft
