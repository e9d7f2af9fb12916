#include "cli/changes/transaction_merger.h"

#include <algorithm>

#include "base/check.h"
#include "base/time.h"
#include "cli/common/log_follower.h"

namespace interlock::cli {
namespace {

constexpr Duration max_site_lead = 2s;
constexpr TransactionId last_id{UINT64_MAX};
constexpr kv::CommitStamp last_stamp{UINT64_MAX, last_id};

}  // namespace

TransactionMerger::TransactionMerger(const proto::ChangeCursor& cursor, std::size_t search_bytes)
    : search_bytes_(search_bytes),
      last_stamp_{cursor.timestamp(), TransactionId{cursor.transaction_id()}},
      closed_site_(cursor.closed_site()) {
  for (int index = 0; const SiteId site : SiteSet::from_mask(cursor.sites()))
    sites_.try_emplace(site, site, cursor.positions(index++), last_stamp_);
}

TransactionMerger::TransactionMerger(const std::map<SiteId, proto::LogPage>& start_pages)
    : last_stamp_(last_stamp) {
  for (const auto& [site, page] : start_pages)
    sites_.try_emplace(site, site, page.start(), last_stamp_).first->second.add_start_page(page);
}

SiteSet TransactionMerger::get_sites() const {
  SiteSet sites;
  for (const auto& [site_id, site] : sites_) sites.insert(site_id);
  return sites;
}

// A new site has resolved nothing, so no later transaction is taken before its log has been read.
void TransactionMerger::set_topology(const kv::Topology& topology) {
  const SiteSet sites = get_feed_sites(topology);
  std::erase_if(sites_, [&](const auto& entry) { return !sites.contains(entry.first); });
  for (const SiteId site : sites) sites_.try_emplace(site, site, proto::LogPosition(), last_stamp_);
  closed_site_ = topology.get_sites(kv::SiteState::closed, kv::SiteState::closed).get_min();
}

bool TransactionMerger::can_start() const {
  return std::ranges::none_of(
             sites_, [](const auto& entry) { return entry.second.has_unread_prepares(); }) &&
         get_resolved_timestamp() != 0;
}

LogicalTime TransactionMerger::start_now() {
  CHECK(can_start() && last_stamp_ == last_stamp);
  LogicalTime timestamp;
  for (const auto& [site_id, site] : sites_) {
    timestamp = std::max({timestamp, site.get_max_timestamp(), site.get_closed_timestamp()});
  }
  last_stamp_ = {timestamp, last_id};
  return timestamp;
}

LogicalTime TransactionMerger::get_resolved_timestamp() const {
  LogicalTime timestamp = UINT64_MAX;
  for (const auto& [site_id, site] : sites_)
    timestamp = std::min(timestamp, site.get_resolved_timestamp());
  return timestamp;
}

bool TransactionMerger::needs_page(SiteId site) const {
  return last_stamp_ == last_stamp || get_site(site).get_resolved_timestamp() <=
                                          get_resolved_timestamp() + max_site_lead.count();
}

void TransactionMerger::add_page(SiteId site_id, const proto::LogPage& page) {
  SiteCommits& site = sites_.at(site_id);
  site.add_page(page);
  if (site.get_buffered_bytes() > search_bytes_ &&
      site.get_closed_timestamp() > site.get_resolved_timestamp() + max_site_lead.count()) {
    site.start_decision_search();
  }
}

std::optional<CommittedTransaction> TransactionMerger::take_transaction() {
  while (true) {
    CommittedTransaction transaction{last_stamp};
    for (const auto& [site_id, site] : sites_) {
      if (const auto* stamp = site.get_first_stamp()) {
        transaction.stamp = std::min(transaction.stamp, *stamp);
      }
    }
    if (transaction.stamp.timestamp > get_resolved_timestamp()) return std::nullopt;
    for (auto& [site_id, site] : sites_) {
      const kv::CommitStamp* stamp = site.get_first_stamp();
      if (stamp != nullptr && *stamp == transaction.stamp) {
        transaction.sites.push_back(site.take_first_commit());
      }
    }
    if (transaction.stamp <= last_stamp_) continue;
    last_stamp_ = transaction.stamp;
    transaction.first_site = sites_.begin()->first;
    // A step of a change writes at every site.
    if (transaction.sites.size() != sites_.size()) return transaction;
    if (const auto topology = find_written_topology(transaction.sites.front().writes)) {
      transaction.changes_topology = true;
      set_topology(*topology);
    }
    return transaction;
  }
}

void TransactionMerger::update_cursor(proto::ChangeCursor& cursor) const {
  cursor.set_timestamp(last_stamp_.timestamp);
  cursor.set_transaction_id(to_integer(last_stamp_.id));
  cursor.set_sites(get_sites().get_mask());
  cursor.set_closed_site(closed_site_);
  cursor.clear_positions();
  for (const auto& [site_id, site] : sites_) *cursor.add_positions() = site.get_resume_position();
}

}  // namespace interlock::cli
