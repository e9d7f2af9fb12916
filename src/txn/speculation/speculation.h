#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "txn/protocol.h"
#include "txn/speculation/local_copies.h"
#include "txn/speculation/operation_list.h"

namespace interlock::txn {

// What a gateway found when it tried to do without another site.
struct LocalAnswer {
  enum class Kind {
    answered,
    must_wait,     // For a newer view than `seen_view` of `site`.
    needs_worker,  // It would take too long for the gateway's thread.
    refused,       // For `cause`.
    outdated,      // `outdated_operation`, of `site`, has another result at a newer timestamp.
  };

  Kind kind = Kind::refused;
  kv::RoundTripCause cause = kv::RoundTripCause::earlier_result;
  SiteId site = 0;
  std::shared_ptr<const mirror::SiteView> seen_view;
  const kv::Operation* outdated_operation = nullptr;
};

// A transaction's operations at all sites, and the search for a timestamp at which this node's
// copies can answer more of them. docs/speculation.md has the rules. Not thread-safe, but it may
// move between threads. Performs no I/O besides reading rows.
//
// The invariant: whenever the SQL layer is given a result, there is one timestamp at which that and
// all earlier results are true, with the transaction's own writes applied. A result is shown to be
// true at a timestamp in one of two ways. Either it was computed under locks that are held then, or
// its operation runs on a copy that has closed the timestamp, with the same result whatever the
// undecided prepares do. The timestamp may move in either direction; freshness does not depend on
// it, because a new result must also be the same with every later change that a fresh copy knows.
class Speculation {
 public:
  using Lists = absl::InlinedVector<std::unique_ptr<OperationList>, 8>;

  const Lists& get_lists() const { return lists_; }
  OperationList* find_list(SiteId site) const;
  OperationList& get_list(SiteId site);
  std::size_t get_byte_count() const;
  // Returns the sites whose lists satisfy `predicate`.
  SiteMask find_sites(bool (OperationList::*predicate)() const) const;

  // The timestamp to try first. It is 0 until it is set.
  LogicalTime get_timestamp() const { return timestamp_; }
  void set_timestamp(LogicalTime timestamp) { timestamp_ = timestamp; }
  // Takes RoundReply.timestamp. The locks are guaranteed only until then, because the coordinator
  // may abort an idle transaction.
  void set_locked_timestamp(LogicalTime timestamp) { locked_timestamp_ = timestamp; }
  // See RunContext.
  void set_late_locking_key_spaces(std::shared_ptr<const kv::KeySpaceSet> key_spaces) {
    late_locking_key_spaces_ = std::move(key_spaces);
  }
  bool has_late_locking_key_spaces() const { return late_locking_key_spaces_ != nullptr; }
  // The transaction has only read, and all of its results are true at `timestamp`.
  void release_locks(LogicalTime timestamp);

  // Looks for a timestamp at which all listed results are true and `round` can be answered. If
  // there is one, sets `result`, and moves the operations of `round` to the lists. A round without
  // parts only restores the invariant after a locked one.
  LocalAnswer answer_round(kv::Round& round, LocalCopies& copies, kv::OperationExecutor& executor,
                           bool is_on_worker, proto::RoundResult& result);

 private:
  class Search;

  Lists lists_;
  LogicalTime timestamp_ = 0;
  LogicalTime locked_timestamp_ = 0;
  std::shared_ptr<const kv::KeySpaceSet> late_locking_key_spaces_;
};

}  // namespace interlock::txn
