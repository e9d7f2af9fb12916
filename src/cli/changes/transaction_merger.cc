#include "cli/changes/transaction_merger.h"

#include <algorithm>

#include "base/check.h"
#include "base/time.h"

namespace interlock::cli {
namespace {

constexpr Duration max_site_lead = 2s;
constexpr TransactionId last_id{UINT64_MAX};
constexpr kv::CommitStamp last_stamp{UINT64_MAX, last_id};

}  // namespace

TransactionMerger::TransactionMerger(const proto::ChangeCursor& cursor, std::size_t search_bytes)
    : search_bytes_(search_bytes),
      last_stamp_{cursor.timestamp(), TransactionId{cursor.transaction_id()}} {
  for (const proto::LogPosition& position : cursor.positions()) {
    sites_.emplace_back(sites_.size() + 1, position, last_stamp_);
  }
}

TransactionMerger::TransactionMerger(const std::vector<proto::LogPage>& start_pages)
    : last_stamp_(last_stamp) {
  for (const proto::LogPage& page : start_pages) {
    sites_.emplace_back(sites_.size() + 1, page.start(), last_stamp_).add_start_page(page);
  }
}

bool TransactionMerger::can_start() const {
  return std::ranges::none_of(sites_, &SiteCommits::has_unread_prepares) &&
         get_resolved_timestamp() != 0;
}

LogicalTime TransactionMerger::start_now() {
  CHECK(can_start() && last_stamp_ == last_stamp);
  LogicalTime timestamp;
  for (const SiteCommits& site : sites_) {
    timestamp = std::max({timestamp, site.get_max_timestamp(), site.get_closed_timestamp()});
  }
  last_stamp_ = {timestamp, last_id};
  return timestamp;
}

LogicalTime TransactionMerger::get_resolved_timestamp() const {
  return std::ranges::min_element(sites_, {}, &SiteCommits::get_resolved_timestamp)
      ->get_resolved_timestamp();
}

bool TransactionMerger::needs_page(SiteId site) const {
  return last_stamp_ == last_stamp || get_site(site).get_resolved_timestamp() <=
                                          get_resolved_timestamp() + max_site_lead.count();
}

void TransactionMerger::add_page(SiteId site_id, const proto::LogPage& page,
                                 const TimestampFinder& find_timestamp) {
  SiteCommits& site = sites_[site_id - 1];
  site.add_page(page, find_timestamp);
  if (site.get_buffered_bytes() > search_bytes_ &&
      site.get_closed_timestamp() > site.get_resolved_timestamp() + max_site_lead.count()) {
    site.start_decision_search();
  }
}

std::optional<CommittedTransaction> TransactionMerger::take_transaction() {
  while (true) {
    CommittedTransaction transaction{last_stamp};
    for (const SiteCommits& site : sites_) {
      if (const auto* stamp = site.get_first_stamp()) {
        transaction.stamp = std::min(transaction.stamp, *stamp);
      }
    }
    if (transaction.stamp.timestamp > get_resolved_timestamp()) return std::nullopt;
    for (SiteCommits& site : sites_) {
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
  for (const SiteCommits& site : sites_) *cursor.add_positions() = site.get_resume_position();
}

}  // namespace interlock::cli
