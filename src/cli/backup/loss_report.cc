#include "cli/backup/loss_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "cli/backup/cluster_logs.h"
#include "cli/backup/recovery_target.h"
#include "cli/backup/write_formatter.h"
#include "cli/common/parallel.h"
#include "kv/site_calls.h"
#include "site/loss_finder.h"
#include "site/recovery_state.h"
#include "txn/protocol.h"

namespace interlock::cli {
namespace {

constexpr Duration recovery_poll_interval = 100ms;
constexpr Duration history_timeout = 5s;
constexpr Duration status_timeout = 2min;

using SiteHistories = std::vector<std::optional<proto::SiteHistory>>;

struct LostTransaction {
  bool has_committed = false;
  absl::btree_set<SiteId> lost_sites;
  absl::btree_map<SiteId, std::string> applied_writes;
  absl::btree_map<SiteId, std::string> lost_writes;
};

bool is_recovery_finished(const SiteHistories& histories, SiteId site) {
  const proto::SiteHistory& recovered = *histories[site - 1];
  const proto::RecoveryPoint& point = recovered.point();
  const absl::btree_set<std::uint64_t> restored_ids(point.prepared_ids().begin(),
                                                    point.prepared_ids().end());
  const auto is_in_doubt = [&](std::uint64_t id) {
    return restored_ids.contains(id) || (get_home_site(TransactionId{id}) == site &&
                                         get_home_term(TransactionId{id}) < point.recovery_term());
  };
  return !recovered.is_recovering() && std::ranges::all_of(histories, [&](const auto& history) {
    return !history || ((history->heard_sites() & txn::get_site_bit(site)) != 0 &&
                        std::ranges::none_of(history->prepared_ids(), is_in_doubt));
  });
}

SiteHistories wait_for_recovery(const ClusterEndpoints& endpoints,
                                const LossReportOptions& options) {
  SiteHistories histories(options.sites.get_max());
  for (;; std::this_thread::sleep_for(recovery_poll_interval)) {
    options.check_progress();
    try {
      for (const SiteId site : options.recovered_sites) {
        if (read_site_history(endpoints, site, history_timeout).point().last_index() != 0) continue;
        throw_error(error_code::object_not_in_prerequisite_state,
                    "site {} has not been restored alone, or forced to recover with data, since "
                    "cluster version 5 became active",
                    site);
      }
      run_at_sites(options.sites, [&](SiteId site, const std::stop_token&) {
        histories[site - 1] = read_site_history(endpoints, site, history_timeout);
      });
    } catch (const Error& error) {
      if (!is_transient_error(error)) throw;
      continue;
    }
    if (std::ranges::all_of(options.recovered_sites,
                            [&](SiteId site) { return is_recovery_finished(histories, site); }))
      return histories;
  }
}

class LossReport {
 public:
  LossReport(const ClusterEndpoints& endpoints, const LossReportOptions& options,
             const SiteHistories& histories)
      : endpoints_(endpoints),
        options_(options),
        histories_(histories),
        logs_(endpoints, histories, options.archive_directory) {
    run_at_sites(options.sites,
                 [&](SiteId site, const std::stop_token&) { find_transactions(site); });
    for (const SiteId site : options.recovered_sites) find_forgotten_prepares(site);
    if (transactions_.empty()) return;
    run_at_sites(options.sites, [&](SiteId site, const std::stop_token&) { collect_writes(site); });
  }

  void print_transactions() const {
    const WriteFormatter formatter(logs_.create_follower(*options_.recovered_sites.begin()));
    absl::btree_map<std::string_view, std::size_t> counts;
    for (const auto& [id, transaction] : transactions_) {
      const std::string_view state = !transaction.applied_writes.empty() ? "half_applied"
                                     : transaction.has_committed         ? "lost"
                                                                         : "aborted";
      ++counts[state];
      fmt::print(
          R"({{"transaction_id":"{}","state":"{}","lost_sites":[{}],"applied":{},"lost":{}}})"
          "\n",
          to_integer(id), state, fmt::join(transaction.lost_sites, ","),
          formatter.format_writes(transaction.applied_writes),
          formatter.format_writes(transaction.lost_writes));
    }
    fmt::print("Listed {} half-applied, {} lost and {} aborted transactions.\n",
               counts["half_applied"], counts["lost"], counts["aborted"]);
  }

  void print_limits() const {
    for (const SiteId site : options_.recovered_sites) {
      const proto::RecoveryPoint point = site::list_recovery_points(get_point(site)).front();
      fmt::print(
          "Site {0} continues from index {1} of its log{2}. Of what it committed later, this "
          "cannot be known: the transactions that wrote only at site {0}, the rows that the "
          "listed ones wrote there, and who read those rows.\n",
          site, point.last_index(),
          point.last_time_us() == 0
              ? ""
              : ", which is its state of " +
                    format_recovery_time(WallTime(Duration(point.last_time_us()))));
    }
    for (const SiteId site : incomplete_sites_) {
      fmt::print(
          "The list is incomplete: site {0} no longer has all of its log since the loss, and no "
          "--archive has it. Transactions and rows of site {0} are missing.\n",
          site);
    }
    for (const SiteId site : removed_sites_) {
      fmt::print(
          "The list is incomplete: site {0} was removed after the restored state, together with "
          "its log. Transactions and rows of site {0} are missing. If its rows moved to a restored "
          "site, they are only in the backup.\n",
          site);
    }
  }

 private:
  const proto::RecoveryPoint& get_point(SiteId site) const { return histories_[site - 1]->point(); }

  void add_transaction(TransactionId id, SiteId lost_site, bool has_committed) {
    const std::scoped_lock lock(mutex_);
    LostTransaction& transaction = transactions_[id];
    transaction.has_committed = transaction.has_committed || has_committed;
    transaction.lost_sites.insert(lost_site);
  }

  void add_archived_losses(SiteId site, const proto::EntryPayload& entry) {
    if (!options_.recovered_sites.contains(site)) return;
    for (const proto::Record& record : entry.records()) {
      if (!record.commit().writes().empty() || record.commit().prepared_sites() != 0)
        add_transaction(TransactionId{record.commit().transaction_id()}, site, true);
      const std::uint64_t id = record.decision().transaction_id();
      if (record.decision().is_committed() &&
          !std::ranges::binary_search(get_point(site).prepared_ids(), id))
        add_transaction(TransactionId{id}, site, true);
    }
  }

  // A removal has a step that leaves its site draining or closed, before the one that retires it.
  void add_removed_sites(const proto::EntryPayload& entry) {
    for (const proto::Record& record : entry.records()) {
      const std::optional<kv::Topology> topology = find_written_topology(
          record.has_prepare() ? record.prepare().writes() : record.commit().writes());
      if (!topology) continue;
      const std::scoped_lock lock(mutex_);
      removed_sites_ =
          removed_sites_ |
          (topology->get_sites(kv::SiteState::draining, kv::SiteState::closed) - options_.sites);
    }
  }

  void find_transactions(SiteId source) {
    std::vector<std::pair<SiteId, site::LossFinder>> finders;
    for (const SiteId site : options_.recovered_sites) {
      if (site == source) continue;
      for (const proto::RecoveryPoint& point : site::list_recovery_points(get_point(site)))
        finders.emplace_back(site, site::LossFinder(site, point, get_point(source)));
    }
    logs_.visit_entries(source, [&](const LoggedEntry& entry) {
      if (entry.is_lost) return add_archived_losses(source, entry.payload);
      for (auto& [site, finder] : finders) {
        finder.add_entry(entry.payload, entry.follows_gap);
        if (finder.is_past_loss()) add_removed_sites(entry.payload);
      }
    });
    for (const auto& [site, finder] : finders) {
      for (const TransactionId id : finder.get_half_applied_ids()) add_transaction(id, site, true);
      for (const TransactionId id : finder.get_aborted_ids()) add_transaction(id, site, false);
      const std::scoped_lock lock(mutex_);
      if (!finder.is_complete()) incomplete_sites_.insert(source);
    }
  }

  // Those whose home site does not know their outcome were aborted, unless a commit was found.
  void find_forgotten_prepares(SiteId site) {
    const proto::RecoveryPoint& point = get_point(site);
    for (const std::uint64_t id : point.prepared_ids()) {
      if (std::ranges::binary_search(point.known_commits().transaction_ids(), id)) continue;
      const SiteId home_site = get_home_site(TransactionId{id});
      if (!options_.sites.contains(home_site) ||
          SiteClient(endpoints_, home_site, {}, status_timeout)
              .call_site(kv::site_call::get_transaction_status, std::to_string(id))
              .empty())
        add_transaction(TransactionId{id}, site, false);
    }
  }

  void collect_writes(SiteId site) {
    absl::btree_map<TransactionId, std::string> prepares;
    if (const auto found = options_.restored_prepares.find(site);
        found != options_.restored_prepares.end())
      prepares = found->second;
    const auto add_writes = [&](TransactionId id, bool is_applied, std::string writes) {
      const std::scoped_lock lock(mutex_);
      LostTransaction& transaction = transactions_.at(id);
      // A decision that was lost is logged again.
      transaction.lost_writes.erase(site);
      (is_applied ? transaction.applied_writes : transaction.lost_writes)[site] = std::move(writes);
    };
    logs_.visit_entries(site, [&](const LoggedEntry& entry) {
      for (const proto::Record& record : entry.payload.records()) {
        const TransactionId id{record.has_prepare()    ? record.prepare().transaction_id()
                               : record.has_decision() ? record.decision().transaction_id()
                                                       : record.commit().transaction_id()};
        if (!transactions_.contains(id)) continue;
        if (record.has_prepare()) {
          prepares[id] = record.prepare().writes();
          if (entry.is_lost) add_writes(id, false, prepares[id]);
        } else if (record.has_decision()) {
          add_writes(id, !entry.is_lost && record.decision().is_committed(),
                     prepares[id] + record.decision().counter_writes());
        } else if (!record.commit().writes().empty()) {
          add_writes(id, !entry.is_lost, record.commit().writes());
        }
      }
    });
  }

  const ClusterEndpoints& endpoints_;
  const LossReportOptions& options_;
  const SiteHistories& histories_;
  const ClusterLogs logs_;
  std::mutex mutex_;  // For the members below. collect_writes() changes only the values.
  absl::btree_map<TransactionId, LostTransaction> transactions_;
  absl::btree_set<SiteId> incomplete_sites_;
  SiteSet removed_sites_;  // Since the loss.
};

}  // namespace

void print_loss_report(const ClusterEndpoints& endpoints, const LossReportOptions& options) {
  for (const SiteId site : options.recovered_sites) {
    if (!options.sites.contains(site))
      throw_error(error_code::invalid_parameter_value, "site {} does not exist", site);
  }
  const SiteHistories histories = wait_for_recovery(endpoints, options);
  const LossReport report(endpoints, options, histories);
  report.print_transactions();
  report.print_limits();
}

}  // namespace interlock::cli
