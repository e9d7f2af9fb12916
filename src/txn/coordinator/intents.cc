// The coordinator's steps under survival "standby". An outcome is final once a successor in another
// region would reach the same one from the witnessed log. An abort waits for that. A commit is
// provisional until then, and no client sees it. See docs/standby.md.
#include <algorithm>
#include <utility>

#include "txn/coordinator/coordinator.h"

namespace interlock::txn {
namespace {

proto::Record make_intent_record(proto::Intent intent) {
  proto::Record record;
  *record.mutable_standby()->mutable_intent() = std::move(intent);
  return record;
}

}  // namespace

proto::Record make_intent_withdrawal(TransactionId id) {
  proto::Intent intent;
  intent.set_transaction_id(to_integer(id));
  return make_intent_record(std::move(intent));
}

// The intent follows the home part, and should be witnessed by the time that the votes return. An
// earlier start holds the home locks longer. See journal/provisional_commits.md.
Duration Coordinator::choose_intent_delay(Duration longest_round_trip) const {
  Duration witness_round_trip = longest_round_trip;
  for (const SiteId site : context_.get_sites()) {
    const Duration round_trip = context_.round_trip_times.get_estimate(site);
    if (round_trip > 0us) witness_round_trip = std::min(witness_round_trip, round_trip);
  }
  return std::clamp(longest_round_trip - witness_round_trip, longest_round_trip / 4,
                    longest_round_trip / 2);
}

// The intent is witnessed while the votes travel, so that the commit takes one round trip.
void Coordinator::log_intent(Transaction& transaction) {
  const proto::RoundRequest& round = transaction.request;
  if (!context_.log.needs_witness() || !round.commit() || transaction.is_preliminary_round ||
      transaction.has_failed || transaction.lacks_vote || context_.catalog.is_changing() ||
      (round.has_catalog_version() && round.catalog_version() != context_.catalog.get_version()))
    return;
  proto::Intent intent;
  intent.set_transaction_id(to_integer(transaction.id));
  intent.set_min_timestamp(
      std::max<LogicalTime>({context_.read_clock(), transaction.timestamp, round.min_timestamp()}));
  LogicalTime max_timestamp = context_.log.get_clock_bound();
  bool may_write = round.record_outcome();
  for (const SiteState& site : transaction.sites) {
    if (site.site == context_.site) {
      if (site.has_writes && site.logged_lease == 0) return;
      may_write = may_write || site.has_writes;
    } else if (needs_request(transaction, site)) {
      intent.set_prepared_sites(intent.prepared_sites() | get_site_bit(site.site));
      may_write = true;
    } else {
      max_timestamp = std::min(max_timestamp, site.lease);
    }
  }
  if (!may_write || intent.min_timestamp() > max_timestamp) return;
  intent.set_max_timestamp(max_timestamp);
  append_intent(transaction, std::move(intent));
}

void Coordinator::append_intent(Transaction& transaction, proto::Intent intent) {
  const std::uint64_t record_number = context_.log.get_next_record_number();
  transaction.intent = {intent.min_timestamp(), intent.max_timestamp(), intent.prepared_sites(),
                        record_number};
  context_.log.append_record(
      make_intent_record(std::move(intent)), [this, id = transaction.id, record_number] {
        Transaction* logged = find_transaction(id);
        if (logged == nullptr || !logged->intent || logged->intent->record_number != record_number)
          return;
        logged->intent->index = context_.log.get_applied_index();
        commit_after_intent(*logged);
      });
}

// Every node acts on a change of the catalog when it applies it, so that is never provisional.
void Coordinator::commit_after_intent(Transaction& transaction) {
  const LogIndex intent_index = transaction.intent->index;
  if (transaction.phase != Phase::witnessing || intent_index == 0) return;
  if (!context_.catalog.is_changing() &&
      home_participant_.allows_provisional_commit(transaction.id))
    return propose_commit(transaction);
  context_.log.run_when_final(intent_index, [this, &transaction] { propose_commit(transaction); });
}

// A successor could not tell whether the change's timestamp precedes those of the transactions.
void Coordinator::withdraw_open_intents() {
  for (const auto& [id, transaction] : transactions_) {
    if (!transaction->intent || transaction->intent->is_withdrawn || transaction->has_outcome())
      continue;
    transaction->intent->is_withdrawn = true;
    context_.log.append_record(make_intent_withdrawal(id), nullptr);
  }
}

// IntentResolver computes the same from the participants' logs.
bool Coordinator::try_commit_implicitly(Transaction& transaction) {
  if (!transaction.intent || transaction.intent->is_withdrawn || transaction.lacks_vote)
    return false;
  LogicalTime timestamp = transaction.intent->min_timestamp;
  LogicalTime max_timestamp = transaction.intent->max_timestamp;
  for (const SiteState& site : transaction.sites) {
    if ((transaction.intent->prepared_sites & get_site_bit(site.site)) == 0) continue;
    timestamp = std::max(timestamp, site.vote_time);
    max_timestamp = std::min(max_timestamp, site.logged_lease);
  }
  if (timestamp > max_timestamp) return false;
  transaction.timestamp = timestamp;
  context_.clock.move_past(timestamp, context_.now);
  transaction.phase = Phase::witnessing;
  commit_after_intent(transaction);
  return true;
}

void Coordinator::log_final_intent(Transaction& transaction) {
  proto::Intent intent;
  intent.set_transaction_id(to_integer(transaction.id));
  intent.set_prepared_sites(get_prepared_sites(transaction));
  intent.set_min_timestamp(transaction.timestamp);
  intent.set_is_final(true);
  transaction.phase = Phase::witnessing;
  append_intent(transaction, std::move(intent));
}

bool Coordinator::try_withdraw_intent(Transaction& transaction,
                                      std::function<void()> on_witnessed) {
  if (!transaction.intent || transaction.lacks_vote) return false;
  transaction.intent.reset();
  transaction.phase = Phase::withdrawing;
  context_.log.append_witnessed_record(make_intent_withdrawal(transaction.id),
                                       std::move(on_witnessed));
  return true;
}

}  // namespace interlock::txn
