#include "cli/backup/restore_planner.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <thread>
#include <utility>

#include "base/serialization.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/archive_replay.h"
#include "cli/common/node_health.h"
#include "cli/common/parallel.h"
#include "kv/site_calls.h"
#include "net/event_loop.h"
#include "node/threads.h"
#include "site/recovery_state.h"
#include "site/site_restore.h"
#include "storage/io/failure.h"
#include "txn/protocol.h"

namespace interlock::cli {
namespace {

// It covers a failover of a surviving site.
constexpr Duration survivor_timeout = 15s;
// The other sites hear a site for 2 s after its last message.
constexpr Duration silence_wait = 6s;
constexpr Duration silence_poll_interval = 200ms;
constexpr Duration fence_timeout = 2min;

Error make_running_site_error(std::string message) {
  Error error(error_code::object_not_in_prerequisite_state, std::move(message));
  error.hint =
      "A restore discards what the site has committed since the end of its archive. If that is "
      "intended, stop all of its nodes first.";
  return error;
}

}  // namespace

RestorePlanner::RestorePlanner(const node::ClusterConfig& config, const ClusterEndpoints& endpoints,
                               RestoreSources sources, absl::btree_set<SiteId> lost_sites)
    : config_(config),
      endpoints_(endpoints),
      sources_(std::move(sources)),
      lost_sites_(std::move(lost_sites)),
      sites_(config.topology.get_data_sites()),
      histories_(config.topology.sites.size()) {
  for (const SiteId site : lost_sites_) {
    const kv::SiteState state = config.topology.get_site(site).state;
    if (state == kv::SiteState::active || state == kv::SiteState::draining) continue;
    throw_error(error_code::feature_not_supported, "site {} is {}, so it cannot be restored", site,
                kv::get_state_name(state));
  }
  if (lost_sites_.size() == sites_.size()) {
    throw Error(error_code::invalid_parameter_value,
                "--site names every site, so none would keep its rows. Restore the whole cluster "
                "with `interlock restore` or `interlock local up --restore`");
  }
  try {
    plan_.set_backup_fingerprint(read_backup_fingerprint(sources_.backup_directory));
    check_sites_are_down();
    check_config_epoch();
    for (const auto& history : histories_) {
      if (history) site::merge_notices(*plan_.mutable_notices(), history->notices());
    }
    for (const SiteId site : lost_sites_) plan_site(site);
    logs_.emplace(endpoints_, histories_, sources_.archive_directory);
    find_known_commits();
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot read the backup or the archive: {}", error.cause);
  }
}

void RestorePlanner::check_sites_are_down() {
  std::vector<NodeAddress> addresses = config_.list_nodes();
  std::erase_if(addresses, [&](NodeAddress node) { return !lost_sites_.contains(node.site); });
  for (const NodeHealth& health : fetch_health(config_, addresses)) {
    if (!health.is_serving) continue;
    throw make_running_site_error(fmt::format("site {} is not lost: its node {} still serves",
                                              health.address.site, health.address.node));
  }
  const TimePoint deadline = net::read_clock() + silence_wait;
  run_at_sites(sites_, [&](SiteId site, const std::stop_token&) {
    const std::size_t index = site - 1;
    if (lost_sites_.contains(site)) return;
    for (;; std::this_thread::sleep_for(silence_poll_interval)) {
      try {
        histories_[index] = read_site_history(endpoints_, site, survivor_timeout);
      } catch (Error& error) {
        if (!is_transient_error(error)) throw;
        error.message = fmt::format("site {} does not answer: {}", site, error.message);
        error.hint =
            "A restore needs every other site. Start it, or add it with --site if it is lost too.";
        throw;
      }
      const auto heard = std::ranges::find_if(lost_sites_, [&](SiteId lost_site) {
        return (histories_[index]->heard_sites() & txn::get_site_bit(lost_site)) != 0;
      });
      if (heard == lost_sites_.end()) return;
      if (net::read_clock() < deadline) continue;
      throw make_running_site_error(
          fmt::format("site {} is not lost: site {} still hears it", *heard, site));
    }
  });
}

// The voters of a restored site are those of the cluster file.
void RestorePlanner::check_config_epoch() const {
  run_in_parallel(histories_.size(), [&](std::size_t index) {
    if (!histories_[index]) return;
    std::string row;
    absl::Base64Unescape(SiteClient(endpoints_, index + 1, {}, survivor_timeout)
                             .call_site(kv::site_call::read_topology),
                         &row);
    const std::uint64_t epoch = kv::parse_topology(row).epoch();
    if (epoch <= config_.topology.epoch) return;
    throw_error(error_code::object_not_in_prerequisite_state,
                "the cluster file is at epoch {}, but the cluster is at epoch {}: run `interlock "
                "topology refresh --config` with that file",
                config_.topology.epoch, epoch);
  });
}

// `lineage` is that of `site` in the backup.
void RestorePlanner::check_backup_origin(SiteId site, const proto::SiteLineage& lineage) const {
  const auto get_site_id = [](const proto::SiteLineage& owner, SiteId other) -> std::uint64_t {
    return std::cmp_less_equal(other.get_value(), owner.sites_size())
               ? owner.sites(static_cast<int>(other - 1)).site_id()
               : 0;
  };
  const bool is_of_cluster =
      lineage.site_id() != 0 && std::ranges::all_of(histories_, [&](const auto& history) {
        return !history || get_site_id(history->lineage(), site) == lineage.site_id();
      });
  if (is_of_cluster) return;
  throw_error(error_code::invalid_parameter_value,
              "the backup \"{}\" is of another cluster than the running sites, or from before the "
              "whole cluster was last restored",
              sources_.backup_directory.native());
}

void RestorePlanner::plan_site(SiteId site) {
  const kv::Checkpoint backup = read_backup_checkpoint(sources_.backup_directory, site);
  proto::SiteState state;
  if (!parse_message(backup.state, state))
    throw Error(error_code::data_corrupted, "the backup's checkpoint is malformed");
  check_backup_origin(site, state.lineage());
  if (backup.index > site::find_surviving_index(plan_.notices(), site, backup.term)) {
    throw_error(error_code::invalid_parameter_value,
                "the backup \"{}\" is of an abandoned history: it has commits of site {} that a "
                "later forced recovery or restore lost. Use an earlier or a later backup",
                sources_.backup_directory.native(), site);
  }
  site_ids_[site] = state.lineage().site_id();
  proto::RestorePlan::Site& planned = *plan_.add_sites();
  planned.set_site(site);
  planned.set_voters(config_.topology.get_site(site).get_restored_voters().get_mask());
  planned.set_last_term(backup.term);
  planned.set_last_index(backup.index);
  auto& prepares = prepared_writes_[site];
  for (const proto::PrepareRecord& prepare : state.prepared())
    prepares[TransactionId{prepare.transaction_id()}] = prepare.writes();
  if (!sources_.archive_directory) return;
  check_archive_end(*sources_.archive_directory, site);
  // The other sites have resolved their transactions without the entries that a recovery has lost.
  // An archive with such entries ends with them.
  Term last_term = backup.term;
  const std::int64_t end_time_us = visit_entries_after_backup(
      *sources_.archive_directory, site, backup,
      [&](const proto::LogPosition& position, const proto::EntryPayload& /*entry*/) {
        last_term = position.term();
        return true;
      });
  const LogIndex surviving_index = site::find_surviving_index(plan_.notices(), site, last_term);
  bool is_truncated = false;
  const auto read_entry = [&](const proto::LogPosition& position, proto::EntryPayload& entry) {
    is_truncated = position.index() > surviving_index;
    if (is_truncated) return false;
    planned.set_last_time_us(std::max<std::int64_t>(entry.proposal_time_us(), 1));
    planned.set_last_term(position.term());
    planned.set_last_index(position.index());
    for (const proto::Record& record : entry.records()) {
      if (record.has_decision()) prepares.erase(TransactionId{record.decision().transaction_id()});
      if (record.has_prepare())
        prepares[TransactionId{record.prepare().transaction_id()}] = record.prepare().writes();
    }
    return true;
  };
  visit_entries_after_backup(*sources_.archive_directory, site, backup, read_entry);
  if (!is_truncated) return planned.set_last_time_us(end_time_us);
  fmt::print(
      "The archive of site {} is not used after index {}: an earlier forced recovery or restore "
      "has abandoned that history.\n",
      site, surviving_index);
}

// A home site forgets the timestamp of an acknowledged commit soon, and its outcome after a while.
void RestorePlanner::find_known_commits() {
  absl::flat_hash_set<std::uint64_t> prepared_ids;
  for (const auto& [site, prepares] : prepared_writes_) {
    for (const auto& [id, writes] : prepares) prepared_ids.insert(to_integer(id));
  }
  if (prepared_ids.empty()) return;
  std::mutex mutex;
  absl::btree_map<TransactionId, LogicalTime> commits;
  absl::btree_set<TransactionId> aborted_ids;
  const auto add_outcome = [&](const auto& record, bool is_committed) {
    if (!prepared_ids.contains(record.transaction_id())) return;
    const TransactionId id{record.transaction_id()};
    const std::scoped_lock lock(mutex);
    if (!is_committed) aborted_ids.insert(id);
    commits[id] = std::max<LogicalTime>(commits[id], record.timestamp());
  };
  // The archive may have the log of a retired site too.
  run_at_sites(SiteSet::from_count(histories_.size()), [&](SiteId site, const std::stop_token&) {
    logs_->visit_entries(site, [&](const LoggedEntry& entry) {
      if (entry.is_lost ||
          entry.position.index() >
              site::find_surviving_index(plan_.notices(), site, entry.position.term()))
        return;
      for (const proto::Record& record : entry.payload.records()) {
        if (record.has_commit()) add_outcome(record.commit(), true);
        if (record.has_decision()) add_outcome(record.decision(), record.decision().is_committed());
      }
    });
  });
  for (proto::RestorePlan::Site& planned : *plan_.mutable_sites()) {
    for (const auto& [id, timestamp] : commits) {
      // An earlier recovery may have lost a commit record that the archive has, and aborted it.
      if (prepared_writes_[planned.site()].contains(id) && !aborted_ids.contains(id))
        site::append_stamp(*planned.mutable_known_commits(), {timestamp, id});
    }
  }
}

const proto::RestorePlan& RestorePlanner::fence_sites() {
  check_sites_are_down();  // Reading the files may have taken long.
  std::vector<proto::SiteHistory> survivors;
  for (const auto& history : histories_) {
    if (history) survivors.push_back(*history);
  }
  site::choose_restore_term(plan_, survivors);
  for (const auto& [site, site_id] : site_ids_) {
    const std::string fence = absl::Base64Escape(
        serialize_message(site::add_fence(plan_, site, site_id, node::generate_seed())));
    std::vector<LogicalTime> clocks(histories_.size());
    run_in_parallel(histories_.size(), [&](std::size_t index) {
      if (!histories_[index]) return;
      clocks[index] = std::stoull(SiteClient(endpoints_, index + 1, {}, fence_timeout)
                                      .call_site(kv::site_call::fence_site, fence));
    });
    site::add_fence_clock(plan_, std::ranges::max(clocks));
  }
  return plan_;
}

}  // namespace interlock::cli
