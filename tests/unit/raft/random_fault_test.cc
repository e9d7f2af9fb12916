#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "unit/raft/damage_budget.h"
#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

struct FaultKinds {
  bool has_graceful_stops = false;
  bool has_membership_changes = false;
  bool has_log_reader = false;
  bool has_position_records = false;
};

// Runs a workload under random faults. TestProcess checks safety throughout.
class FaultRun {
 public:
  FaultRun(std::uint64_t seed, FaultKinds kinds)
      : kinds_(kinds),
        random_(seed),
        founding_count_(std::vector<NodeId>{3, 5, 3, 5, 3, 4, 3, 2, 3, 1}[seed % 10]),
        node_count_(kinds.has_membership_changes ? NodeId{7} : founding_count_),
        site_(founding_count_, create_small_options(), seed) {
    site_.has_position_records = kinds.has_position_records;
    site_.loss_probability = random_.draw_chance(0.5) ? random_.draw_uniform(0, 0.15) : 0;
    site_.duplicate_probability = random_.draw_uniform(0, 0.1);
    site_.delay_probability = random_.draw_chance(0.5) ? random_.draw_uniform(0, 0.2) : 0;
    site_.disk_step_probability = random_.draw_uniform(0.1, 0.9);
    site_.filter = [this](const Envelope& envelope) {
      return !cut_links_.contains({envelope.source, envelope.destination});
    };
    site_.observe_status = [this](const Status& status) { damage_.record_status(status); };
    damage_.record_status(site_.get_status(1));
    for (NodeId node = 1; node <= node_count_; ++node) old_images_.push_back(site_.get_image(node));
  }

  void run_faults() {
    for (int fault_count = 0; fault_count < 60; ++fault_count) {
      inject_fault();
      if (kinds_.has_log_reader && fault_count % 10 == 9 && !site_.history.digests.empty())
        site_.history.needed_index = site_.history.digests.rbegin()->first;
      const std::uint64_t step_count = random_.draw_below(random_.draw_chance(0.5) ? 10 : 300);
      for (std::uint64_t step = 0; step < step_count; ++step) run_workload_step();
    }
  }

  void check_liveness() {
    repair_faults();
    site_.loss_probability = site_.delay_probability = 0;
    site_.has_group_commit = true;
    site_.run_for(3s);  // Delayed messages arrive.
    site_.wait_for_convergence();
    site_.commit_entries(1);
    site_.wait_for_convergence();
  }

  std::size_t get_committed_count() const { return site_.history.digests.size(); }
  std::size_t get_change_count() const { return damage_.get_change_count(); }

 private:
  NodeId draw_node() { return static_cast<NodeId>(1 + random_.draw_below(node_count_)); }

  void run_workload_step() {
    const NodeId node = draw_node();
    if (site_.is_running(node) && site_.get_process(node).is_leading()) {
      site_.get_process(node).propose(std::to_string(random_.draw_bits()));
      if (random_.draw_chance(0.3)) site_.get_process(node).request_confirmation();
    }
    site_.run_for(5ms);
    for (const NodeId damaged_node : damage_.get_damaged_nodes()) {
      if (site_.is_running(damaged_node) && !site_.get_status(damaged_node).is_recovering &&
          site_.get_image(damaged_node).hard_state.is_initialized) {
        damage_.record_recovery(damaged_node);
      }
    }
  }

  void start_node(NodeId node) {
    if (kinds_.has_position_records && random_.draw_chance(0.3)) site_.reboot_machine(node);
    site_.start_node(node);
  }

  void damage_disk(NodeId node, const DiskImage& image) {
    if (!damage_.try_damage_disk(node, image)) return;
    site_.get_image(node) = image;
    start_node(node);
  }

  void repair_faults() {
    cut_links_.clear();
    for (NodeId node = 1; node <= node_count_; ++node) {
      if (!site_.is_running(node)) start_node(node);
      TestProcess& process = site_.get_process(node);
      process.is_paused = process.is_log_stalled = process.are_rows_stalled = false;
    }
  }

  void partition_network() {
    const std::uint64_t side_bits = random_.draw_bits();
    cut_links_.clear();
    for (NodeId source = 1; source <= node_count_; ++source) {
      for (NodeId destination = 1; destination <= node_count_; ++destination) {
        if ((((side_bits >> source) ^ (side_bits >> destination)) & 1) != 0) {
          cut_links_.emplace(source, destination);
        }
      }
    }
  }

  void change_target_voters() {
    NodeSet voters;
    for (auto count = 1 + random_.draw_below(7); count > 0; --count) voters.insert(draw_node());
    NodeSet learners;
    for (auto count = random_.draw_below(3); count > 0; --count) learners.insert(draw_node());
    site_.set_target_voters(voters, learners - voters);
    if (random_.draw_chance(0.3)) return;
    // A step takes few milliseconds, so the next fault would rarely interrupt one by chance.
    repair_faults();
    const std::size_t change_count = get_change_count();
    if (site_.run_until([&] { return get_change_count() > change_count; }, 1s)) {
      for (auto count = random_.draw_below(8); count > 0; --count) run_workload_step();
    }
  }

  void inject_fault() {
    const NodeId leader = site_.find_leader();
    const NodeId node = leader != 0 && random_.draw_chance(0.3) ? leader : draw_node();
    if (!site_.is_running(node)) return start_node(node);
    TestProcess& process = site_.get_process(node);
    if (kinds_.has_membership_changes && random_.draw_chance(0.15)) change_target_voters();
    if (kinds_.has_graceful_stops && random_.draw_chance(0.3)) {
      process.log->record_stop();
      site_.run_for(random_.draw_below(100) * 1ms);
      site_.crash_node(node);
      if (random_.draw_chance(0.5)) old_images_[node - 1] = site_.get_image(node);
      if (random_.draw_chance(0.2)) return damage_disk(node, old_images_[node - 1]);
      return start_node(node);
    }
    switch (random_.draw_below(18)) {
      case 0:
        return site_.crash_node(node);
      case 1:
        return start_node(node);
      case 2:
        return damage_disk(node, {});
      case 3:
      case 4:
        return damage_disk(node, old_images_[node - 1]);
      case 5:
        old_images_[node - 1] = site_.get_image(node);
        return;
      case 6:
      case 7:
        return partition_network();
      case 8:
        cut_links_.emplace(node, draw_node());
        return;
      case 9:
        process.is_paused = true;
        return;
      case 10:
        process.is_log_stalled = true;
        return;
      case 11:
        process.are_rows_stalled = true;
        return;
      case 12:
        process.log->transfer_leadership();
        return;
      case 13:
        for (NodeId member = 1; member <= node_count_; ++member) start_node(member);
        return;
      default:
        return repair_faults();
    }
  }

  FaultKinds kinds_;
  Random random_;
  NodeId founding_count_;
  NodeId node_count_;
  TestSite site_;
  std::set<std::pair<NodeId, NodeId>> cut_links_;
  std::vector<DiskImage> old_images_;
  DamageBudget damage_;
};

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void check_seeds(FaultKinds kinds) {
  const std::uint64_t first_seed = read_environment_number("RAFT_FIRST_SEED", 0);
  const std::uint64_t seed_count = read_environment_number("RAFT_SEED_COUNT", 500);
  std::size_t committed_count = 0;
  std::size_t change_count = 0;
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("RAFT_FIRST_SEED={}", seed));
    FaultRun run(seed, kinds);
    run.run_faults();
    run.check_liveness();
    committed_count += run.get_committed_count();
    change_count += run.get_change_count();
  }
  EXPECT_GE(change_count, kinds.has_membership_changes ? 5 * seed_count : 0);
  EXPECT_GT(committed_count, 100 * seed_count) << "the faults left too little progress to check";
}

TEST(RandomFaults, SiteStaysSafeAndRecovers) { check_seeds({}); }

TEST(RandomFaults, SiteStaysSafeWithGracefulStops) { check_seeds({.has_graceful_stops = true}); }

TEST(RandomFaults, SiteStaysSafeWithMembershipChanges) {
  check_seeds({.has_graceful_stops = true, .has_membership_changes = true});
}

TEST(RandomFaults, SiteStaysSafeWhileLogsBackfill) {
  check_seeds({.has_graceful_stops = true, .has_log_reader = true});
}

TEST(RandomFaults, SiteStaysSafeWithMembershipChangesWhileLogsBackfill) {
  check_seeds({.has_graceful_stops = true, .has_membership_changes = true, .has_log_reader = true});
}

TEST(RandomFaults, SiteStaysSafeWithPositionRecords) {
  check_seeds({.has_graceful_stops = true, .has_position_records = true});
}

TEST(RandomFaults, SiteStaysSafeWithPositionRecordsAndMembershipChanges) {
  check_seeds({.has_graceful_stops = true,
               .has_membership_changes = true,
               .has_log_reader = true,
               .has_position_records = true});
}

}  // namespace
}  // namespace interlock::raft
