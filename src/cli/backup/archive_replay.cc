#include "cli/backup/archive_replay.h"

#include <absl/container/btree_map.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "base/serialization.h"
#include "cli/backup/archive_directory.h"
#include "kv/write_batch.h"
#include "site/replicated_state.h"
#include "sql/execute/row_codec.h"

namespace interlock::cli {
namespace {

WallTime parse_time(const std::string& text) {
  if (text == "latest") return WallTime::max();
  for (const char* format : {"%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%dT%H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return WallTime(Duration(absl::ToUnixMicros(time)));
    }
  }
  throw_error(error_code::invalid_parameter_value,
              "--to-time is \"{}\", expected \"latest\" or a time with its UTC offset, such as "
              "\"2027-01-08 14:30:00+01\"",
              text);
}

// Replays a site's log as if every transaction above the target had aborted. Prepares that are
// undecided at the end stay so, and the restored cluster resolves them as after a crash.
class Replay {
 public:
  Replay(LogicalTime target, kv::RowStore& rows, std::string_view state)
      : target_(target), rows_(rows), state_(rows, {}) {
    state_.restore_state(state);
  }

  const site::ReplicatedState& get_state() const { return state_; }

  void apply_entry(proto::EntryPayload& entry) {
    proto::EntryPayload part;
    part.set_format_version(entry.format_version());
    for (proto::Record& record : *entry.mutable_records()) {
      if (!revise_record(record)) continue;
      // One at a time, because a revision reads what the earlier records wrote.
      *part.add_records() = std::move(record);
      state_.apply_entry(part, {});
      part.clear_records();
    }
    *part.mutable_acknowledged_ids() = entry.acknowledged_ids();
    state_.apply_entry(part, {});
  }

 private:
  // Returns false if the record must be left out.
  bool revise_record(proto::Record& record) const {
    if (record.has_commit()) return record.commit().timestamp() <= target_;
    // It may be of a term that its restored home site has yet to reach.
    if (record.has_prepare()) return record.prepare().vote_time() <= target_;
    if (!record.has_decision()) return true;
    proto::DecisionRecord& decision = *record.mutable_decision();
    const kv::SealedWrites* prepared =
        state_.find_prepared_writes(TransactionId{decision.transaction_id()});
    if (prepared == nullptr) return false;
    if (decision.timestamp() > target_) decision.set_is_committed(false);
    if (decision.is_committed() && !decision.counter_writes().empty()) {
      decision.set_counter_writes(add_reservations(prepared->locks));
    }
    return true;
  }

  // The logged rows may include the deltas of transactions that were left out.
  std::string add_reservations(std::string_view encoded_locks) const {
    proto::LoggedLocks locks;
    CHECK(parse_message(encoded_locks, locks));
    absl::btree_map<std::string_view, std::string> changed_rows;
    for (const proto::Reservation& reservation : locks.reservations()) {
      const auto [row, is_new] = changed_rows.try_emplace(reservation.key());
      if (is_new && !rows_.read_row(reservation.key(), row->second)) {
        changed_rows.erase(row);
        continue;
      }
      for (const proto::CounterChange& change : reservation.changes()) {
        sql::add_to_row_counter(row->second, change.column(), change.delta());
      }
    }
    std::string writes;
    for (const auto& [key, row] : changed_rows) {
      kv::append_write(writes, {kv::WriteKind::put, key, row});
    }
    return writes;
  }

  const LogicalTime target_;
  const kv::RowReader& rows_;
  site::ReplicatedState state_;
};

}  // namespace

// A site that has closed a timestamp gives every later transaction of its clients a larger one.
RecoveryTarget find_recovery_target(const std::filesystem::path& archive_directory,
                                    SiteId site_count, const std::string& time) {
  const WallTime end_time = parse_time(time);
  RecoveryTarget target{archive_directory, UINT64_MAX, WallTime::max()};
  for (SiteId site = 1; site <= site_count; ++site) {
    LogicalTime closed_timestamp = 0;
    WallTime closed_time;
    visit_archived_pages(archive_directory, site, [&](const proto::LogPage& page) {
      const WallTime received_time{Duration(page.received_time_us())};
      if (received_time > end_time) return false;
      if (page.closed_timestamp() > closed_timestamp) {
        closed_timestamp = page.closed_timestamp();
        closed_time = received_time;
      }
      return true;
    });
    if (closed_timestamp == 0) {
      throw_error(error_code::invalid_parameter_value,
                  "the archive \"{}\" has nothing of site {} up to --to-time {}",
                  archive_directory.native(), site, time);
    }
    target.timestamp = std::min(target.timestamp, closed_timestamp);
    target.time = std::min(target.time, closed_time);
  }
  return target;
}

kv::Checkpoint replay_archive(const RecoveryTarget& target, SiteId site, kv::RowStore& rows,
                              const std::function<void()>& wait_for_flush) {
  kv::Checkpoint checkpoint = rows.get_checkpoint();
  Replay replay(target.timestamp, rows, checkpoint.state);
  bool has_passed_backup = false;
  // The first closed timestamp after the backup is at least that of each commit in it.
  bool is_target_after_backup = false;
  const auto has_reached_target = [&](LogicalTime closed_timestamp) {
    if (!has_passed_backup || closed_timestamp == 0) return false;
    is_target_after_backup = is_target_after_backup || closed_timestamp <= target.timestamp;
    return closed_timestamp >= target.timestamp;
  };
  visit_archived_pages(target.archive_directory, site, [&](const proto::LogPage& page) {
    for (const proto::LogPage::Entry& archived : page.entries()) {
      const proto::StreamPosition& position = archived.position();
      if (position.index() < checkpoint.index || archived.payload().empty()) continue;
      google::protobuf::Arena arena;
      proto::EntryPayload& entry = *site::ReplicatedState::parse_entry(archived.payload(), arena);
      if (!has_passed_backup) {
        has_passed_backup =
            position.index() == checkpoint.index && position.term() == checkpoint.term &&
            entry.records().rbegin()->backup_id() == replay.get_state().get_backup_id();
        if (!has_passed_backup) return false;
        continue;
      }
      replay.apply_entry(entry);
      checkpoint.index = position.index();
      checkpoint.term = position.term();
      if (rows.is_overloaded()) wait_for_flush();
      if (has_reached_target(entry.closed_timestamp())) return false;
    }
    return !has_reached_target(page.closed_timestamp());
  });
  if (!has_passed_backup) {
    throw_error(error_code::invalid_parameter_value,
                "the archive \"{}\" does not cover the backup of site {}, at index {}: it starts "
                "later, ends earlier or is of another cluster",
                target.archive_directory.native(), site, checkpoint.index);
  }
  if (!is_target_after_backup) {
    throw_error(error_code::invalid_parameter_value,
                "the backup of site {} is later than --to-time: use an earlier backup", site);
  }
  checkpoint.state = replay.get_state().capture_state()();
  return checkpoint;
}

}  // namespace interlock::cli
