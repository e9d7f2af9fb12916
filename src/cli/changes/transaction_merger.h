#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "base/id_set.h"
#include "cli/changes/site_commits.h"
#include "proto/log_export.pb.h"

namespace interlock::cli {

struct CommittedTransaction {
  kv::CommitStamp stamp;
  std::vector<SiteChanges> sites;  // In site order.
};

// Merges the sites' logs into whole transactions, in the order of their stamps. Not thread-safe.
// Performs no I/O.
class TransactionMerger {
 public:
  // A site that has `search_bytes` buffered behind an old prepare searches for its decision.
  explicit TransactionMerger(const proto::ChangeCursor& cursor,
                             std::size_t search_bytes = default_search_bytes);
  // Starts at `start_pages`, which are by site. One without a start is for no site. It omits every
  // transaction until start_now().
  explicit TransactionMerger(const std::vector<proto::LogPage>& start_pages);
  TransactionMerger(const TransactionMerger&) = delete;
  TransactionMerger& operator=(const TransactionMerger&) = delete;

  SiteSet get_sites() const;
  // A later site may still be added, but no earlier one.
  SiteId get_max_site() const { return max_site_; }
  const SiteCommits& get_site(SiteId site) const { return sites_.at(site); }
  // These take effect after the last transaction that was taken, which must follow `position`.
  void add_site(SiteId site, const proto::LogPosition& position);
  void remove_site(SiteId site) { sites_.erase(site); }
  // False while the site is so far ahead of another that more of it would only fill the memory.
  bool needs_page(SiteId site) const;
  void add_page(SiteId site, const proto::LogPage& page,
                const TimestampFinder& find_timestamp = {});

  // False until the transactions that were prepared in the start pages are decided.
  bool can_start() const;
  // Returns a recent timestamp, and omits from now on only the transactions up to it.
  LogicalTime start_now();

  // Every transaction up to this timestamp can be taken.
  LogicalTime get_resolved_timestamp() const;
  std::optional<CommittedTransaction> take_transaction();
  // Makes `cursor` resume after the last transaction that was taken.
  void update_cursor(proto::ChangeCursor& cursor) const;

 private:
  static constexpr std::size_t default_search_bytes = std::size_t{32} << 20;

  const std::size_t search_bytes_ = default_search_bytes;
  kv::CommitStamp last_stamp_;  // Every transaction through this is taken or omitted.
  std::map<SiteId, SiteCommits> sites_;
  SiteId max_site_;
};

}  // namespace interlock::cli
