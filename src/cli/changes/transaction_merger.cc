#include "cli/changes/transaction_merger.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/time.h"

namespace interlock::cli {
namespace {

constexpr Duration max_site_lead = 2s;
constexpr std::uint64_t absent_site_term = UINT64_MAX;
constexpr TransactionId last_id{UINT64_MAX};
constexpr kv::CommitStamp last_stamp{UINT64_MAX, last_id};

}  // namespace

TransactionMerger::TransactionMerger(const proto::ChangeCursor& cursor, std::size_t search_bytes)
    : search_bytes_(search_bytes),
      last_stamp_{cursor.timestamp(), TransactionId{cursor.transaction_id()}},
      max_site_(cursor.positions_size()) {
  for (int index = 0; index < cursor.positions_size(); ++index) {
    if (cursor.positions(index).term() != absent_site_term)
      add_site(index + 1, cursor.positions(index));
  }
}

TransactionMerger::TransactionMerger(const std::vector<proto::LogPage>& start_pages)
    : last_stamp_(last_stamp) {
  for (SiteId site = 1; site <= start_pages.size(); ++site) {
    const proto::LogPage& page = start_pages[site - 1];
    if (!page.has_start()) continue;
    add_site(site, page.start());
    sites_.at(site).add_start_page(page);
  }
}

SiteSet TransactionMerger::get_sites() const {
  SiteSet sites;
  for (const SiteId site : std::views::keys(sites_)) sites.insert(site);
  return sites;
}

void TransactionMerger::add_site(SiteId site, const proto::LogPosition& position) {
  sites_.try_emplace(site, site, position, last_stamp_);
  max_site_ = std::max(max_site_, site);
}

bool TransactionMerger::can_start() const {
  return std::ranges::none_of(std::views::values(sites_), &SiteCommits::has_unread_prepares) &&
         get_resolved_timestamp() != 0;
}

LogicalTime TransactionMerger::start_now() {
  CHECK(can_start() && last_stamp_ == last_stamp);
  LogicalTime timestamp;
  for (const SiteCommits& site : std::views::values(sites_)) {
    timestamp = std::max({timestamp, site.get_max_timestamp(), site.get_closed_timestamp()});
  }
  last_stamp_ = {timestamp, last_id};
  return timestamp;
}

LogicalTime TransactionMerger::get_resolved_timestamp() const {
  return std::ranges::min(std::views::values(sites_) |
                          std::views::transform(&SiteCommits::get_resolved_timestamp));
}

bool TransactionMerger::needs_page(SiteId site) const {
  return last_stamp_ == last_stamp || get_site(site).get_resolved_timestamp() <=
                                          get_resolved_timestamp() + max_site_lead.count();
}

void TransactionMerger::add_page(SiteId site_id, const proto::LogPage& page,
                                 const TimestampFinder& find_timestamp) {
  SiteCommits& site = sites_.at(site_id);
  site.add_page(page, find_timestamp);
  if (site.get_buffered_bytes() > search_bytes_ &&
      site.get_closed_timestamp() > site.get_resolved_timestamp() + max_site_lead.count()) {
    site.start_decision_search();
  }
}

std::optional<CommittedTransaction> TransactionMerger::take_transaction() {
  while (true) {
    CommittedTransaction transaction{last_stamp};
    for (const SiteCommits& site : std::views::values(sites_)) {
      if (const auto* stamp = site.get_first_stamp()) {
        transaction.stamp = std::min(transaction.stamp, *stamp);
      }
    }
    if (transaction.stamp.timestamp > get_resolved_timestamp()) return std::nullopt;
    for (SiteCommits& site : std::views::values(sites_)) {
      const kv::CommitStamp* stamp = site.get_first_stamp();
      if (stamp != nullptr && *stamp == transaction.stamp) {
        transaction.sites.push_back(site.take_first_commit());
      }
    }
    if (transaction.stamp <= last_stamp_) continue;
    last_stamp_ = transaction.stamp;
    return transaction;
  }
}

void TransactionMerger::update_cursor(proto::ChangeCursor& cursor) const {
  cursor.set_timestamp(last_stamp_.timestamp);
  cursor.set_transaction_id(to_integer(last_stamp_.id));
  cursor.clear_positions();
  for (const SiteId site : SiteSet::from_count(max_site_)) {
    proto::LogPosition& position = *cursor.add_positions();
    position.set_term(absent_site_term);
    if (sites_.contains(site)) position = get_site(site).get_resume_position();
  }
}

}  // namespace interlock::cli
