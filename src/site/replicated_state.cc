#include "site/replicated_state.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/error.h"
#include "base/serialization.h"

namespace interlock::site {
namespace {

template <typename Message>
void parse_versioned(std::string_view bytes, std::string_view description, Message& message) {
  if (!parse_message(bytes, message)) {
    throw_error(error_code::data_corrupted, "a {} is malformed", description);
  }
  if (message.format_version() < 1 ||
      message.format_version() > to_integer(latest_cluster_version)) {
    throw_error(error_code::data_corrupted,
                "a {} has format_version={}, but this build reads only 1 to {}", description,
                message.format_version(), to_integer(latest_cluster_version));
  }
}

// `record` is a PrepareRecord or a ProvisionalCommit.
void save_prepare(const mvcc::WriteSet& prepare, auto& record) {
  record.set_transaction_id(to_integer(prepare.id));
  record.set_writes(prepare.sealed.writes);
  record.set_locks(prepare.sealed.locks);
  record.set_vote_time(prepare.vote);
}

void add_prepare(auto& record, mvcc::VersionStore& versions) {
  versions.add_prepare(TransactionId{record.transaction_id()}, record.vote_time(),
                       {std::move(*record.mutable_writes()), std::move(*record.mutable_locks())});
}

}  // namespace

proto::EntryPayload* ReplicatedState::parse_entry(std::string_view payload,
                                                  google::protobuf::Arena& arena) {
  auto* entry = google::protobuf::Arena::CreateMessage<proto::EntryPayload>(&arena);
  parse_versioned(payload, "log entry", *entry);
  for (const proto::Record& record : entry->records()) {
    if (record.body_case() != proto::Record::BODY_NOT_SET) continue;
    // Skipping a record would make this replica diverge from those that know it.
    if (entry->format_version() != to_integer(ClusterVersion::v1) || record.ByteSizeLong() != 0) {
      throw_error(error_code::data_corrupted,
                  "a log entry with format_version={} has a record that this build does not know",
                  entry->format_version());
    }
  }
  for (const proto::HeardPosition& heard : entry->heard_positions()) {
    if (heard.site() < 1 || heard.site() > max_site_count) {
      throw_error(error_code::data_corrupted, "a log entry has a position of site={}",
                  heard.site());
    }
  }
  return entry;
}

std::vector<TransactionId> ReplicatedState::list_prepared_ids() const {
  std::vector<TransactionId> ids;
  ids.reserve(versions_.get_prepares().size());
  for (const auto& [id, writes] : versions_.get_prepares()) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

const kv::SealedWrites* ReplicatedState::find_prepared_writes(TransactionId id) const {
  const auto found = versions_.get_prepares().find(id);
  return found == versions_.get_prepares().end() ? nullptr : &found->second->sealed;
}

// A commit of cluster version 1 logged no timestamp. It had one within this site's lease, so only
// reads above the bound know that it precedes them.
LogicalTime ReplicatedState::resolve_timestamp(LogicalTime timestamp) {
  if (timestamp != 0) return timestamp;
  versions_.discard_history(clock_bound_);
  return clock_bound_;
}

void ReplicatedState::apply_entry(proto::EntryPayload& entry, TimePoint now) {
  cluster_version_ = std::max(cluster_version_, ClusterVersion{entry.format_version()});
  absl::InlinedVector<TransactionId, 64> decided_ids;
  for (const proto::Record& record : entry.records()) {
    if (record.has_decision())
      decided_ids.push_back(TransactionId{record.decision().transaction_id()});
  }
  versions_.prefetch_prepares(decided_ids);
  auto segment = entry.mutable_witnessed_entries()->begin();
  for (proto::Record& record : *entry.mutable_records()) {
    apply_record(record);
    if (!record.has_standby()) continue;
    const bool has_segment =
        record.standby().has_witness() && segment != entry.mutable_witnessed_entries()->end();
    standby_.apply_record(record.standby(), has_segment ? std::move(*segment++) : "", now);
  }
  // No standby can take over once the stream has ended.
  if (!standby_.is_streaming()) versions_.confirm_commits(UINT64_MAX);
  for (const proto::HeardPosition& heard : entry.heard_positions()) {
    while (std::cmp_less(lineage_.sites_size(), heard.site())) lineage_.add_sites();
    lineage_.mutable_sites(static_cast<int>(heard.site() - 1))->MergeFrom(heard.position());
  }
  const auto& held = entry.held_timestamps();
  versions_.finish_entry(entry.closed_timestamp(),
                         {held.data(), static_cast<std::size_t>(held.size())}, now);
  for (const std::uint64_t id : entry.acknowledged_ids()) {
    unacknowledged_commits_.erase(TransactionId{id});
  }
}

void ReplicatedState::apply_record(proto::Record& record) {
  switch (record.body_case()) {
    case proto::Record::kPrepare:
      add_prepare(*record.mutable_prepare(), versions_);
      break;
    case proto::Record::kDecision: {
      proto::DecisionRecord& decision = *record.mutable_decision();
      const TransactionId id{decision.transaction_id()};
      if (decision.is_committed()) {
        // Under survival "standby", the home site's writes can be prepared too.
        if (const kv::SealedWrites* prepared = find_prepared_writes(id))
          notifications_.add_commit(prepared->writes);
        versions_.commit_prepared(id, resolve_timestamp(decision.timestamp()),
                                  decision.counter_writes(), decision.intent_index());
        // The commit record of a transaction with an intent follows.
        if (cluster_version_ >= ClusterVersion::v5 && !standby_.get_intents().contains(id))
          recovery_.add_decision({decision.timestamp(), id});
      } else {
        versions_.abort_prepared(id);
      }
      break;
    }
    case proto::Record::kCommit: {
      proto::CommitRecord& commit = *record.mutable_commit();
      const TransactionId id{commit.transaction_id()};
      if (!commit.writes().empty()) {
        notifications_.add_commit(commit.writes());
        versions_.commit_writes(id, resolve_timestamp(commit.timestamp()),
                                std::move(*commit.mutable_writes()));
      }
      outcomes_.record_commit(id);
      standby_.erase_intent(id);
      if (commit.prepared_sites() != 0) {
        unacknowledged_commits_[id] = {commit.prepared_sites(), commit.timestamp()};
        if (cluster_version_ >= ClusterVersion::v5)
          recovery_.add_own_commit({commit.timestamp(), id});
      }
      break;
    }
    case proto::Record::kRecovery:
      recovery_.apply_record(record.recovery());
      adopt_commits(record.recovery().resolution());
      break;
    case proto::Record::kClockBound:
      clock_bound_ = std::max<LogicalTime>(clock_bound_, record.clock_bound());
      break;
    case proto::Record::kTunerState:
      tuner_state_ = record.tuner_state();
      break;
    case proto::Record::kLineage:
      lineage_ = record.lineage();
      break;
    case proto::Record::kLogReaders:
      log_readers_ = record.log_readers();
      break;
    case proto::Record::kBackupId:
      backup_id_ = record.backup_id();
      break;
    case proto::Record::kStandby:
      if (record.standby().has_witnessed_index())
        versions_.confirm_commits(record.standby().witnessed_index());
      break;
    case proto::Record::kBarrier:
    case proto::Record::BODY_NOT_SET:
      break;
  }
}

void ReplicatedState::adopt_commits(const proto::Resolution& resolution) {
  for (const kv::CommitStamp& stamp : decode_stamps(resolution.adopted_commits())) {
    outcomes_.record_commit(stamp.id);
    unacknowledged_commits_[stamp.id] = {resolution.other_sites(), stamp.timestamp};
    recovery_.add_own_commit(stamp);
  }
}

proto::TransactionStatus ReplicatedState::get_logged_status(TransactionId id) const {
  return unacknowledged_commits_.contains(id) ? proto::TRANSACTION_COMMITTED
                                              : outcomes_.get_status(id);
}

std::function<std::string()> ReplicatedState::capture_state() const {
  proto::SiteState state;
  state.set_format_version(to_integer(cluster_version_));
  std::vector<std::shared_ptr<const mvcc::WriteSet>> prepares;
  for (const TransactionId id : list_prepared_ids())
    prepares.push_back(versions_.get_prepares().at(id));
  for (const auto& [id, unacknowledged] : unacknowledged_commits_) {
    proto::UnacknowledgedCommit& commit = *state.add_unacknowledged_commits();
    commit.set_transaction_id(to_integer(id));
    commit.set_prepared_sites(unacknowledged.prepared_sites);
    commit.set_timestamp(unacknowledged.timestamp);
  }
  state.set_clock_bound(clock_bound_);
  *state.mutable_tuner_state() = tuner_state_;
  *state.mutable_lineage() = lineage_;
  if (!log_readers_.readers().empty()) *state.mutable_log_readers() = log_readers_;
  if (cluster_version_ >= ClusterVersion::v5) *state.mutable_recovery() = recovery_.save_state();
  if (cluster_version_ >= ClusterVersion::v6)
    *state.mutable_notifications() = notifications_.save_history();
  state.set_backup_id(backup_id_);
  outcomes_.save_state(state);
  return [base = std::move(state), prepares = std::move(prepares),
          provisional_commits = versions_.get_provisional_commits(),
          save_standby = standby_.capture_state()] {
    proto::SiteState complete = base;
    if (save_standby) save_standby(*complete.mutable_standby());
    for (const auto& prepared : prepares) save_prepare(*prepared, *complete.add_prepared());
    for (const auto& [id, commit] : provisional_commits) {
      proto::ProvisionalCommit& saved = *complete.mutable_standby()->add_provisional_commits();
      save_prepare(*commit.prepare, saved);
      saved.set_timestamp(commit.timestamp);
      saved.set_intent_index(commit.intent_index);
    }
    return serialize_message(complete);
  };
}

void ReplicatedState::restore_state(std::string_view serialized) {
  proto::SiteState state;
  parse_versioned(serialized, "checkpoint", state);
  cluster_version_ = ClusterVersion{state.format_version()};
  versions_.reset(state.clock_bound());  // Every commit was within a lease.
  for (proto::PrepareRecord& record : *state.mutable_prepared()) add_prepare(record, versions_);
  for (proto::ProvisionalCommit& commit : *state.mutable_standby()->mutable_provisional_commits()) {
    add_prepare(commit, versions_);
    versions_.mark_provisional(TransactionId{commit.transaction_id()}, commit.timestamp(),
                               commit.intent_index());
  }
  unacknowledged_commits_.clear();
  for (const proto::UnacknowledgedCommit& commit : state.unacknowledged_commits()) {
    unacknowledged_commits_[TransactionId{commit.transaction_id()}] = {commit.prepared_sites(),
                                                                       commit.timestamp()};
  }
  clock_bound_ = state.clock_bound();
  tuner_state_ = state.tuner_state();
  lineage_ = state.lineage();
  recovery_.restore_state(state.recovery());
  standby_.restore_state(*state.mutable_standby());
  log_readers_ = state.log_readers();
  backup_id_ = state.backup_id();
  outcomes_.restore_state(state);
  notifications_.restore_history(state.notifications());
}

}  // namespace interlock::site
