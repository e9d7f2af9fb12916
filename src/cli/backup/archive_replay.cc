#include "cli/backup/archive_replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/open_intents.h"
#include "cli/common/log_follower.h"
#include "kv/reservation.h"
#include "kv/write_batch.h"
#include "site/log_page.h"
#include "site/replicated_state.h"
#include "sql/execute/column_update.h"

namespace interlock::cli {
namespace {

Error make_other_history_error(const std::filesystem::path& archive_directory, SiteId site) {
  return {error_code::invalid_parameter_value,
          fmt::format("the archive \"{}\" has another history of site {} than the backup: it is of "
                      "another cluster, or a restore lies between them",
                      archive_directory.native(), site)};
}

// `lineage` is of the backup of `site`, or of its archived log. It names the history of that site,
// and of the others that it has heard.
void check_histories(const RecoveryTarget& target, SiteId site, const proto::SiteLineage& lineage) {
  for (int index = 0; std::cmp_less(index, target.history_ids.size()); ++index) {
    const std::uint32_t expected_id = SiteId(index + 1) == site ? site::to_history_id(lineage)
                                      : index < lineage.sites_size()
                                          ? site::to_history_id(lineage.sites(index))
                                          : 0;
    const std::uint32_t archived_id = target.history_ids[index];
    if (expected_id == 0 || archived_id == 0 || archived_id == expected_id) continue;
    throw make_other_history_error(target.archive_directory, index + 1);
  }
}

bool is_backup_mark(const proto::LogPosition& position, const proto::EntryPayload& entry,
                    const kv::Checkpoint& backup, std::uint64_t backup_id) {
  return position.index() == backup.index && position.term() == backup.term &&
         entry.records().rbegin()->backup_id() == backup_id;
}

Error make_uncovered_backup_error(const std::filesystem::path& archive_directory, SiteId site,
                                  LogIndex backup_index) {
  return {error_code::invalid_parameter_value,
          fmt::format("the archive \"{}\" does not cover the backup of site {}, at index {}: it "
                      "starts later, ends earlier or is of another cluster",
                      archive_directory.native(), site, backup_index)};
}

// A site that lost a decision in a forced recovery logs it again without its timestamp.
void fill_decision_timestamps(const RecoveryTarget& target, proto::EntryPayload& entry) {
  for (proto::Record& record : *entry.mutable_records()) {
    if (!record.decision().is_committed() || record.decision().timestamp() != 0) continue;
    const TransactionId id{record.decision().transaction_id()};
    // A commit that is not in the archive precedes it, and so the target.
    visit_readable_pages(
        target.archive_directory, get_home_site(id), [&](const proto::LogPage& page) {
          if (const LogicalTime timestamp = find_commit_timestamp(page, id); timestamp != 0)
            record.mutable_decision()->set_timestamp(timestamp);
        });
  }
}

// Replays a site's log as if every transaction above the target had aborted. Prepares that are
// undecided at the end stay so, and the restored cluster resolves them as after a crash.
class Replay {
 public:
  Replay(LogicalTime target, kv::RowStore& rows, std::string_view state)
      : target_(target), rows_(rows), state_(rows, {}) {
    state_.restore_state(state);
    for (const auto& [id, intent] : state_.get_standby().get_intents()) intents_.add_intent(intent);
  }

  const site::ReplicatedState& get_state() const { return state_; }
  const OpenIntents& get_open_intents() const { return intents_; }

  void apply_entry(proto::EntryPayload& entry) {
    proto::EntryPayload part;
    part.set_format_version(entry.format_version());
    for (proto::Record& record : *entry.mutable_records()) {
      intents_.add_record(record);
      if (!revise_record(record)) continue;
      // One at a time, because a revision reads what the earlier records wrote.
      *part.add_records() = std::move(record);
      state_.apply_entry(part, {});
      part.clear_records();
    }
    // Beyond the target, an acknowledgement may be of a decision that its site does not replay.
    acknowledged_ids_.MergeFrom(entry.acknowledged_ids());
    if (entry.closed_timestamp() == 0 || entry.closed_timestamp() >= target_) return;
    part.mutable_acknowledged_ids()->Swap(&acknowledged_ids_);
    state_.apply_entry(part, {});
  }

 private:
  // Returns false if the record must be left out.
  bool revise_record(proto::Record& record) const {
    if (record.recovery().has_resolution()) {
      proto::CommitStamps& adopted =
          *record.mutable_recovery()->mutable_resolution()->mutable_adopted_commits();
      for (const kv::CommitStamp& stamp : site::decode_stamps(std::exchange(adopted, {}))) {
        if (stamp.timestamp <= target_) site::append_stamp(adopted, stamp);
      }
    }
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
      decision.set_counter_writes(resolve_updates(
          *prepared, {decision.timestamp(), TransactionId{decision.transaction_id()}}));
    }
    return true;
  }

  // The logged rows may include the updates of transactions that were left out. Those of a commit
  // record cannot: it has writes only without an intent, and its timestamp then exceeds all that
  // are logged before it.
  std::string resolve_updates(const kv::SealedWrites& prepared,
                              const kv::CommitStamp& stamp) const {
    std::string updated_rows;
    const auto resolve_update = [&](const kv::Write& write) {
      std::string previous_row;
      if (write.kind != kv::WriteKind::update || !rows_.read_row(write.key, previous_row)) return;
      std::string row = previous_row;
      sql::apply_column_update(row, write.value, stamp);
      kv::append_updated_row(updated_rows, write.key, previous_row, row);
    };
    kv::visit_writes(prepared.writes, resolve_update);
    kv::visit_writes(kv::convert_reservations(prepared.locks), resolve_update);
    return updated_rows;
  }

  const LogicalTime target_;
  const kv::RowReader& rows_;
  site::ReplicatedState state_;
  OpenIntents intents_;  // Unlike those of `state_`, they end at an omitted commit too.
  google::protobuf::RepeatedField<std::uint64_t> acknowledged_ids_;  // Not applied yet.
};

}  // namespace

kv::Checkpoint replay_archive(const RecoveryTarget& target, SiteId site, kv::RowStore& rows,
                              const std::function<void()>& wait_for_flush) {
  kv::Checkpoint checkpoint = rows.get_checkpoint();
  Replay replay(target.timestamp, rows, checkpoint.state);
  check_histories(target, site, replay.get_state().get_lineage());
  bool has_passed_backup = false;
  bool is_complete = false;
  // The first closed timestamp after the backup is at least that of each commit in it.
  bool is_target_after_backup = false;
  const auto has_reached_target = [&](LogicalTime closed_timestamp) {
    if (!has_passed_backup || closed_timestamp == 0) return false;
    is_target_after_backup = is_target_after_backup || closed_timestamp <= target.timestamp;
    is_complete =
        replay.get_open_intents().get_resolved_timestamp(closed_timestamp) >= target.timestamp;
    return is_complete;
  };
  const auto precedes_backup = [&](const proto::LogPage& page) {
    return page.start().index() < checkpoint.index;
  };
  visit_archived_pages(
      target.archive_directory, site, precedes_backup, [&](const proto::LogPage& page) {
        for (const proto::LogPage::Entry& archived : page.entries()) {
          const proto::LogPosition& position = archived.position();
          if (position.index() < checkpoint.index || archived.payload().empty()) continue;
          google::protobuf::Arena arena;
          proto::EntryPayload& entry =
              *site::ReplicatedState::parse_entry(archived.payload(), arena);
          if (!has_passed_backup) {
            has_passed_backup =
                is_backup_mark(position, entry, checkpoint, replay.get_state().get_backup_id());
            if (!has_passed_backup) return false;
            continue;
          }
          fill_decision_timestamps(target, entry);
          replay.apply_entry(entry);
          check_histories(target, site, replay.get_state().get_lineage());
          checkpoint.index = position.index();
          checkpoint.term = position.term();
          if (rows.is_overloaded()) wait_for_flush();
          if (has_reached_target(entry.closed_timestamp())) return false;
        }
        return !has_reached_target(page.closed_timestamp());
      });
  if (!has_passed_backup)
    throw make_uncovered_backup_error(target.archive_directory, site, checkpoint.index);
  if (!is_target_after_backup && target.shortest_site != 0) {
    throw_error(error_code::invalid_parameter_value,
                "the archive \"{}\" of site {} ends before the backup of site {}: let the archive "
                "catch up, or restore the backup without --archive",
                target.archive_directory.native(), target.shortest_site, site);
  }
  if (!is_target_after_backup) {
    throw_error(error_code::invalid_parameter_value,
                "the backup of site {} is later than --to-time: use an earlier backup", site);
  }
  if (!is_complete) {
    throw_error(error_code::data_corrupted,
                "the archive \"{}\" of site {} became shorter during the restore, or ends before "
                "the outcome of a transaction that is open in the backup",
                target.archive_directory.native(), site);
  }
  checkpoint.state = replay.get_state().capture_state()();
  return checkpoint;
}

std::int64_t visit_entries_after_backup(
    const std::filesystem::path& archive_directory, SiteId site, const kv::Checkpoint& backup,
    absl::FunctionRef<bool(const proto::LogPosition&, proto::EntryPayload&)> visitor) {
  proto::SiteState state;
  if (!parse_message(backup.state, state))
    throw Error(error_code::data_corrupted, "the backup's checkpoint is malformed");
  bool has_passed_backup = false;
  std::int64_t end_time_us = 0;
  const auto precedes_backup = [&](const proto::LogPage& page) {
    return page.start().index() < backup.index;
  };
  visit_archived_pages(archive_directory, site, precedes_backup, [&](const proto::LogPage& page) {
    const std::uint32_t history_id = page.start().history_id();
    if (history_id != 0 && history_id != site::to_history_id(state.lineage()))
      throw make_other_history_error(archive_directory, site);
    for (const proto::LogPage::Entry& archived : page.entries()) {
      const proto::LogPosition& position = archived.position();
      if (position.index() < backup.index || archived.payload().empty()) continue;
      google::protobuf::Arena arena;
      proto::EntryPayload& entry = *site::ReplicatedState::parse_entry(archived.payload(), arena);
      if (has_passed_backup) {
        if (!visitor(position, entry)) return false;
        continue;
      }
      has_passed_backup = is_backup_mark(position, entry, backup, state.backup_id());
      if (!has_passed_backup) return false;
    }
    if (const std::int64_t time_us = find_end_time_us(page); time_us != 0) end_time_us = time_us;
    return true;
  });
  if (!has_passed_backup) throw make_uncovered_backup_error(archive_directory, site, backup.index);
  return end_time_us;
}

kv::Checkpoint replay_site_log(const std::filesystem::path& archive_directory, SiteId site,
                               LogIndex last_index, kv::RowStore& rows,
                               const std::function<void()>& wait_for_flush) {
  const kv::Checkpoint backup = rows.get_checkpoint();
  kv::Checkpoint checkpoint{backup.index, backup.term};
  site::ReplicatedState state(rows, {});
  state.restore_state(backup.state);
  visit_entries_after_backup(archive_directory, site, backup,
                             [&](const proto::LogPosition& position, proto::EntryPayload& entry) {
                               if (position.index() > last_index) return false;
                               state.apply_entry(entry, {});
                               checkpoint = {position.index(), position.term()};
                               if (rows.is_overloaded()) wait_for_flush();
                               return position.index() < last_index;
                             });
  checkpoint.state = state.capture_state()();
  return checkpoint;
}

}  // namespace interlock::cli
