#include "cli/changes/site_commits.h"

#include <algorithm>
#include <utility>

#include "base/ascii.h"
#include "base/check.h"
#include "cli/common/log_follower.h"
#include "kv/reservation.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"
#include "sql/execute/column_update.h"

namespace interlock::cli {
namespace {

LogIndex add_pin(auto& pins, const proto::LogPosition& position) {
  auto& pin = pins[position.index()];
  if (pin.reference_count++ == 0) pin.position = position;
  return position.index();
}

void release_pin(auto& pins, LogIndex index) {
  const auto pin = pins.find(index);
  if (--pin->second.reference_count == 0) pins.erase(pin);
}

void visit_writes_of_kind(std::string_view batch, kv::WriteKind kind, const auto& visitor) {
  kv::visit_writes(batch, [&](const kv::Write& write) {
    if (write.kind == kind) visitor(write);
  });
}

std::string negate_deltas(std::string_view update) {
  std::string negated;
  kv::visit_column_changes(update, [&](kv::ColumnChange change) {
    change.delta = static_cast<std::int64_t>(-static_cast<std::uint64_t>(change.delta));
    kv::append_column_change(negated, change);
  });
  return negated;
}

}  // namespace

void SiteCommits::add_start_page(const proto::LogPage& page) {
  max_timestamp_ = page.max_timestamp();
  for (const std::uint64_t id : page.prepared_ids()) unread_prepares_.insert(TransactionId{id});
}

void SiteCommits::add_page(const proto::LogPage& page, const TimestampFinder& find_timestamp) {
  CHECK(page.start().index() == get_read_position().index());
  position_.set_history_id(page.start().history_id());
  google::protobuf::Arena arena;
  for (const proto::LogPage::Entry& entry : page.entries()) {
    if (!entry.payload().empty()) {
      proto::EntryPayload& payload = *site::ReplicatedState::parse_entry(entry.payload(), arena);
      for (proto::Record& record : *payload.mutable_records()) {
        const TransactionId id{record.decision().transaction_id()};
        // Before start_now(), every commit is omitted whatever its timestamp.
        if (record.decision().is_committed() && record.decision().timestamp() == 0 &&
            prepares_.contains(id) && last_stamp_.timestamp != UINT64_MAX) {
          record.mutable_decision()->set_timestamp(find_timestamp(id));
        }
        search_ ? search_record(record) : add_record(record);
      }
      if (!search_) {
        closed_timestamp_ = std::max<LogicalTime>(closed_timestamp_, payload.closed_timestamp());
      }
    }
    (search_ ? search_->position : position_) = make_position(page, entry);
  }
  if (!search_) {
    closed_timestamp_ = std::max<LogicalTime>(closed_timestamp_, page.closed_timestamp());
  } else if (search_->undecided_ids.empty()) {
    finish_search();
  }
  resolved_timestamp_ = closed_timestamp_;
  for (const auto& [id, prepare] : prepares_) {
    if (prepare.is_decided) continue;
    resolved_timestamp_ = std::min(resolved_timestamp_, std::max<LogicalTime>(prepare.vote, 1) - 1);
  }
}

void SiteCommits::add_record(proto::Record& record) {
  max_timestamp_ = std::max<LogicalTime>(
      {max_timestamp_, record.decision().timestamp(), record.commit().timestamp()});
  if (record.has_prepare()) return add_prepare(*record.mutable_prepare());
  if (record.has_decision()) return add_decision(record.decision());
  const proto::CommitRecord& commit = record.commit();
  add_commit({commit.timestamp(), TransactionId{commit.transaction_id()}}, {commit.writes()},
             commit.writes());
}

void SiteCommits::add_prepare(proto::PrepareRecord& record) {
  const std::string reservations = kv::convert_reservations(record.locks());
  const bool is_new =
      prepares_
          .try_emplace(
              TransactionId{record.transaction_id()},
              Prepare{std::move(*record.mutable_writes()) + reservations, record.vote_time(),
                      add_pin(prepare_pins_, position_), !reservations.empty()})
          .second;
  CHECK(is_new);
}

void SiteCommits::add_decision(const proto::DecisionRecord& decision) {
  const kv::CommitStamp stamp{decision.timestamp(), TransactionId{decision.transaction_id()}};
  unread_prepares_.erase(stamp.id);
  auto node = prepares_.extract(stamp.id);
  if (node.empty()) return;  // It precedes the first position, and so is omitted.
  Prepare& prepare = node.mapped();
  if (prepare.is_decided) {
    visit_writes_of_kind(prepare.writes, kv::WriteKind::update,
                         [&](const kv::Write& update) { release_row(update.key); });
  } else if (decision.is_committed()) {
    Commit commit{std::move(prepare.writes)};
    if (prepare.has_reservations) {
      const std::string updated_rows = convert_decision(stamp, commit, decision.counter_writes());
      add_commit(stamp, std::move(commit), updated_rows);
    } else {
      add_commit(stamp, std::move(commit), decision.counter_writes());
    }
  }
  release_pin(prepare_pins_, prepare.pinned_index);
}

void SiteCommits::add_commit(const kv::CommitStamp& stamp, Commit commit,
                             std::string_view updated_rows) {
  if (stamp <= last_stamp_) {
    // Of an omitted commit, only the updates that a buffered row lacks are needed.
    std::string updates;
    visit_writes_of_kind(commit.writes, kv::WriteKind::update, [&](const kv::Write& update) {
      const auto updated = updated_rows_.find(to_absl(update.key));
      if (updated == updated_rows_.end()) return;
      ++updated->second.reference_count;
      kv::append_write(updates, update);
    });
    commit.writes = std::move(updates);
  } else {
    visit_writes_of_kind(updated_rows, kv::WriteKind::updated_row, [&](const kv::Write& write) {
      UpdatedRow& updated = updated_rows_[to_absl(write.key)];
      if (updated.reference_count++ == 0) updated.row = kv::get_previous_row(write);
    });
  }
  if (commit.writes.empty()) return;
  // A resumed reader needs this commit, and each prepare whose update its rows may lack.
  commit.pinned_index = add_pin(
      commit_pins_, prepare_pins_.empty() ? position_ : prepare_pins_.begin()->second.position);
  buffered_bytes_ += commit.writes.size();
  commits_.emplace(stamp, std::move(commit));
}

// In cluster version 2, a decision has only the rows after its reservations. A commit record has
// whole rows in place of its own, and those lack the deltas of decisions that are logged later.
std::string SiteCommits::convert_decision(const kv::CommitStamp& stamp, Commit& commit,
                                          std::string_view counter_writes) {
  absl::flat_hash_map<std::string_view, std::string_view> updates;
  visit_writes_of_kind(commit.writes, kv::WriteKind::update,
                       [&](const kv::Write& update) { updates[update.key] = update.value; });
  for (auto later = commits_.upper_bound(stamp); later != commits_.end(); ++later) {
    if (get_home_site(later->first.id) != site_) continue;
    bool has_updated_key = false;
    visit_writes_of_kind(later->second.writes, kv::WriteKind::put, [&](const kv::Write& put) {
      has_updated_key |= updates.contains(put.key);
    });
    if (!has_updated_key) continue;
    std::string corrected;
    kv::visit_writes(later->second.writes, [&](const kv::Write& write) {
      const auto update = updates.find(write.key);
      if (write.kind != kv::WriteKind::put || update == updates.end()) {
        return kv::append_write(corrected, write);
      }
      std::string row(write.value);
      sql::apply_column_update(row, update->second, stamp);
      kv::append_write(corrected, {write.kind, write.key, row});
      commit.undetermined_keys.emplace(write.key);
    });
    buffered_bytes_ += corrected.size() - later->second.writes.size();
    later->second.writes = std::move(corrected);
  }

  absl::flat_hash_map<std::string_view, std::string_view> rows;  // A key's last write counts.
  kv::visit_stored_writes(counter_writes,
                          [&](const kv::Write& write) { rows[write.key] = write.value; });
  std::string updated_rows;
  for (const auto& [key, update] : updates) {
    std::string previous_row(rows[key]);
    sql::apply_column_update(previous_row, negate_deltas(update), stamp);
    kv::append_updated_row(updated_rows, key, previous_row, rows[key]);
  }
  return updated_rows;
}

void SiteCommits::start_decision_search() {
  if (search_) return;
  // Only after a buffered commit is every decision's prepare certain to have been read.
  CHECK(!commits_.empty());
  DecisionSearch search{position_};
  for (const auto& [id, prepare] : prepares_) {
    if (prepare.is_decided) continue;
    if (prepare.has_reservations) return;  // convert_decision() needs the commits in between.
    search.undecided_ids.insert(id);
    visit_writes_of_kind(prepare.writes, kv::WriteKind::update,
                         [&](const kv::Write& update) { search.missing_keys.emplace(update.key); });
  }
  search_ = std::move(search);
}

void SiteCommits::search_record(const proto::Record& record) {
  const proto::DecisionRecord& decision = record.decision();
  if (search_->undecided_ids.erase(TransactionId{decision.transaction_id()}) != 0) {
    search_->decisions.push_back(decision);
  }
  // The prepares' locks keep every write other than an update away from their rows.
  visit_writes_of_kind(record.has_commit() ? record.commit().writes() : decision.counter_writes(),
                       kv::WriteKind::updated_row, [&](const kv::Write& write) {
                         if (search_->missing_keys.erase(to_absl(write.key)) == 0) return;
                         search_->rows.emplace(write.key, kv::get_previous_row(write));
                       });
}

// Handles the decisions as if they were logged at the start of the search.
void SiteCommits::finish_search() {
  for (const proto::DecisionRecord& decision : search_->decisions) {
    const kv::CommitStamp stamp{decision.timestamp(), TransactionId{decision.transaction_id()}};
    Prepare& prepare = prepares_.at(stamp.id);
    prepare.is_decided = true;
    if (!decision.is_committed()) prepare.writes.clear();
    // Until the log reaches the decision, its rows lack these updates and must not be used.
    visit_writes_of_kind(prepare.writes, kv::WriteKind::update, [&](const kv::Write& update) {
      UpdatedRow& updated = updated_rows_[to_absl(update.key)];
      if (updated.reference_count++ == 0) updated.row = search_->rows.at(to_absl(update.key));
    });
    add_commit(stamp, {prepare.writes}, decision.counter_writes());
  }
  search_.reset();
}

void SiteCommits::release_row(std::string_view key) {
  const auto updated = updated_rows_.find(to_absl(key));
  if (--updated->second.reference_count == 0) updated_rows_.erase(updated);
}

SiteChanges SiteCommits::take_first_commit() {
  const auto node = commits_.extract(commits_.begin());
  const Commit& commit = node.mapped();
  CHECK(node.key().timestamp <= resolved_timestamp_);
  release_pin(commit_pins_, commit.pinned_index);
  buffered_bytes_ -= commit.writes.size();
  SiteChanges changes{site_};
  changes.writes.reserve(commit.writes.size());
  kv::visit_writes(commit.writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::updated_row) return;
    const auto updated = updated_rows_.find(to_absl(write.key));
    if (write.kind != kv::WriteKind::update) {
      if (updated != updated_rows_.end()) updated->second.row = write.value;
      return kv::append_write(changes.writes, write);
    }
    CHECK(updated != updated_rows_.end());
    std::string& row = updated->second.row;
    sql::apply_column_update(row, write.value, node.key());
    if (commit.undetermined_keys.contains(to_absl(write.key))) {
      changes.additions.push_back({std::string(write.key), std::string(write.value), row});
    } else {
      kv::append_write(changes.writes, {kv::WriteKind::put, write.key, row});
    }
    if (--updated->second.reference_count == 0) updated_rows_.erase(updated);
  });
  return changes;
}

const proto::LogPosition& SiteCommits::get_resume_position() const {
  const proto::LogPosition* position = &position_;
  for (const Pins* pins : {&prepare_pins_, &commit_pins_}) {
    if (!pins->empty() && pins->begin()->first < position->index()) {
      position = &pins->begin()->second.position;
    }
  }
  return *position;
}

}  // namespace interlock::cli
