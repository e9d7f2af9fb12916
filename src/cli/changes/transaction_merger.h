#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "proto/changes.pb.h"
#include "proto/records.pb.h"

namespace interlock::cli {

// One transaction's changes at one site.
struct SiteChanges {
  SiteId site;
  std::string writes;        // A write batch.
  proto::LoggedLocks locks;  // Its reservations add to the rows that `counter_writes` has.
  std::string counter_writes;
};

struct CommittedTransaction {
  TransactionId id;
  LogicalTime timestamp;
  std::vector<SiteChanges> sites;
  proto::ChangeCursor cursor;  // Resumes after this transaction.
};

// Merges the sites' logs into whole transactions, in the order of their timestamps and ids. Not
// thread-safe. Performs no I/O.
class TransactionMerger {
 public:
  explicit TransactionMerger(const proto::ChangeCursor& cursor);
  // Starts after the transactions that `start_pages`, one for each site, find prepared or
  // committed.
  explicit TransactionMerger(const std::vector<proto::LogPage>& start_pages);

  const proto::StreamPosition& get_position(SiteId site) const { return sites_[site - 1].position; }
  // False while the site is so far ahead of another that more of it would only fill the memory.
  bool needs_page(SiteId site) const;
  void add_page(SiteId site, const proto::LogPage& page);

  // False until the transactions that were prepared at the start are decided.
  bool has_started() const;
  // Returns the next transaction, once no earlier one can arrive.
  std::optional<CommittedTransaction> take_transaction();
  // Resumes after the last transaction that was taken.
  proto::ChangeCursor get_cursor() const;

 private:
  using Order = std::pair<LogicalTime, TransactionId>;

  struct Prepare {
    proto::PrepareRecord record;
    LogIndex previous_index;
  };

  // A position that a cursor cannot pass, and how many reasons there are for that.
  struct Pin {
    Term term;
    std::size_t count = 0;
  };
  using PinMap = absl::btree_map<LogIndex, Pin>;

  struct Site {
    proto::StreamPosition position;
    LogicalTime closed_timestamp;
    LogicalTime resolved_timestamp;
    absl::flat_hash_map<TransactionId, Prepare> prepares;
    absl::flat_hash_set<TransactionId> initial_prepares;
    PinMap prepare_pins;
    PinMap commit_pins;
    // The untaken commit records that write each key, which a late reservation must correct.
    absl::flat_hash_map<std::string, std::vector<Order>> writers;
  };

  struct PendingChanges {
    SiteChanges changes;
    LogIndex pinned_index;
  };

  void add_decision(SiteId site_id, const proto::DecisionRecord& decision);
  void add_changes(Order order, SiteChanges changes);
  void correct_later_rows(Order order, SiteId site_id, const proto::Reservation& reservation);
  LogicalTime get_resolved_timestamp() const;

  std::vector<Site> sites_;
  Order last_order_;  // Everything through this is taken or left out.
  absl::btree_map<Order, std::vector<PendingChanges>> pending_;
};

}  // namespace interlock::cli
