#include "simulation/site_loss_history.h"

#include <algorithm>

#include "site/loss_finder.h"
#include "site/recovery_state.h"

namespace interlock::simulation {
namespace {

class SiteLossChecker {
 public:
  explicit SiteLossChecker(const SiteLossHistory& history) : history_(history) {
    for (const auto& [site, log] : history.logs) {
      for (const auto& [recovered_site, point] : history.points) {
        if (recovered_site == site) continue;
        for (const proto::RecoveryPoint& each_point : site::list_recovery_points(point))
          find_losses(site, recovered_site, each_point);
      }
      for (const proto::EntryPayload& entry : log) add_records(site, entry);
    }
  }

  void check_transaction(const MarkTransaction& transaction, Statistics& statistics) {
    const TransactionId id = transaction.id;
    const SiteId home_site = get_home_site(id);
    const bool is_home_intact = !history_.points.contains(home_site) ||
                                get_home_term(id) >= history_.points.at(home_site).recovery_term();
    const bool has_committed = committed_ids_.contains(id) || !transaction.applied_sites.empty() ||
                               (transaction.is_acknowledged && is_home_intact);
    bool has_lost_part = false;
    bool has_surviving_prepare = false;
    for (const SiteId site : transaction.sites) {
      const bool has_survived = surviving_ids_[site].contains(id);
      has_surviving_prepare = has_surviving_prepare || has_survived;
      if (!has_committed || transaction.applied_sites.contains(site)) continue;
      has_lost_part = true;
      if (history_.points.contains(site) && !has_survived) continue;
      throw Violation("{}: transaction {} (id={}) is applied at sites [{}], but not at site {}",
                      transaction.applied_sites.empty() ? "lost write" : "half-applied transaction",
                      transaction.number, to_integer(id), fmt::join(transaction.applied_sites, ","),
                      site);
    }
    if (has_lost_part && !transaction.applied_sites.empty()) {
      ++statistics["half-applied transactions listed"];
      check_listed(half_applied_ids_, transaction);
    } else if (transaction.is_acknowledged && !has_committed && has_surviving_prepare &&
               !std::ranges::includes(get_recovered_sites(), transaction.sites)) {
      ++statistics["acknowledged transactions aborted and listed"];
      check_listed(aborted_ids_, transaction);
    }
    // The other sites cannot know whether a lost commit record had writes.
    const bool may_be_listed = has_lost_part || (has_committed && !committed_ids_.contains(id));
    if ((half_applied_ids_.contains(id) && !may_be_listed) ||
        (aborted_ids_.contains(id) && has_committed)) {
      throw Violation(
          "wrong report: transaction {} (id={}) is listed, but is applied at sites [{}]",
          transaction.number, to_integer(id), fmt::join(transaction.applied_sites, ","));
    }
  }

 private:
  std::set<SiteId> get_recovered_sites() const {
    std::set<SiteId> sites;
    for (const auto& [site, point] : history_.points) sites.insert(site);
    return sites;
  }

  void add_records(SiteId site, const proto::EntryPayload& entry) {
    for (const proto::Record& record : entry.records()) {
      const TransactionId id{record.has_prepare() ? record.prepare().transaction_id()
                                                  : record.commit().transaction_id()};
      surviving_ids_[site].insert(id);
      if (record.has_commit()) committed_ids_.insert(id);
    }
  }

  void find_losses(SiteId source, SiteId recovered_site, const proto::RecoveryPoint& point) {
    const auto& points = history_.points;
    site::LossFinder finder(recovered_site, point,
                            points.contains(source) ? points.at(source) : proto::RecoveryPoint());
    for (const proto::EntryPayload& entry : history_.logs.at(source))
      finder.add_entry(entry, false);
    half_applied_ids_.insert(finder.get_half_applied_ids().begin(),
                             finder.get_half_applied_ids().end());
    aborted_ids_.insert(finder.get_aborted_ids().begin(), finder.get_aborted_ids().end());
  }

  static void check_listed(const std::set<TransactionId>& ids, const MarkTransaction& transaction) {
    if (ids.contains(transaction.id)) return;
    throw Violation("wrong report: transaction {} (id={}) has lost rows, and is not listed",
                    transaction.number, to_integer(transaction.id));
  }

  const SiteLossHistory& history_;
  std::map<SiteId, std::set<TransactionId>> surviving_ids_;  // With a prepare or a commit record.
  std::set<TransactionId> committed_ids_;                    // With a surviving commit record.
  std::set<TransactionId> half_applied_ids_;
  std::set<TransactionId> aborted_ids_;
};

}  // namespace

void check_site_loss_history(const SiteLossHistory& history, Statistics& statistics) {
  SiteLossChecker checker(history);
  for (const MarkTransaction& transaction : history.transactions)
    checker.check_transaction(transaction, statistics);
}

}  // namespace interlock::simulation
