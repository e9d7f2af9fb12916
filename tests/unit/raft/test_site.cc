#include "unit/raft/test_site.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>
#include <utility>

namespace interlock::raft {

TestProcess::TestProcess(const Options& options, Membership membership, std::uint64_t seed,
                         DiskImage& image, SiteHistory& history, Callbacks callbacks)
    : disk(image),
      log(create_replicated_log(options, membership, seed, disk, disk, *this,
                                std::move(callbacks))),
      node_(membership.node),
      history_(history) {}

LogIndex TestProcess::propose(const std::string& payload) {
  const LogIndex index = log->propose(payload);
  proposals_[index] = payload;
  return index;
}

void TestProcess::request_confirmation() {
  confirmations_.emplace(log->request_leadership_confirmation(), history_.leaders.rbegin()->first);
}

void TestProcess::apply_entry(LogIndex index, std::string_view payload) {
  digest_ = digest_ * 1'000'003 + std::hash<std::string_view>{}(payload) + index;
  ++applied_count_;
  disk.apply_writes(std::to_string(digest_));
  EXPECT_EQ(history_.digests.try_emplace(index, digest_).first->second, digest_)
      << "node=" << node_ << " applied another history at index=" << index;
  if (const auto proposal = proposals_.extract(index)) {
    EXPECT_EQ(proposal.mapped(), payload);
  }
}

std::function<std::string()> TestProcess::capture_state() {
  return [state = fmt::format("{} {}", digest_, applied_count_)] { return state; };
}

void TestProcess::restore_state(std::string_view state) {
  EXPECT_FALSE(is_leading());
  std::istringstream(std::string(state)) >> digest_ >> applied_count_;
  EXPECT_EQ(disk.get_rows(), applied_count_ == 0 ? "" : std::to_string(digest_));
}

void TestProcess::on_leadership_acquired(Term term) {
  EXPECT_FALSE(is_leading());
  EXPECT_TRUE(history_.leaders.emplace(term, node_).second) << "two leaders in term=" << term;
  if (term == history_.leaders.rbegin()->first && !history_.digests.empty()) {
    EXPECT_GE(log->get_status().applied_index, history_.digests.rbegin()->first)
        << "leader=" << node_ << " lacks committed entries";
  }
  leader_term_ = term;
}

void TestProcess::on_leadership_lost() {
  EXPECT_TRUE(is_leading());
  leader_term_ = 0;
  proposals_.clear();
  confirmations_.clear();
}

void TestProcess::on_leadership_confirmed(std::uint64_t sequence) {
  while (!confirmations_.empty() && confirmations_.begin()->first <= sequence) {
    EXPECT_EQ(confirmations_.begin()->second, leader_term_) << "a deposed leader was confirmed";
    confirmations_.erase(confirmations_.begin());
    ++confirmed_count_;
  }
}

TestSite::TestSite(NodeId node_count, const Options& site_options, std::uint64_t seed)
    : options(site_options),
      founding_voters_(NodeSet::from_count(node_count)),
      target_{founding_voters_},
      random_(seed),
      processes_(max_node_id) {
  for (NodeId node = 1; node <= max_node_id; ++node)
    images_.push_back(std::make_unique<DiskImage>());
  for (const NodeId node : founding_voters_) {
    get_image(node).hard_state.is_initialized = true;
    start_node(node);
  }
}

NodeId TestSite::find_leader() {
  NodeId leader = 0;
  for (const NodeId node : started_nodes_) {
    if (!is_running(node) || !get_process(node).is_leading()) continue;
    if (leader == 0 || get_status(node).term > get_status(leader).term) leader = node;
  }
  return leader;
}

bool TestSite::has_converged() {
  const NodeId leader = find_leader();
  if (leader == 0) return false;
  const Status leader_status = get_status(leader);
  if (leader_status.voters != target_.voters || leader_status.learners != target_.learners ||
      !leader_status.is_configuration_committed) {
    return false;
  }
  for (const NodeId node : target_.voters | target_.learners) {
    if (!is_running(node)) continue;
    const Status status = get_status(node);
    if (!status.is_caught_up || status.is_recovering == target_.voters.contains(node) ||
        status.leader != leader || status.applied_index != leader_status.last_index) {
      return false;
    }
  }
  return true;
}

void TestSite::start_node(NodeId node, bool force_recovery) {
  crash_node(node);
  Options node_options = options;
  node_options.force_recovery = force_recovery;
  Callbacks callbacks;
  callbacks.send_message = [this, node](NodeId destination, proto::RaftMessage message,
                                        bool is_bulk) {
    send_message({node, destination, std::move(message), is_bulk});
  };
  callbacks.log_event = [this, node](std::string_view message) {
    events.push_back(fmt::format("{} ms: node={} {}", (now_ - TimePoint(1h)) / 1ms, node, message));
  };
  callbacks.load_position = [this, node] { return position_records_[node]; };
  callbacks.save_position = [this, node](const proto::RaftPositionRecord* record) {
    position_records_[node] = record == nullptr ? std::nullopt : std::optional(*record);
  };
  processes_[node - 1] = std::make_unique<TestProcess>(
      node_options, Membership{node, founding_voters_}, random_.draw_bits(), get_image(node),
      history, std::move(callbacks));
  get_process(node).log->set_target(target_);
  get_process(node).log->set_known_voters(known_voters);
  started_nodes_.insert(node);
}

void TestSite::reboot_machine(NodeId node) {
  crash_node(node);
  position_records_.erase(node);
}

void TestSite::set_target_voters(NodeSet voters, NodeSet learners) {
  target_ = {voters, learners};
  for (const NodeId node : started_nodes_) {
    if (is_running(node)) get_process(node).log->set_target(target_);
  }
}

void TestSite::swap_with_spare(NodeId node) {
  std::swap(processes_[node - 1], spare_process_);
  std::swap(images_[node - 1], spare_image_);
}

void TestSite::isolate_node(NodeId node) {
  filter = [node](const Envelope& envelope) {
    return envelope.source != node && envelope.destination != node;
  };
}

void TestSite::send_message(const Envelope& envelope) {
  if (filter && !filter(envelope)) return;
  do {
    if (random_.draw_chance(loss_probability)) continue;
    const Duration delay =
        random_.draw_chance(delay_probability) ? Duration(random_.draw_below(3'000'000)) : 1ms;
    network_.emplace(now_ + delay, envelope);
  } while (random_.draw_chance(duplicate_probability));
}

void TestSite::deliver_message(const Envelope& envelope) {
  if (!is_running(envelope.destination)) return;
  get_process(envelope.destination).log->receive(envelope.source, envelope.message);
}

void TestSite::run_process(TestProcess& process) {
  bool has_input = false;
  TestDisk& disk = process.disk;
  while (!process.is_log_stalled && disk.get_log_operation_count() > 0 &&
         random_.draw_chance(disk_step_probability)) {
    const std::uint64_t operation_count =
        has_group_commit ? 1 + random_.draw_below(disk.get_log_operation_count()) : 1;
    for (std::uint64_t count = 0; count < operation_count; ++count) disk.complete_log_operation();
    has_input = true;
  }
  while (!process.are_rows_stalled && disk.has_row_operations() &&
         random_.draw_chance(disk_step_probability / 2)) {
    disk.complete_row_operation();
    has_input = true;
  }
  for (int call_count = 0; has_input || process.log->get_next_deadline() <= now_; ++call_count) {
    ASSERT_LT(call_count, 1000) << "get_next_deadline() stays in the past";
    process.log->process_pending_work(now_);
    if (has_position_records && process.log->get_status().is_caught_up)
      process.log->set_position_recorded(true);
    if (observe_status) observe_status(process.log->get_status());
    has_input = false;
  }
}

void TestSite::run_for(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
    now_ += 1ms;
    while (!network_.empty() && network_.begin()->first <= now_) {
      deliver_message(network_.extract(network_.begin()).mapped());
    }
    for (const NodeId node : started_nodes_) {
      if (is_running(node) && !get_process(node).is_paused) run_process(get_process(node));
    }
  }
}

bool TestSite::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const TimePoint deadline = now_ + timeout; !condition(); run_for(1ms)) {
    if (now_ >= deadline) return false;
  }
  return true;
}

std::string TestSite::format_state() {
  std::string text = fmt::format("{}\n", fmt::join(events, "\n"));
  for (const NodeId node : started_nodes_) {
    if (!is_running(node)) continue;
    const Status status = get_status(node);
    text += fmt::format(
        "node={} role={} term={} last={} commit={} applied={} is_recovering={} voters={} "
        "learners={}\n",
        node, static_cast<int>(status.role), status.term, status.last_index, status.commit_index,
        status.applied_index, status.is_recovering, format_nodes(status.voters),
        format_nodes(status.learners));
  }
  return text;
}

NodeId TestSite::wait_for_convergence() {
  EXPECT_TRUE(run_until([&] { return has_converged(); })) << format_state();
  return find_leader();
}

void TestSite::commit_entries(int entry_count) {
  ASSERT_TRUE(run_until([&] { return find_leader() != 0; }));
  const NodeId leader = find_leader();
  for (int count = 0; count < entry_count; ++count) {
    const LogIndex index = get_process(leader).propose(fmt::format("entry {}", ++payload_count_));
    ASSERT_TRUE(run_until([&] { return get_status(leader).applied_index >= index; }));
  }
}

Options create_small_options() {
  Options options;
  options.max_message_bytes = 300;
  options.max_inflight_bytes = 1000;
  options.max_cache_bytes = 400;
  options.max_unapplied_bytes = 1000;
  options.checkpoint_entry_count = 10;
  options.retained_log_bytes = 1000;
  options.max_retained_log_bytes = 100'000;
  options.snapshot_retransmission_timeout = 200ms;
  return options;
}

}  // namespace interlock::raft
