#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "base/id_set.h"
#include "cli/changes/site_commits.h"
#include "kv/topology.h"
#include "proto/log_export.pb.h"

namespace interlock::cli {

struct CommittedTransaction {
  kv::CommitStamp stamp;
  std::vector<SiteChanges> sites;  // In site order.
  SiteId first_site = 0;           // The lowest of the sites that were followed at `stamp`.
  bool changes_topology = false;
};

// Returns the sites whose logs the feed reads.
inline SiteSet get_feed_sites(const kv::Topology& topology) {
  return topology.get_sites(kv::SiteState::active, kv::SiteState::draining);
}

// Merges the sites' logs into whole transactions, in the order of their stamps. Not thread-safe.
// Performs no I/O.
//
// It follows a site from the transaction that activates it to the one that closes it. Outside that
// interval the site writes only copies. Both transactions are in the logs of the other sites, so
// the set of sites changes at one point of the order, and a cursor has the set of its stamp.
class TransactionMerger {
 public:
  // A site that has `search_bytes` buffered behind an old prepare searches for its decision.
  explicit TransactionMerger(const proto::ChangeCursor& cursor,
                             std::size_t search_bytes = default_search_bytes);
  // Starts at `start_pages`, one for each site. It omits every transaction until start_now().
  explicit TransactionMerger(const std::map<SiteId, proto::LogPage>& start_pages);
  TransactionMerger(const TransactionMerger&) = delete;
  TransactionMerger& operator=(const TransactionMerger&) = delete;

  // These change only when a transaction that `changes_topology` is taken.
  SiteSet get_sites() const;
  SiteId get_closed_site() const { return closed_site_; }  // Or 0.
  const SiteCommits& get_site(SiteId site) const { return sites_.at(site); }
  // Follows the sites of `topology`, which is that of the last stamp.
  void set_topology(const kv::Topology& topology);

  // False while the site is so far ahead of another that more of it would only fill the memory.
  bool needs_page(SiteId site) const;
  void add_page(SiteId site, const proto::LogPage& page);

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
  SiteId closed_site_ = 0;
};

}  // namespace interlock::cli
