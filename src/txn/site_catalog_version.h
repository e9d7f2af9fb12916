#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"

namespace interlock::txn {

// The newest version of the catalog that a site's leader knows: that of the change that is prepared
// here, or else of the last one that has committed. Every change writes at every site, so no change
// that this one lacks has committed, or can commit with a timestamp below this site's clock.
class SiteCatalogVersion {
 public:
  std::uint64_t get_version() const { return prepared_ ? prepared_->version : committed_version_; }
  // Omits the change that `id` itself has prepared.
  std::uint64_t get_version_before(TransactionId id) const {
    return prepared_ && prepared_->id == id ? committed_version_ : get_version();
  }
  // True from the proposal of a change's prepare until its decision is applied.
  bool is_changing() const { return prepared_ || unapplied_id_; }
  // While this is true, `id` must not take its timestamp: get_version() still lacks its change.
  bool has_unapplied_prepare(TransactionId id) const { return unapplied_id_ == id; }
  void record_proposed_prepare(TransactionId id) { unapplied_id_ = id; }
  void record_applied_prepare(TransactionId id) {
    if (unapplied_id_ == id) unapplied_id_.reset();
  }

  // For a change that is not prepared here. Any that is has been decided, and has released its
  // locks before its record was applied.
  void record_commit(std::uint64_t version) {
    committed_version_ = version;
    prepared_.reset();
  }
  // Call it before the transaction's vote is sent.
  void record_prepare(TransactionId id, std::uint64_t version) { prepared_ = {id, version}; }
  // Does nothing for a transaction that has not changed the catalog.
  void record_decision(TransactionId id, bool is_committed) {
    if (!prepared_ || prepared_->id != id) return;
    if (is_committed) committed_version_ = prepared_->version;
    prepared_.reset();
  }

 private:
  struct PreparedChange {
    TransactionId id;
    std::uint64_t version;
  };

  std::uint64_t committed_version_ = 0;
  std::optional<TransactionId> unapplied_id_;  // Of the last prepare that was proposed.
  std::optional<PreparedChange> prepared_;  // Its lock on the version's row excludes a second one.
};

}  // namespace interlock::txn
