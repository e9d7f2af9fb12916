#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "raft/replicated_log.h"
#include "unit/raft/test_disk.h"

namespace interlock::raft {

// What all nodes have applied and led, for the safety checks.
struct SiteHistory {
  std::map<LogIndex, std::uint64_t> digests;  // Of all payloads through each index.
  std::map<Term, NodeId> leaders;
  LogIndex needed_index = UINT64_MAX;  // Of a log reader.
};

// One start of a node. Its state machine adds a test failure when it sees a safety violation.
class TestProcess final : public StateMachine {
 public:
  TestProcess(const Options& options, Membership membership, std::uint64_t seed, DiskImage& image,
              SiteHistory& history, Callbacks callbacks);

  bool is_leading() const { return leader_term_ != 0; }
  std::uint64_t get_applied_count() const { return applied_count_; }
  std::uint64_t get_confirmed_count() const { return confirmed_count_; }
  LogIndex propose(const std::string& payload);
  void request_confirmation();

  TestDisk disk;
  std::unique_ptr<ReplicatedLog> log;
  bool is_paused = false;
  bool is_log_stalled = false;
  bool are_rows_stalled = false;

 private:
  void apply_entry(LogIndex index, std::string_view payload) override;
  std::function<std::string()> capture_state() override;
  void restore_state(std::string_view state) override;
  LogIndex get_needed_index() const override { return history_.needed_index; }
  void on_leadership_acquired(Term term) override;
  void on_leadership_lost() override;
  void on_leader_changed(NodeId, Term) override {}
  void on_leadership_confirmed(std::uint64_t sequence) override;

  NodeId node_;
  SiteHistory& history_;
  std::uint64_t digest_ = 0;
  std::uint64_t applied_count_ = 0;
  std::uint64_t confirmed_count_ = 0;
  Term leader_term_ = 0;
  std::map<LogIndex, std::string> proposals_;
  std::multimap<std::uint64_t, Term> confirmations_;  // The highest term led at each request.
};

struct Envelope {
  NodeId source = 0;
  NodeId destination = 0;
  proto::RaftMessage message;
  bool is_bulk = false;
};

// A site in virtual time, which advances in steps of 1 ms.
class TestSite {
 public:
  static constexpr NodeId max_node_id = 63;

  // Bootstraps and starts the nodes 1 to `node_count`. The others have empty disks.
  explicit TestSite(NodeId node_count, const Options& site_options = {}, std::uint64_t seed = 1);

  bool is_running(NodeId node) const { return processes_[node - 1] != nullptr; }
  TestProcess& get_process(NodeId node) { return *processes_[node - 1]; }
  Status get_status(NodeId node) { return get_process(node).log->get_status(); }
  DiskImage& get_image(NodeId node) { return *images_[node - 1]; }
  TimePoint get_time() const { return now_; }
  // Returns the node that has acquired leadership in the highest term, or 0.
  NodeId find_leader();
  // True if the configuration equals the target, and each running one has recovered and has
  // applied the leader's whole log.
  bool has_converged();

  // Passes the target to every current and future process.
  void set_target_voters(NodeSet voters, NodeSet learners = {});
  void crash_node(NodeId node) { processes_[node - 1].reset(); }
  // Crashes the node first if it is running.
  void start_node(NodeId node, bool force_recovery = false);
  // Crashes the node, and erases its position record.
  void reboot_machine(NodeId node);
  // Exchanges the node's process and disk with a spare pair, which does not run.
  void swap_with_spare(NodeId node);
  void isolate_node(NodeId node);
  void heal_network() { filter = nullptr; }
  void deliver_message(const Envelope& envelope);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 20s);
  // Both add a test failure on a timeout.
  NodeId wait_for_convergence();
  void commit_entries(int entry_count);

  Options options;
  SiteHistory history;
  std::function<bool(const Envelope&)> filter;  // Returns false to drop a message when it is sent.
  std::function<void(const Status&)> observe_status;  // Called after each turn of each process.
  double loss_probability = 0;
  double duplicate_probability = 0;
  double delay_probability = 0;        // Of a delay of up to 3 s.
  double disk_step_probability = 0.9;  // That a store completes one more operation in a step.
  // Syncs any prefix of the queued log operations at once. Without it, more writes are unsynced at
  // a crash, which exposes more defects, but the backlog has no bound.
  bool has_group_commit = false;
  bool has_position_records = false;  // Otherwise every start follows a reboot.
  NodeSet known_voters;               // For future processes.
  std::vector<std::string> events;

 private:
  std::string format_state();
  void send_message(const Envelope& envelope);
  void run_process(TestProcess& process);

  const NodeSet founding_voters_;
  MembershipTarget target_;
  NodeSet started_nodes_;
  Random random_;
  TimePoint now_{1h};
  std::vector<std::unique_ptr<DiskImage>> images_;
  std::unique_ptr<DiskImage> spare_image_ = std::make_unique<DiskImage>();
  std::vector<std::unique_ptr<TestProcess>> processes_;
  std::unique_ptr<TestProcess> spare_process_;
  std::map<NodeId, std::optional<proto::RaftPositionRecord>> position_records_;
  std::multimap<TimePoint, Envelope> network_;
  std::uint64_t payload_count_ = 0;
};

// Options under which a few dozen entries cause checkpoints, truncation and reads from the store.
Options create_small_options();

}  // namespace interlock::raft
