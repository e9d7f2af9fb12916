#include "site/standby/intent_resolver.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "txn/coordinator/coordinator.h"

namespace interlock::site {

void IntentResolver::start_term() {
  for (const TransactionId id : resources_.participant.get_transaction_ids()) {
    if (get_home_site(id) == context_.site) transactions_[id];
  }
  for (const auto& [id, intent] : resources_.state.get_intents()) {
    OpenTransaction& transaction = transactions_[id];
    // Within an epoch no committed record is lost, so nobody has seen this one commit.
    if (txn::get_takeover_epoch(get_home_term(id)) == txn::get_takeover_epoch(context_.term))
      continue;
    transaction.inherited_intent = intent;
    if (!intent.is_final()) transaction.unanswered_sites = intent.prepared_sites();
  }
  sweep_timeouts();
}

void IntentResolver::sweep_timeouts() {
  for (auto& [id, transaction] : transactions_) advance_transaction(id, transaction);
}

void IntentResolver::receive_message(SiteId source, const proto::SiteMessage& message) {
  // The barrier confirms this leader, and follows every prepare that it has proposed.
  for (const std::uint64_t id : message.intent_queries())
    context_.log.append_barrier([this, source, id] { send_vote(source, TransactionId{id}); });
  for (const proto::IntentVote& vote : message.intent_votes()) {
    const auto found = transactions_.find(TransactionId{vote.transaction_id()});
    if (found == transactions_.end() ||
        (found->second.unanswered_sites & txn::get_site_bit(source)) == 0)
      continue;
    found->second.unanswered_sites &= ~txn::get_site_bit(source);
    proto::Intent& intent = *found->second.inherited_intent;
    intent.set_min_timestamp(std::max(intent.min_timestamp(), vote.vote_time()));
    intent.set_max_timestamp(std::min(intent.max_timestamp(), vote.lease()));
    advance_transaction(found->first, found->second);
  }
}

void IntentResolver::send_vote(SiteId destination, TransactionId id) {
  proto::IntentVote& vote = *context_.outbox.get_message(destination).add_intent_votes();
  vote.set_transaction_id(to_integer(id));
  const kv::SealedWrites* sealed = context_.log.find_prepared_writes(id);
  if (sealed == nullptr) return;
  proto::LoggedLocks locks;
  CHECK(parse_message(sealed->locks, locks));
  vote.set_vote_time(locks.vote_time());
  vote.set_lease(locks.lease());
}

void IntentResolver::advance_transaction(TransactionId id, OpenTransaction& transaction) {
  if (transaction.is_decided) return;
  // After a forced recovery the commit record may be lost, and the other sites then know best.
  const proto::TransactionStatus status = context_.log.get_logged_status(id);
  if (status == proto::TRANSACTION_PENDING) return;
  const std::optional<proto::Intent>& intent = transaction.inherited_intent;
  const bool may_commit =
      status == proto::TRANSACTION_ABORTED && intent &&
      (intent->is_final() || intent->min_timestamp() <= intent->max_timestamp());
  if (may_commit && transaction.unanswered_sites != 0) {
    if (context_.now < transaction.next_query_time) return;
    for (txn::SiteMask sites = transaction.unanswered_sites; sites != 0; sites &= sites - 1) {
      if (!context_.is_reachable(std::countr_zero(sites))) continue;
      context_.outbox.get_message(std::countr_zero(sites)).add_intent_queries(to_integer(id));
      transaction.next_query_time = context_.now + txn::probe_interval / 2;
    }
    return;
  }
  transaction.is_decided = true;
  if (!may_commit) {
    const LogicalTime timestamp = status == proto::TRANSACTION_COMMITTED
                                      ? resources_.find_commit_timestamp(id)
                                      : LogicalTime();
    return context_.log.append_witnessed_record(
        txn::make_intent_withdrawal(id), [this, id, status, timestamp] {
          decide_home_part(id, status == proto::TRANSACTION_COMMITTED
                                   ? std::max<LogicalTime>(timestamp, 1)
                                   : LogicalTime());
          finish_transaction(id);
        });
  }
  // The intent may be in this log alone, if its leader failed before a witness had it.
  context_.log.wait_for_witness([this, id, intent = *intent] {
    context_.clock.move_past(intent.min_timestamp(), context_.now);
    decide_home_part(id, intent.min_timestamp());
    proto::Record record;
    record.mutable_commit()->set_transaction_id(to_integer(id));
    record.mutable_commit()->set_prepared_sites(intent.prepared_sites());
    record.mutable_commit()->set_timestamp(intent.min_timestamp());
    context_.log.append_record(std::move(record), [this, id, intent] {
      resources_.delivery.deliver_commit(id, intent.prepared_sites(), intent.min_timestamp());
      finish_transaction(id);
    });
  });
}

// A `commit_timestamp` of 0 aborts.
void IntentResolver::decide_home_part(TransactionId id, LogicalTime commit_timestamp) {
  if (!resources_.participant.has_branch(id)) return;
  proto::Decision decision;
  decision.set_transaction_id(to_integer(id));
  decision.set_outcome(commit_timestamp != 0 ? proto::OUTCOME_COMMIT : proto::OUTCOME_ABORT);
  decision.set_timestamp(commit_timestamp);
  resources_.participant.receive_decision(decision);
}

void IntentResolver::finish_transaction(TransactionId id) {
  transactions_.erase(id);
  if (transactions_.empty()) resources_.on_resolved();
}

}  // namespace interlock::site
