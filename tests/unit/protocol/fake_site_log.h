#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "kv/write_batch.h"
#include "support/map_view.h"
#include "txn/site_log.h"

namespace interlock::txn {

// A log that applies records, and confirms the leadership, only when the test says so.
class FakeSiteLog final : public SiteLog {
 public:
  void append_record(proto::Record record, std::function<void()> on_applied) override {
    on_append(record);
    unapplied_records_.emplace_back(std::move(record), std::move(on_applied));
  }
  std::uint64_t get_next_record_number() const override {
    return applied_count_ + unapplied_records_.size() + 1;
  }
  void append_acknowledgement(TransactionId /*id*/) override {}
  void confirm_leadership(std::function<void()> on_confirmed) override {
    confirmations_.push_back(std::move(on_confirmed));
  }
  bool is_overloaded() const override { return false; }
  std::size_t get_unapplied_bytes() const override { return 0; }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  LogicalTime get_clock_bound() const override { return clock_bound; }
  bool has_unapplied_commit(LogicalTime /*timestamp*/) const override { return false; }
  void append_held_timestamp(LogicalTime /*timestamp*/) override {}
  const kv::SealedWrites* find_prepared_writes(TransactionId id) const override {
    const auto found = prepared_.find(id);
    return found == prepared_.end() ? nullptr : &found->second;
  }
  proto::TransactionStatus get_logged_status(TransactionId id) const override {
    return committed_ids_.contains(id) ? proto::TRANSACTION_COMMITTED : proto::TRANSACTION_ABORTED;
  }

  // Applies the records that are proposed now. `on_stored` precedes each one's own callback.
  void apply_records(const std::function<void(std::uint64_t record_number)>& on_stored) {
    for (std::size_t count = unapplied_records_.size(); count > 0; --count) {
      const auto [record, on_applied] = std::move(unapplied_records_.front());
      unapplied_records_.pop_front();
      apply_record(record);
      on_stored(++applied_count_);
      if (on_applied) on_applied();
    }
  }
  void complete_confirmations() {
    for (const std::function<void()>& on_confirmed : std::exchange(confirmations_, {}))
      on_confirmed();
  }
  // Drops what is not applied, and returns the ids that the next leader restores.
  std::vector<TransactionId> end_term() {
    unapplied_records_.clear();
    confirmations_.clear();
    std::vector<TransactionId> ids;
    ids.reserve(prepared_.size());
    for (const auto& [id, sealed] : prepared_) ids.push_back(id);
    return ids;
  }

  std::function<void(const proto::Record&)> on_append;
  LogicalTime clock_bound = 0;
  support::MapView store;

 private:
  void apply_record(const proto::Record& record) {
    if (record.has_prepare()) {
      prepared_[TransactionId{record.prepare().transaction_id()}] = {record.prepare().writes(),
                                                                     record.prepare().locks()};
    } else if (record.has_decision()) {
      const auto prepare = prepared_.extract(TransactionId{record.decision().transaction_id()});
      if (record.decision().is_committed()) apply_writes(prepare.mapped().writes);
    } else if (record.has_commit()) {
      committed_ids_.insert(TransactionId{record.commit().transaction_id()});
      apply_writes(record.commit().writes());
    }
  }
  void apply_writes(std::string_view writes) {
    kv::visit_stored_writes(
        writes, [this](const kv::Write& write) { store.put_row(write.key, write.value); });
  }

  std::deque<std::pair<proto::Record, std::function<void()>>> unapplied_records_;
  std::uint64_t applied_count_ = 0;
  std::vector<std::function<void()>> confirmations_;
  std::map<TransactionId, kv::SealedWrites> prepared_;
  std::set<TransactionId> committed_ids_;
};

}  // namespace interlock::txn
