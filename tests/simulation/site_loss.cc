#include "simulation/site_loss.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "simulation/mirror_checker.h"
#include "simulation/scripted_cluster.h"
#include "simulation/site_loss_history.h"
#include "simulation/transaction_client.h"
#include "site/replicated_state.h"
#include "site/site_restore.h"

namespace interlock::simulation {
namespace {

Scenario draw_site_loss_scenario(std::uint64_t seed, const SimulationOptions& options) {
  Random random(seed);
  Scenario scenario =
      make_healthy_scenario(draw_choice(random, {3, 4, 4}), draw_choice(random, {1, 1, 3}), 80ms);
  scenario.has_mirrors = scenario.has_mirrors_on_followers = random.draw_chance(0.3);
  scenario.min_unversioned_bytes_per_second =
      site::ReplicaOptions().min_unversioned_bytes_per_second;
  scenario.has_job_runner = true;
  if (random.draw_chance(0.5)) scenario.raft.checkpoint_entry_count = 10;
  scenario.checks_invariants = !options.skips_invariants;
  // Only the retained count protects a commit that its home site and a participant both lose.
  if (seed % 4 == 0)
    scenario.retained_decision_count = site::ReplicaOptions().retained_decision_count;
  else
    scenario.retained_decision_count = 0;
  return scenario;
}

class SiteLossRun {
 public:
  SiteLossRun(std::uint64_t seed, const SimulationOptions& options)
      : scenario_(draw_site_loss_scenario(seed, options)),
        scripted_(seed, scenario_, options.trace_level),
        is_restored_(random_.draw_chance(0.65)) {
    const std::size_t lost_count = scenario_.retained_decision_count == 0 ? 1 : 2;
    while (lost_sites_.size() < lost_count) lost_sites_.insert(draw_site());
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      if (!lost_sites_.contains(site)) survivors_.push_back(site);
    }
  }

  Statistics run() {
    create_tables();
    cluster_.get_network().set_send_observer(std::bind_front(&SiteLossRun::observe_message, this));
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      for (int count = lost_sites_.contains(site) ? 6 : 2; count > 0; --count)
        scripted_.start_task(run_client(scripted_.add_client(site)));
    }
    lose_sites();
    run_with_faults(context_.draw_duration(10ms, 4s));
    is_restored_ ? restore_sites() : force_recovery();
    has_recovery_started_ = true;
    context_.loop.run_for(context_.draw_duration(1ms, 200ms));
    if (random_.draw_chance(0.5)) restart_leader(*lost_sites_.begin());
    run_with_faults(context_.draw_duration(1s, 5s));
    wait_for_recovery();
    if (is_restored_ && random_.draw_chance(0.3)) start_old_disks();
    wait_for_recovery();
    context_.loop.run_for(1s);
    check_results();
    return context_.statistics;
  }

 private:
  SiteId draw_site() { return 1 + random_.draw_below(scenario_.get_site_count()); }

  void create_tables() {
    const std::string placement =
        fmt::format("WITH (site_column = 'site', mirrored = {})", scenario_.has_mirrors);
    scripted_.run_setup(
        "CREATE TABLE marks (site integer, number integer, PRIMARY KEY (site, number)) " +
        placement);
    scripted_.run_setup("CREATE TABLE totals (site integer PRIMARY KEY, total integer NOT NULL) " +
                        placement);
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site)
      scripted_.run_setup(fmt::format("INSERT INTO totals VALUES ({}, 0)", site));
    context_.loop.run_for(500ms);
  }

  Task<> run_client(SqlClient& client) {
    while (is_load_running_) {
      co_await context_.sleep_for(context_.draw_exponential(60ms));
      co_await client.connect();
      const bool is_fenced = runs_old_disks_;
      std::vector<Statement> statements(2);
      statements[0].text = "BEGIN";
      statements[1].text = "SELECT pg_current_xact_id()";
      const Response start = co_await client.execute_batch(std::move(statements));
      if (!start.is_success() || !is_load_running_) {
        client.disconnect();
        continue;
      }
      MarkTransaction& transaction = history_.transactions.emplace_back();
      transaction.number = history_.transactions.size();
      transaction.id = TransactionId{std::stoull(start.results.at(1).rows.at(0).at(0))};
      if (!is_fenced && !ids_.insert(transaction.id).second)
        throw Violation("repeated id: {}", to_integer(transaction.id));
      const Response end = co_await client.execute_batch(draw_statements(transaction));
      transaction.is_acknowledged = end.is_success();
      if (!end.is_success()) client.disconnect();
      if (end.is_success() && is_fenced && runs_old_disks_) check_fenced_commit(transaction);
    }
  }

  std::vector<Statement> draw_statements(MarkTransaction& transaction) {
    for (int count = draw_choice(random_, {1, 3, 4, 6}); count > 0; --count)
      transaction.sites.insert(draw_site());
    std::vector<Statement> statements;
    for (const SiteId site : transaction.sites) {
      statements.push_back(
          {fmt::format("INSERT INTO marks VALUES ({}, {})", site, transaction.number)});
      statements.push_back(
          {fmt::format("UPDATE totals SET total = total + 1 WHERE site = {}", site)});
    }
    statements.push_back({"COMMIT"});
    return statements;
  }

  void check_fenced_commit(const MarkTransaction& transaction) const {
    for (const SiteId site : lost_sites_) {
      if (get_home_site(transaction.id) != site && !transaction.sites.contains(site)) continue;
      throw Violation("fenced site: transaction {} committed with the old disks of site {}",
                      transaction.number, site);
    }
  }

  void observe_message(Network::Link link, const proto::PeerMessage& message) {
    if (!message.has_site() || !lost_sites_.contains(link.first.site) || runs_old_disks_) return;
    auto& [term, clock] = heard_positions_[link.first.site];
    if (!has_recovery_started_) {
      // Others may not have heard a site that is cut off.
      if (context_.get_time() < quiet_time_) return;
      term = std::max(term, message.site().term());
      clock = std::max(clock, message.site().clock());
    } else if (is_restored_ && (message.site().term() <= term || message.site().clock() <= clock)) {
      throw Violation("time went back: site {} sends term={} clock={} after term={} clock={}",
                      link.first.site, message.site().term(), message.site().clock(), term, clock);
    }
  }

  void restart_leader(SiteId site) {
    Node* leader = cluster_.find_leader(site);
    if (leader == nullptr) return;
    cluster_.stop_node(*leader);
    // The operator repeats a forced recovery that has left no trace on the disk.
    leader->machine.is_recovery_forced =
        !is_restored_ && lost_sites_.contains(site) &&
        leader->machine.disk.log.hard_state.forced_recovery_term == 0;
    cluster_.start_node(*leader);
  }

  // These keep a decision from some participants, and make others forget or repeat it.
  void add_fault() {
    const SiteId site = draw_site();
    const SiteId other_site = draw_site();
    const Duration duration = context_.draw_duration(100ms, 5s);
    switch (random_.draw_below(5)) {
      case 0:
        scripted_.isolate_site(site, duration);
        break;
      case 1:
        if (site == other_site) return;
        scripted_.add_link_fault(site, other_site, {.loss_probability = 1}, duration);
        break;
      case 2:
        if (site == other_site) return;
        scripted_.add_link_fault(
            site, other_site,
            {.repeat_probability = 0.2, .delay_probability = 0.5, .max_delay = 5s}, duration);
        break;
      default:
        if (has_recovery_started_ || !lost_sites_.contains(site)) restart_leader(site);
        return;
    }
    quiet_time_ = cluster_.get_network().get_quiet_time();
  }

  void run_with_faults(Duration duration) {
    const TimePoint end_time = context_.get_time() + duration;
    while (context_.get_time() < end_time) {
      context_.loop.run_for(
          std::min(context_.draw_exponential(900ms), end_time - context_.get_time()));
      if (context_.get_time() < end_time) add_fault();
    }
  }

  void wait_until(const std::function<bool()>& is_done, std::string_view failure) {
    const TimePoint deadline = std::max(context_.get_time(), quiet_time_) + 60s;
    for (; !is_done(); context_.loop.run_for(100ms)) {
      if (context_.get_time() > deadline) throw Violation("{}", failure);
    }
  }

  std::map<NodeAddress, Disk> copy_disks() {
    std::map<NodeAddress, Disk> disks;
    for (const auto& [address, node] : cluster_.get_nodes()) {
      if (lost_sites_.contains(address.site)) disks[address] = node.machine.disk;
    }
    return disks;
  }

  void stop_lost_sites() {
    for (auto& [address, node] : cluster_.get_nodes()) {
      if (lost_sites_.contains(address.site)) cluster_.stop_node(node);
    }
  }

  void start_lost_sites(const std::map<NodeAddress, Disk>& disks, bool is_recovery_forced) {
    for (const SiteId site : lost_sites_) cluster_.forget_site_history(site);
    for (const auto& [address, disk] : disks) {
      Node& node = cluster_.get_nodes().at(address);
      node.machine.disk = disk;
      node.machine.reboot();
      node.machine.is_recovery_forced = is_recovery_forced;
      cluster_.start_node(node);
    }
  }

  // Each site keeps its log up to another time.
  void lose_sites() {
    run_with_faults(context_.draw_duration(300ms, 3s));
    for (const SiteId site : lost_sites_) {
      // One participant then hears no decision for longer than the others need to settle theirs.
      if (random_.draw_chance(0.4)) {
        scripted_.isolate_site(survivors_[random_.draw_below(survivors_.size())], 8s);
      } else if (random_.draw_chance(0.4)) {  // It then gets them through other sites.
        scripted_.add_link_fault(site, survivors_.front(), {.loss_probability = 1}, 8s);
      }
      quiet_time_ = cluster_.get_network().get_quiet_time();
      for (const Node* node : cluster_.get_site_nodes(site)) {
        surviving_disks_[node->machine.address] = node->machine.disk;
        const LogIndex index = node->process->get_status().raft.applied_index;
        archived_indexes_[site] = std::max(archived_indexes_[site], index);
      }
      run_with_faults(draw_choice<Duration>(random_, {0ms, 50ms, 300ms, 2500ms}));
    }
    stop_lost_sites();
    lost_disks_ = copy_disks();
    context_.trace_event("sites {} are lost", fmt::join(lost_sites_, ","));
    // The participants then cannot tell each other the decisions that they have.
    for (const SiteId site : survivors_) {
      if (random_.draw_chance(0.4)) restart_leader(site);
    }
  }

  void force_recovery() {
    ++context_.statistics["forced recoveries"];
    start_lost_sites(surviving_disks_, true);
  }

  std::string call_site(SiteId site, std::string_view name, const std::string& argument = "NULL") {
    SqlClient& client = scripted_.add_client(site);
    Response response;
    wait_until(
        [&] {
          response = scripted_.run_query(
              client,
              fmt::format("SELECT interlock_call_site({}, '{}', {}, NULL)", site, name, argument));
          return response.is_success();
        },
        fmt::format("unavailable: site {} does not answer {}", site, name));
    return response.results.at(0).rows.at(0).at(0);
  }

  proto::SiteHistory read_history(SiteId site) {
    proto::SiteHistory history;
    std::string bytes;
    CHECK(absl::Base64Unescape(call_site(site, "read_site_history"), &bytes));
    CHECK(parse_message(bytes, history));
    return history;
  }

  // Returns the longest log of `site` among `disks`. No log is truncated in these runs.
  static const support::LogContents& find_log(const std::map<NodeAddress, Disk>& disks,
                                              SiteId site) {
    const support::LogContents* longest = nullptr;
    const auto get_end = [](const support::LogContents& log) {
      return std::pair(log.entries.empty() ? Term() : log.entries.back().term, log.entries.size());
    };
    for (const auto& [address, disk] : disks) {
      if (address.site == site && (longest == nullptr || get_end(disk.log) > get_end(*longest)))
        longest = &disk.log;
    }
    return *longest;
  }

  // Replays the log of `site` as its archive would, and returns the rows and the checkpoint.
  support::RowContents replay_archive(SiteId site, proto::SiteLineage& lineage) {
    const support::DiskEnvironment environment{nullptr, nullptr, random_};
    support::RowContents contents;
    support::MemoryRowStore rows(contents, environment);
    site::ReplicatedState state(rows, {});
    const support::LogContents& log = find_log(surviving_disks_, site);
    const LogIndex last_index = archived_indexes_.at(site);
    for (LogIndex index = 1; index <= last_index; ++index) {
      const std::string& payload = *log.find_entry(index)->payload;
      if (payload.empty()) continue;
      google::protobuf::Arena arena;
      proto::EntryPayload& entry = *site::ReplicatedState::parse_entry(payload, arena);
      history_.logs[site].push_back(entry);
      state.apply_entry(entry, {});
    }
    lineage = state.get_lineage();
    return {{last_index, log.find_entry(last_index)->term, state.capture_state()()},
            rows.get_rows()};
  }

  void restore_sites() {
    ++context_.statistics["sites restored"];
    proto::RestorePlan plan;
    std::map<SiteId, support::RowContents> contents;
    std::map<SiteId, proto::SiteLineage> lineages;
    for (const SiteId site : lost_sites_) {
      const kv::Checkpoint& last =
          (contents[site] = replay_archive(site, lineages[site])).checkpoint;
      proto::RestorePlan::Site& planned = *plan.add_sites();
      planned.set_site(site);
      planned.set_last_term(last.term);
      planned.set_last_index(last.index);
    }
    std::vector<proto::SiteHistory> histories;
    histories.reserve(survivors_.size());
    for (const SiteId site : survivors_) histories.push_back(read_history(site));
    site::choose_restore_term(plan, histories);
    for (const SiteId site : lost_sites_) {
      const std::string fence = absl::Base64Escape(serialize_message(
          site::add_fence(plan, site, lineages[site].site_id(), random_.draw_bits())));
      for (const SiteId survivor : survivors_)
        site::add_fence_clock(plan,
                              std::stoull(call_site(survivor, "fence_site", "'" + fence + "'")));
    }
    if (random_.draw_chance(0.3)) run_old_disks();

    std::map<NodeAddress, Disk> disks = lost_disks_;
    for (auto& [address, disk] : disks) {
      disk = {.rows = contents.at(address.site)};
      kv::Checkpoint& checkpoint = disk.rows.checkpoint;
      checkpoint.state = site::make_restored_state(checkpoint.state, plan, address.site);
      disk.log = {site::make_restored_hard_state(plan), checkpoint.index + 1};
    }
    start_lost_sites(disks, false);
  }

  // The lost disks return whole, after a failover of some surviving sites.
  void run_old_disks() {
    ++context_.statistics["returns of fenced disks"];
    run_with_faults(1s);
    context_.loop.run_for(std::max(quiet_time_ - context_.get_time(), 0us) + 3s);
    runs_old_disks_ = true;
    start_lost_sites(lost_disks_, random_.draw_chance(0.5));
    context_.loop.run_for(5s);
    for (const auto& [address, disk] : lost_disks_) {
      const site::ReplicaStatus status = cluster_.get_nodes().at(address).process->get_status();
      if (status.is_serving || !absl::StrContains(status.problem, "replaced"))
        throw Violation("fenced site: {} reports \"{}\" on its old disk", address, status.problem);
    }
    stop_lost_sites();
    runs_old_disks_ = false;
  }

  void start_old_disks() {
    stop_lost_sites();
    const std::map<NodeAddress, Disk> restored_disks = copy_disks();
    run_old_disks();
    start_lost_sites(restored_disks, false);
  }

  void wait_for_recovery() {
    for (const SiteId site : lost_sites_) {
      wait_until([&] { return !read_history(site).is_recovering(); },
                 fmt::format("unavailable: site {} does not finish its recovery", site));
    }
  }

  void check_results() {
    is_load_running_ = false;
    context_.loop.run_for(std::max(quiet_time_ - context_.get_time(), 0us) + 4s);
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      wait_until([&] { return read_history(site).prepared_ids().empty(); },
                 fmt::format("in doubt: site {} keeps prepared transactions", site));
    }
    wait_until([&] { return cluster_.has_converged(); }, "diverged replicas: after the recovery");
    std::map<NodeAddress, Disk> disks;
    for (const auto& [address, node] : cluster_.get_nodes())
      disks[address].log = node.machine.disk.log;
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      read_marks(site);
      for (const raft::LogEntry& entry : find_log(disks, site).entries) {
        if (!entry.payload->empty())
          CHECK(parse_message(*entry.payload, history_.logs[site].emplace_back()));
      }
      for (const proto::EntryPayload& entry : history_.logs[site]) {
        for (const proto::Record& record : entry.records()) {
          context_.statistics["commits adopted"] +=
              record.recovery().resolution().adopted_commits().timestamps_size();
        }
      }
      if (lost_sites_.contains(site)) history_.points[site] = read_history(site).point();
    }
    check_site_loss_history(history_, context_.statistics);
    if (!scenario_.has_mirrors) return;
    MirrorChecker mirrors(context_, scenario_, cluster_);
    wait_until([&] { return mirrors.have_mirrors_converged(); },
               "wrong mirror: after the recovery");
  }

  void read_marks(SiteId site) {
    SqlClient& client = scripted_.add_client(site);
    Response response;
    const auto read_rows = [&](std::string_view query) {
      wait_until(
          [&] {
            response = scripted_.run_query(client, fmt::format("{} WHERE site = {}", query, site));
            return response.is_success();
          },
          fmt::format("unavailable: site {} does not serve", site));
      return response.results.at(0).rows;
    };
    const std::vector<Row> marks = read_rows("SELECT number FROM marks");
    for (const Row& row : marks)
      history_.transactions.at(std::stoul(row.at(0)) - 1).applied_sites.insert(site);
    const std::string total = read_rows("SELECT total FROM totals").at(0).at(0);
    if (std::stoul(total) != marks.size())
      throw Violation("wrong sum: site {} has total={} and {} marks", site, total, marks.size());
  }

  const Scenario scenario_;
  SiteLossHistory history_;
  ScriptedCluster scripted_;
  Context& context_ = scripted_.get_context();
  Cluster& cluster_ = scripted_.get_cluster();
  Random& random_ = context_.random;
  const bool is_restored_;  // Otherwise the sites are forced to recover from old disks.
  std::set<SiteId> lost_sites_;
  std::vector<SiteId> survivors_;
  std::map<NodeAddress, Disk> surviving_disks_;
  std::map<SiteId, LogIndex> archived_indexes_;
  std::map<NodeAddress, Disk> lost_disks_;
  std::map<SiteId, std::pair<std::uint64_t, std::uint64_t>> heard_positions_;  // Term and clock.
  std::set<TransactionId> ids_;
  TimePoint quiet_time_;
  bool is_load_running_ = true;
  bool has_recovery_started_ = false;
  bool runs_old_disks_ = false;
};

}  // namespace

SimulationResult run_site_loss(std::uint64_t seed, const SimulationOptions& options) {
  try {
    return {.statistics = SiteLossRun(seed, options).run()};
  } catch (const Violation& violation) {
    return {.violation = violation.what()};
  }
}

}  // namespace interlock::simulation
