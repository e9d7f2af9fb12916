// How a coordinator answers rounds without locks, and has them validated; see docs/speculation.md.
#include <utility>

#include "txn/coordinator/coordinator.h"
#include "txn/errors.h"

namespace interlock::txn {

// A result under locks is newer than the snapshot, so only a transaction's leading rounds may
// speculate. Returns true if the round has its results.
bool Coordinator::try_speculation(Transaction& transaction) {
  const proto::RoundRequest& round = transaction.request;
  if (!round.may_speculate() || round.commit() || round.has_savepoint() ||
      round.is_schema_change() || transaction.has_ended_speculation || !transaction.sites.empty() ||
      !context_.contention.speculates) {
    return false;
  }
  const bool is_first_round = transaction.speculation == nullptr;
  if (!speculator_.run_round(round, transaction.attempt.retry_count > 0, transaction.speculation,
                             transaction.results)) {
    return false;
  }
  // The results must include the commits that this site had acknowledged before the first round.
  transaction.needs_confirmation = is_first_round;
  return true;
}

// Makes the round run every speculative operation at its site, ahead of its own operations there.
// Its results then reach the client only if all earlier ones are true under locks.
std::optional<Error> Coordinator::end_speculation(Transaction& transaction) {
  if (std::exchange(transaction.has_ended_speculation, true) || !transaction.speculation) {
    return std::nullopt;
  }
  transaction.speculation->snapshot.reset();
  for (Speculation::Site& speculated : transaction.speculation->sites) {
    if (speculated.signatures.empty()) continue;
    if (!context_.is_reachable(speculated.site)) return make_unreachable_error(speculated.site);
    SiteState& site = enlist_site(transaction, speculated.site);
    site.get_row_cache().defer_speculative_operations(std::move(speculated.operations));
    site.has_urgent_operations = true;
    site.lock_count += speculated.lock_count;
    if (site.site == context_.site) transaction.needs_confirmation = true;
  }
  return std::nullopt;
}

// A follower may acknowledge the commit before this node applies it, so this precedes the proposal.
void Coordinator::record_committed_writes(const Transaction& transaction,
                                          const proto::CommitRecord& commit) {
  for (const SiteState& site : transaction.sites) {
    if (!site.has_writes) continue;
    if (site.voted_writes) {
      speculator_.record_commit(site.site, transaction.timestamp, site.voted_writes->writes(),
                                site.voted_writes->locks());
    } else if (site.site == context_.site && speculator_.needs_writes() &&
               commit.writes().size() <= max_voted_write_bytes) {
      speculator_.record_commit(site.site, transaction.timestamp, commit.writes(), {});
    } else {
      speculator_.record_unknown_commit(site.site, transaction.timestamp);
    }
  }
}

}  // namespace interlock::txn
